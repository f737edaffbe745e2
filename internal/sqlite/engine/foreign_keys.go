package engine

import (
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/ncruces/go-sqlite3"
)

// A migration rebuilds a table by copying and dropping it. It relies on foreign keys being off: by the default
// of stock SQLite, or by a pragma that it may send inside a transaction or on another stream. The engine enforces
// them by default, so it differs from SQLite in three rules:
//
//   - DROP TABLE runs no foreign-key action.
//   - A transaction that drops and recreates a parent table cannot commit new orphans.
//   - PRAGMA foreign_keys also works inside a transaction.

const foreignKeysPragmaName = "foreign_keys"

// foreignKeysPragma is what a statement sets with PRAGMA foreign_keys.
type foreignKeysPragma uint8

const (
	foreignKeysUnchanged foreignKeysPragma = iota
	foreignKeysEnabled
	foreignKeysDisabled
)

// parseForeignKeysPragma reads the lower-case value. SQLite takes every value that it does not know as false.
func parseForeignKeysPragma(value string) foreignKeysPragma {
	number, err := strconv.ParseUint(value, 10, 8)
	if (err == nil && number != 0) || slices.Contains([]string{"on", "yes", "true"}, value) {
		return foreignKeysEnabled
	}
	return foreignKeysDisabled
}

// setForeignKeys also works inside a transaction. Prepared statements compile themselves again after a change.
func (c *connection) setForeignKeys(isEnforced bool) {
	_, _ = c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_FKEY, isEnforced) // fails only for an unknown option
}

// suspendForeignKeys turns enforcement off until resumeForeignKeys.
func (c *connection) suspendForeignKeys() {
	c.hasSuspendedForeignKeys, _ = c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_FKEY)
	c.setForeignKeys(false)
}

func (c *connection) resumeForeignKeys() {
	if c.hasSuspendedForeignKeys {
		c.hasSuspendedForeignKeys = false
		c.setForeignKeys(true)
	}
}

// applyForeignKeyRules runs before the current statement, which has effect and may drop droppedTable.
func (s *Session) applyForeignKeyRules(effect Effect, droppedTable string) error {
	c, statement := s.connection, s.connection.current
	switch {
	case statement.foreignKeysPragma == foreignKeysDisabled:
		c.setForeignKeys(false)
	case statement.foreignKeysPragma == foreignKeysEnabled:
		c.setForeignKeys(true)
		delete(s.settings, foreignKeysPragmaName) // the default
	case c.hasSuspendedForeignKeys && s.transaction.isOpen:
		return s.recordDrop(droppedTable)
	case effect == EffectCommit:
		return s.checkOrphans()
	case effect == EffectRelease:
		// Only SQLite knows whether the savepoint is the outermost, so the commit hook reports a violation.
		err := s.checkOrphans()
		if _, isViolation := errors.AsType[*Error](err); !isViolation {
			return err
		}
		c.commitError = err
	}
	return nil
}

// recordDrop prepares checkOrphans for the drop of table. Orphans that exist already must not fail a migration.
func (s *Session) recordDrop(table string) error {
	children, err := s.connection.listChildTables(table)
	if err != nil {
		return err
	}
	// Only an enforced drop clears the table's own deferred violations. A temporary table may have unlisted children.
	if len(children) == 0 && !s.connection.current.writesTemp {
		s.connection.resumeForeignKeys()
		return nil
	}
	if _, found := s.transaction.orphanCounts[table]; found {
		return nil
	}
	orphanCount, err := s.connection.countOrphans(table)
	if err != nil {
		return err
	}
	if s.transaction.orphanCounts == nil {
		s.transaction.orphanCounts = map[string]int{}
	}
	s.transaction.orphanCounts[table] = orphanCount
	return nil
}

// checkOrphans fails if the transaction has recreated a parent table without rows that its children refer to.
func (s *Session) checkOrphans() error {
	if len(s.transaction.orphanCounts) == 0 {
		return nil
	}
	for _, parent := range slices.Sorted(maps.Keys(s.transaction.orphanCounts)) {
		orphanCount, err := s.connection.countOrphans(parent)
		if err != nil {
			return err
		}
		if addedCount := orphanCount - s.transaction.orphanCounts[parent]; addedCount > 0 {
			return newError(resultCodeNames[sqlite3.CONSTRAINT], "FOREIGN KEY constraint failed: table %.100q was "+
				"dropped and recreated without the parents of %d rows; PRAGMA foreign_key_check lists them",
				parent, addedCount)
		}
	}
	return nil
}

// listChildTables returns one row with the name of each table that refers to parent, or none if parent does not exist.
func (c *connection) listChildTables(parent string) ([][]string, error) {
	return c.queryInternal(`SELECT DISTINCT t.name FROM main.sqlite_schema t, pragma_foreign_key_list(t.name, 'main') k
		WHERE t.type = 'table' AND k."table" = ?1 COLLATE NOCASE
		AND EXISTS (SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE)`, parent)
}

// countOrphans returns the number of references to rows that the table parent lacks.
func (c *connection) countOrphans(parent string) (orphanCount int, err error) {
	children, err := c.listChildTables(parent)
	for _, child := range children {
		rows, err := c.queryInternal(
			"SELECT count(*) FROM pragma_foreign_key_check(?1, 'main') WHERE parent = ?2 COLLATE NOCASE", child[0],
			parent)
		if errors.Is(err, sqlite3.ERROR) {
			continue // A foreign key of the child matches no unique key, so SQLite cannot check it.
		} else if err != nil {
			return 0, err
		}
		rowCount, _ := strconv.Atoi(rows[0][0])
		orphanCount += rowCount
	}
	return orphanCount, err
}

// queryInternal returns the rows of the engine's own sql as text, without authorization.
func (c *connection) queryInternal(sql string, arguments ...string) (rows [][]string, err error) {
	current := c.current
	c.current = nil
	defer func() { c.current = current }()
	statement, _, err := c.sqlite.Prepare(sql)
	if err != nil {
		return nil, err
	}
	defer finalizeStatement(statement)
	for index, argument := range arguments {
		err = errors.Join(err, statement.BindText(index+1, argument))
	}
	for err == nil && statement.Step() {
		row := make([]string, statement.ColumnCount())
		for index := range row {
			row[index] = statement.ColumnText(index)
		}
		rows = append(rows, row)
	}
	return rows, errors.Join(err, statement.Err())
}
