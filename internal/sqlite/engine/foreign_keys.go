package engine

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
)

// A migration rebuilds a table by copying and dropping it. It relies on foreign keys being off: by the default
// of stock SQLite, or by a pragma that it may send inside a transaction or on another stream. The engine enforces
// them by default, so it differs from SQLite in three rules:
//
//   - DROP TABLE runs no foreign-key action.
//   - A transaction that drops a parent table cannot commit new orphans.
//   - Inside a transaction, PRAGMA foreign_keys=OFF takes effect at once, and ON when the transaction ends.
//     A rollback undoes that OFF, because an aborted transaction refuses the ON.
//
// Internal queries qualify a pragma function with "builtin", a schema that cannot exist.
// Otherwise SQLite would prefer a tenant's table or view of the same name.

const (
	foreignKeysPragmaName      = "foreign_keys"
	deferForeignKeysPragmaName = "defer_foreign_keys"
)

// parseBoolean reads the lower-case value of a pragma. SQLite takes every value that it does not know as false.
func parseBoolean(value string) bool {
	number, err := strconv.ParseUint(value, 10, 8)
	return (err == nil && number != 0) || slices.Contains([]string{"on", "yes", "true"}, value)
}

// applyForeignKeyPragma follows the compilation of a statement with assignment.
func (s *Session) applyForeignKeyPragma(assignment pragmaAssignment) {
	switch assignment.name {
	case deferForeignKeysPragmaName:
		s.connection.mayDeferForeignKeys = true
	case foreignKeysPragmaName:
		s.applyEnforcement(parseBoolean(assignment.value))
	}
}

// applyEnforcement follows PRAGMA foreign_keys. A migration ends each table rebuild with ON, and relies on
// SQLite to ignore that inside a transaction: the REPLACE of a later migration must not delete child rows.
func (s *Session) applyEnforcement(isEnforced bool) {
	c, shared := s.connection, &s.database.foreignKeysPragma
	if isEnforced {
		s.restoreEnforcement()
	} else {
		if wasEnforced, _ := c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_FKEY); wasEnforced && s.transaction.isOpen {
			s.transaction.hasDisabledForeignKeys = true
		}
		c.hasPendingEnforcement = false
		c.setForeignKeys(false)
	}
	switch {
	case s.isReadOnly:
	case isEnforced:
		shared.reset(s.clientID)
	case !s.transaction.isOpen:
		shared.turnOff(s.clientID)
	}
}

// restoreEnforcement returns the session to the default, which its connection applies once it has no transaction.
func (s *Session) restoreEnforcement() {
	delete(s.settings, foreignKeysPragmaName)
	if s.connection != nil {
		s.connection.hasPendingEnforcement = true
	}
}

// settleForeignKeys follows each statement.
func (c *connection) settleForeignKeys() {
	c.resumeForeignKeys()
	if c.hasForcedForeignKeys {
		c.hasForcedForeignKeys = false
		c.setForeignKeys(false)
	}
	if c.hasPendingEnforcement && c.sqlite.GetAutocommit() {
		c.hasPendingEnforcement = false
		c.setForeignKeys(true)
	}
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

// forceForeignKeys turns enforcement on until settleForeignKeys.
func (c *connection) forceForeignKeys() {
	wasEnforced, _ := c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_FKEY)
	c.hasForcedForeignKeys = !wasEnforced
	c.setForeignKeys(true)
}

func (c *connection) resumeForeignKeys() {
	if c.hasSuspendedForeignKeys {
		c.hasSuspendedForeignKeys = false
		c.setForeignKeys(true)
	}
}

// applyForeignKeyRules runs before the current statement.
func (e *execution) applyForeignKeyRules() error {
	s, sql, effect := e.session, e.statement.SQL, e.effect
	c, changes := s.connection, &s.transaction.tableChanges
	if s.settings[foreignKeysPragmaName] != "" && c.current.keyword != keywordPragma && !s.isReadOnly {
		s.database.foreignKeysPragma.reset(s.clientID) // The session uses its pragma itself.
	}
	switch {
	case c.hasSuspendedForeignKeys:
		table, _ := parseDroppedTable(sql)
		if !s.transaction.isOpen {
			return e.checkParentDrop(table)
		}
		return s.recordDrop(table)
	case !s.transaction.isOpen:
	case c.current.keyword == keywordSchema:
		if oldName, newName, isRename := parseRenamedTable(sql); isRename {
			changes.add(newName, changes.get(oldName))
		}
	case effect == EffectCommit:
		return s.checkRebuild()
	case effect == EffectRelease:
		// Only SQLite knows whether the savepoint is the outermost, so the commit hook reports a violation.
		err := s.checkRebuild()
		if violation, ok := errors.AsType[*Error](err); !ok || violation.Code != resultCodeNames[sqlite3.CONSTRAINT] {
			return err
		}
		c.commitError = err
	}
	return nil
}

