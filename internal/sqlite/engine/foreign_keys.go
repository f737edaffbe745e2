package engine

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// A migration turns foreign keys off before it rebuilds a table, because DROP TABLE would otherwise run the
// ON DELETE actions of the child tables. This file refuses what would cascade when that pragma had no effect,
// or when the migration relies on the default of stock SQLite and never sends it.

// lostPragmaWindow is how long DROP TABLE is guarded after a session ended without using its pragma.
const lostPragmaWindow = 5 * time.Minute

const migrationAdvice = "send it outside a transaction and on the same stream as the statements that need it, " +
	"as migrate() and executeMultiple() of @libsql/client do; with Drizzle or Prisma, apply migration files instead of push"

// ErrUnusedForeignKeysPragma is the error for a client that closes its session while HasUnusedForeignKeysPragma holds.
var ErrUnusedForeignKeysPragma = newError(CodeAuth,
	"PRAGMA foreign_keys=OFF has no effect, because its stream closes before any write: %s", migrationAdvice)

var errForeignKeysPragmaInTransaction = newError(CodeAuth,
	"PRAGMA foreign_keys=OFF has no effect inside a transaction, so ON DELETE and ON UPDATE actions would run: %s",
	migrationAdvice)

// foreignKeysPragma is what a statement does with PRAGMA foreign_keys.
type foreignKeysPragma uint8

const (
	foreignKeysUntouched foreignKeysPragma = iota
	foreignKeysReadOrEnabled
	foreignKeysDisabled
)

// parseForeignKeysPragma reads the lower-case value. SQLite takes every value that it does not know as false.
func parseForeignKeysPragma(value string) foreignKeysPragma {
	number, err := strconv.ParseUint(value, 10, 8)
	if err == nil && number != 0 || slices.Contains([]string{"", "on", "yes", "true"}, value) {
		return foreignKeysReadOrEnabled
	}
	return foreignKeysDisabled
}

// unusedPragmas tracks the sessions of a Database that turned foreign keys off and wrote nothing.
// A driver with a connection pool closes such a stream in a later request and ignores the reply,
// so only the DROP TABLE that follows on another stream can report the mistake.
type unusedPragmas struct {
	mutex        sync.Mutex
	sessionCount int
	lastLossTime time.Time
}

func (u *unusedPragmas) addSessions(count int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.sessionCount += count
}

func (u *unusedPragmas) recordLoss() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.lastLossTime = time.Now()
}

func (u *unusedPragmas) hasRecent() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.sessionCount > 0 || !u.lastLossTime.IsZero() && time.Since(u.lastLossTime) < lostPragmaWindow
}

// HasUnusedForeignKeysPragma reports whether the session turned foreign keys off, and has since run
// only queries, BEGIN and other pragmas.
func (s *Session) HasUnusedForeignKeysPragma() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasUnusedPragma
}

func (s *Session) setUnusedPragma(isUnused bool) {
	if isUnused == s.hasUnusedPragma || s.isReadOnly {
		return
	}
	if s.hasUnusedPragma = isUnused; isUnused {
		s.database.unusedPragmas.addSessions(1)
	} else {
		s.database.unusedPragmas.addSessions(-1)
	}
}

func (s *Session) abandonUnusedPragma() {
	if s.hasUnusedPragma {
		s.database.unusedPragmas.recordLoss()
		s.setUnusedPragma(false)
	}
}

// guardForeignKeys runs before the current statement. It fails if the client believes that foreign keys
// are off, and the statement could run their actions.
func (s *Session) guardForeignKeys() error {
	c, statement := s.connection, s.connection.current
	switch {
	case statement.foreignKeysPragma == foreignKeysDisabled && c.sqlite.GetAutocommit():
		s.setUnusedPragma(!c.enforcesForeignKeys())
	case statement.foreignKeysPragma == foreignKeysDisabled:
		s.transaction.hasIgnoredPragma = c.enforcesForeignKeys()
		return s.checkIgnoredPragma()
	case statement.foreignKeysPragma == foreignKeysReadOrEnabled:
		s.setUnusedPragma(false)
	case statement.changesExistingRows && s.transaction.hasIgnoredPragma:
		return s.checkIgnoredPragma()
	case statement.droppedTable != "" && c.enforcesForeignKeys():
		return s.checkDrop(statement.droppedTable)
	}
	return nil
}

