package engine

import (
	"reflect"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/format/commitlog"
)

// The commit log takes its row counts from SQLite's pre-update hook, which also reports triggers, foreign-key
// actions, REPLACE and WITHOUT ROWID tables. Three cases need more; see journal/commit-log.md.
//
//   - The hook would turn the truncation of a table into a loop over its rows. So a DELETE that reads
//     no column and fires no trigger runs without it, and changes() gives its count.
//   - CREATE TABLE AS does not call the hook, so the new table is counted.
//   - A virtual table calls it only for its shadow tables. virtual_rows.go counts its own rows.

// The offsets of fields in the structs of the 32-bit SQLite build.
const (
	runningStatementsField = 208 // sqlite3.nVdbeExec
	errorActionField       = 148 // Vdbe.errorAction
	statementFlagsField    = 152 // the bit fields of Vdbe

	errorActionFail      = 3  // OE_Fail
	statementJournalFlag = 32 // Vdbe.usesStmtJournal
)

// rowCounter is what a connection needs to describe its commits.
type rowCounter struct {
	tally rowTally
	// hook is nil if the database writes no summaries.
	hook        func(sqlite3.PreUpdateData)
	isHookSet   bool
	handle      uint32
	virtualRows virtualRowCounter
}

// countedActions is what the authorizer records of a statement for its row counts.
type countedActions struct {
	needsRowHook bool
	// deletedTable is the main table of a DELETE, and schemaTable that of a schema statement, if they are not nil.
	deletedTable, schemaTable *string
	// createdTable is a schemaTable that IF NOT EXISTS may still leave as it is.
	createdTable  *string
	savepointHash uint64
}

// configureRowCounts follows the registration of the virtual table modules.
func (c *connection) configureRowCounts() error {
	if c.database.options.WritesSummaries == nil {
		return nil
	}
	c.rows.hook, c.rows.handle, c.files.main.takeChanges = c.countRow, uint32(getHandle(c.sqlite)), c.takeChanges
	return c.observeVirtualTables()
}

func (c *connection) getHeap() sqliteHeap { return *c.files.watchdog.heap }

// countRunningStatements includes the statements that a virtual table runs within a client's.
func (c *connection) countRunningStatements() uint32 {
	return c.getHeap().readPointer(c.rows.handle + runningStatementsField)
}

func (c *connection) setRowHook(isSet bool) {
	if isSet == c.rows.isHookSet {
		return
	}
	if c.rows.isHookSet = isSet; isSet {
		c.sqlite.PreUpdateHook(c.rows.hook)
	} else {
		c.sqlite.PreUpdateHook(nil)
	}
}

func (c *connection) countRow(row sqlite3.PreUpdateData) {
	if c.countRunningStatements() > 1 {
		c.rows.virtualRows.countShadowRow(row)
		return
	}
	if row.Schema != "main" {
		return
	}
	change := commitlog.Table{Name: row.Table}
	switch row.Op {
	case sqlite3.AUTH_INSERT:
		change.Inserted = 1
	case sqlite3.AUTH_UPDATE:
		change.Updated = 1
	default:
		if row.BlobWrite() >= 0 {
			return // FTS5 writes a shadow table in place, without a statement.
		}
		change.Deleted = 1
	}
	c.rows.tally.addChange(change)
}

// recordCountedAction receives the authorizer's arguments for the current statement.
func (c *connection) recordCountedAction(action sqlite3.AuthorizerActionCode, first, second, schema, trigger string) {
	if c.rows.hook == nil || c.countRunningStatements() > 0 {
		return
	}
	actions := &c.current.countedActions
	switch keyword := c.current.keyword; {
	case action == sqlite3.AUTH_SAVEPOINT:
		actions.savepointHash = hashSavepointName(second)
	case keyword == keywordSchema:
		actions.recordSchemaAction(action, first, second, schema)
	case keyword != keywordChange && keyword != keywordWith:
	case action != sqlite3.AUTH_DELETE || trigger != "":
		// SQLite decides on a truncation after it has authorized the DELETE, also that of a trigger.
		actions.needsRowHook = true
		c.setRowHook(true)
	case schema == "main":
		actions.deletedTable = new(first)
	default:
		actions.deletedTable = nil
	}
}

func (a *countedActions) recordSchemaAction(action sqlite3.AuthorizerActionCode, first, second, schema string) {
	table, target := first, &a.schemaTable
	switch action {
	case sqlite3.AUTH_UPDATE: // of the schema table, which completes a creation
		if a.createdTable != nil {
			a.schemaTable = a.createdTable
		}
		return
	case sqlite3.AUTH_CREATE_TABLE, sqlite3.AUTH_CREATE_VIEW:
		target = &a.createdTable
	case sqlite3.AUTH_DROP_TABLE, sqlite3.AUTH_DROP_VIEW, sqlite3.AUTH_CREATE_VTABLE, sqlite3.AUTH_DROP_VTABLE:
	case sqlite3.AUTH_CREATE_INDEX, sqlite3.AUTH_DROP_INDEX, sqlite3.AUTH_CREATE_TRIGGER, sqlite3.AUTH_DROP_TRIGGER:
		table = second
	case sqlite3.AUTH_ALTER_TABLE:
		table, schema = second, first
	default:
		return
	}
	if schema == "main" && !strings.HasPrefix(table, "sqlite_") {
		a.schemaTable, *target = nil, &table
	}
}