// recordWrittenTables follows the run of the current statement, during which SQLite may have compiled it again.
func (s *Session) recordWrittenTables() {
	if statement := s.connection.current; s.transaction.isOpen && statement.changesRows {
		for table := range statement.writtenTables {
			s.transaction.tableChanges.add(table, tableWritten)
		}
	}
}

// recordDrop precedes the drop of table while foreign keys are suspended.
func (s *Session) recordDrop(table string) error {
	c, name := s.connection, sqlite3.Quote(table)
	children, err := c.queryInternal(`SELECT 1 FROM main.sqlite_schema t, builtin.pragma_foreign_key_list(t.name, 'main') k
		WHERE t.type = 'table' AND k."table" = ` + name + ` COLLATE NOCASE
		AND EXISTS (SELECT 1 FROM main.sqlite_schema WHERE type = 'table' AND name = ` + name + ` COLLATE NOCASE) LIMIT 1`)
	switch {
	case err != nil:
		return err
	case len(children) > 0 && (c.current.writesMain || !c.current.writesTemp):
		s.transaction.tableChanges.add(table, tableDropped)
	case c.current.writesTemp:
		children, err = c.queryInternal(`SELECT 1 FROM temp.sqlite_schema t, builtin.pragma_foreign_key_list(t.name, 'temp') k
			WHERE t.type = 'table' AND k."table" = ` + name + ` COLLATE NOCASE LIMIT 1`)
	}
	if err == nil && len(children) == 0 {
		c.resumeForeignKeys() // Only an enforced drop clears the table's own deferred violations.
	}
	return err
}

// checkRebuild precedes the commit of a transaction. SQLite only counts deferred violations, and after
// the drop of a parent that count can be too low or too high, so a comparison of the orphans replaces it.
func (s *Session) checkRebuild() error {
	if !s.transaction.tableChanges.hasDroppedParent {
		return nil
	}
	if err := s.checkOrphans(); err != nil {
		return err
	}
	return s.connection.clearDeferredViolations()
}

// clearDeferredViolations resets SQLite's count, unless it may include a violation in the temporary database.
// A negative count fails a commit too, and SQLITE_DBSTATUS_DEFERRED_FKS does not show it.
func (c *connection) clearDeferredViolations() error {
	rows, err := c.queryInternal(`SELECT defer_foreign_keys FROM builtin.pragma_defer_foreign_keys
		WHERE NOT EXISTS (SELECT 1 FROM temp.sqlite_schema t, builtin.pragma_foreign_key_list(t.name, 'temp'))`)
	if err != nil || len(rows) == 0 {
		return err
	}
	return c.executeInternal("PRAGMA defer_foreign_keys=OFF; PRAGMA defer_foreign_keys=" + sqlite3.Quote(rows[0][0]))
}

// tableChange is a set of what a transaction has done to the tables that have had one name.
type tableChange uint8

const (
	tableWritten tableChange = 1 << iota
	tableDropped             // as a parent, with foreign keys suspended
)

// maxChangedNameBytes bounds the names in tableChanges, because no budget covers them.
const maxChangedNameBytes = 64 << 10

// tableChanges selects the foreign keys that checkOrphans reads. It may include changes that were undone.
type tableChanges struct {
	byName           map[string]tableChange
	nameBytes        int
	ofAnyTable       tableChange // the changes for whose names there was no space
	hasDroppedParent bool
}

func (t *tableChanges) add(table string, change tableChange) {
	t.hasDroppedParent = t.hasDroppedParent || change&tableDropped != 0
	name := foldName(table)
	if _, found := t.byName[name]; !found {
		if t.nameBytes += len(name); t.nameBytes > maxChangedNameBytes {
			t.ofAnyTable |= change
			return
		}
		name = strings.Clone(name) // table may be part of a large request buffer
	}
	if t.byName == nil {
		t.byName = map[string]tableChange{}
	}
	t.byName[name] |= change
}

func (t *tableChanges) get(table string) tableChange { return t.byName[foldName(table)] | t.ofAnyTable }

func foldName(name string) string { return chain.FoldName(name) }