// checkDrop fails if dropping the table parent would cascade, and is probably a step of a rebuild.
func (s *Session) checkDrop(parent string) error {
	c := s.connection
	if s.database.unusedPragmas.hasRecent() {
		return c.checkDropKeepsChildRows(parent, "a recent PRAGMA foreign_keys=OFF was sent on another stream")
	}
	tables, err := c.queryInternal("SELECT name FROM main.sqlite_schema WHERE type = 'table'")
	for _, table := range tables {
		if isRebuildName(table[0], parent) || isRebuildName(parent, table[0]) {
			return c.checkDropKeepsChildRows(parent, fmt.Sprintf("table %.100q suggests a rebuild", table[0]))
		}
	}
	return err
}

// rebuildAffixPattern matches what migration tools, and SQLite's own procedure, add to the name of a table's copy.
var rebuildAffixPattern = regexp.MustCompile(`^_*(new|old|copy|backup|temporary|(alembic_|ef_)?te?mp)_*$`)

// isRebuildName reports whether name is that of a temporary copy of table.
func isRebuildName(name, table string) bool {
	name, table = strings.ToLower(name), strings.ToLower(table)
	prefix, hasPrefix := strings.CutSuffix(name, "_"+table)
	suffix, hasSuffix := strings.CutPrefix(name, table+"_")
	return hasPrefix && rebuildAffixPattern.MatchString(prefix) || hasSuffix && rebuildAffixPattern.MatchString(suffix)
}

// checkIgnoredPragma fails if SQLite ignored the transaction's pragma and some foreign key has an action.
// Without actions, enforcement can only fail a statement, so a dump that starts with the pragma still loads.
func (s *Session) checkIgnoredPragma() error {
	if !s.transaction.hasIgnoredPragma {
		return nil
	}
	rows, err := s.connection.queryInternal(`SELECT 1 FROM main.sqlite_schema t, pragma_foreign_key_list(t.name) k
		WHERE t.type = 'table' AND (k.on_delete IN ` + changingActions + ` OR k.on_update IN ` + changingActions + `)
		LIMIT 1`)
	if err == nil && len(rows) > 0 {
		return errForeignKeysPragmaInTransaction
	}
	return err
}

const changingActions = `('CASCADE', 'SET NULL', 'SET DEFAULT')`

// checkDropKeepsChildRows fails if dropping the table parent would delete or change rows of another table.
func (c *connection) checkDropKeepsChildRows(parent, evidence string) error {
	references, err := c.queryInternal(`SELECT t.name, k."from" FROM main.sqlite_schema t, pragma_foreign_key_list(t.name) k
		WHERE t.type = 'table' AND k."table" = ?1 COLLATE NOCASE AND t.name <> ?1 AND k.on_delete IN `+changingActions, parent)
	if err != nil {
		return err
	}
	for _, reference := range references {
		child, column := reference[0], reference[1]
		rows, err := c.queryInternal(fmt.Sprintf(
			"SELECT 1 FROM main.%s WHERE %s IS NOT NULL AND EXISTS (SELECT 1 FROM main.%s) LIMIT 1",
			sqlite3.QuoteIdentifier(child), sqlite3.QuoteIdentifier(column), sqlite3.QuoteIdentifier(parent)))
		if err != nil {
			return err
		}
		if len(rows) > 0 {
			return newError(CodeAuth, "DROP TABLE %.100q would delete or change rows of %.100q, because foreign keys are on, "+
				"and %s. A rebuild needs PRAGMA foreign_keys=OFF: %s. "+
				"If the cascade is intended, delete the table's rows first", parent, child, evidence, migrationAdvice)
		}
	}
	return nil
}

func (c *connection) enforcesForeignKeys() bool {
	isEnforced, _ := c.sqlite.Config(sqlite3.DBCONFIG_ENABLE_FKEY) // fails only for an unknown option
	return isEnforced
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

// recordRowChange notes an UPDATE or DELETE of table, which may be the action of a foreign key.
func (p *preparedStatement) recordRowChange(table string) {
	p.changesExistingRows = p.changesExistingRows || !strings.HasPrefix(table, "sqlite_")
}