// isCreateAs reports whether sql starts with "CREATE TABLE [IF NOT EXISTS] [schema.]name AS".
func isCreateAs(sql string) bool {
	verb, rest := cutToken(skipSeparators(sql))
	object, rest := cutToken(rest)
	first, after := cutToken(rest)
	if second, after := cutToken(after); isWord(first, "if") && isWord(second, "not") {
		_, rest = cutToken(after)
	}
	_, rest = cutTableName(rest)
	next, _ := cutToken(rest)
	return isWord(verb, "create") && isWord(object, "table") && isWord(next, "as")
}

// runCounted runs the current statement, and adds what it keeps to the row counts of its transaction.
func (e *execution) runCounted() error {
	c := e.session.connection
	statement, tally := c.current, &c.rows.tally
	if c.rows.hook == nil {
		return c.run(e.output)
	}
	createsRows := statement.keyword == keywordSchema && statement.createdTable != nil && isCreateAs(e.statement.SQL)
	if createsRows || statement.isCountedByChanges() {
		// The count is known only after the statement, which must therefore not commit.
		if err := e.beginImplicitTransaction(); err != nil {
			return err
		}
	}
	c.setRowHook(statement.needsRowHook)
	err := c.run(e.output)
	switch {
	case c.sqlite.GetAutocommit():
		return err
	case err != nil && statement.isRolledBack:
		tally.discardStatement()
	case err != nil:
		tally.isIncomplete = tally.isIncomplete || statement.isCountedByChanges()
	case createsRows && statement.schemaTable != nil:
		e.countCreatedRows(*statement.schemaTable)
	case statement.isCountedByChanges() && tally.isStatementEmpty() && c.sqlite.Changes() > 0:
		tally.addChange(commitlog.Table{Name: *statement.deletedTable, RowCounts: commitlog.RowCounts{Deleted: uint64(c.sqlite.Changes())}})
	}
	if err == nil {
		c.countSchemaChange()
	}
	if tally.keepStatement(); err == nil {
		tally.applySavepoint(e.effect, statement.savepointHash)
	}
	return err
}

func (a *countedActions) isCountedByChanges() bool { return a.deletedTable != nil && !a.needsRowHook }

// countCreatedRows does not fail its statement. An error that matters to the transaction fails the commit too.
func (e *execution) countCreatedRows(table string) {
	c := e.session.connection
	e.session.watchConnection(c)
	defer c.files.watchdog.finishWatch()
	err := c.visitRows("SELECT count(*) FROM main."+sqlite3.QuoteIdentifier(table), func(row []string) error {
		rowCount, err := strconv.ParseUint(row[0], 10, 64)
		c.rows.tally.addChange(commitlog.Table{Name: table, RowCounts: commitlog.RowCounts{Inserted: rowCount}})
		return err
	})
	c.rows.tally.isIncomplete = c.rows.tally.isIncomplete || err != nil
}

// countSchemaChange marks the tables that the current statement has defined.
func (c *connection) countSchemaChange() {
	statement := c.current
	if statement == nil || statement.schemaTable == nil {
		return
	}
	c.rows.tally.addChange(commitlog.Table{Name: *statement.schemaTable, IsSchemaChanged: true})
	if _, newName, isRename := parseRenamedTable(statement.sqlite.SQL()); isRename {
		c.rows.tally.addChange(commitlog.Table{Name: newName, IsSchemaChanged: true})
	}
}

// hasRolledBackStatement reports whether SQLite has undone the failed statement, which has not been reset. It keeps
// the rows before an ON CONFLICT FAIL, and those of a statement for which it saw no need of a journal.
func (c *connection) hasRolledBackStatement(statement *sqlite3.Stmt) bool {
	fields := c.getHeap()[reflect.ValueOf(statement).Elem().FieldByName("handle").Uint():]
	return fields[errorActionField] != errorActionFail && fields[statementFlagsField]&statementJournalFlag != 0
}

// takeChanges returns the changes of the transaction that is committing, or "" if the cluster cannot store them yet.
func (c *connection) takeChanges() string {
	if !c.database.options.WritesSummaries() {
		return ""
	}
	c.countSchemaChange()
	// VACUUM changes the schema cookie, and no definition.
	isVacuum := c.current != nil && c.current.keyword == keywordVacuum
	return c.rows.tally.takeChanges(!isVacuum && c.header.getSchemaCookie() != c.files.main.writtenHeader.getSchemaCookie())
}

func (h cachedHeader) getSchemaCookie() [4]byte { return [4]byte(h.schemaFields[:]) }
