package engine

import (
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// The commit log takes its row counts from SQLite's pre-update hook, which also reports triggers, foreign-key
// actions, REPLACE and WITHOUT ROWID tables. Four cases need more; see journal/commit-log.md.
//
//   - The hook would turn the truncation of a table into a loop over its rows. So a DELETE that reads
//     no column and fires no trigger runs without it, and changes() gives its count.
//   - CREATE TABLE AS does not call the hook, so the new table is counted.
//   - Nor does DROP TABLE, so dropped_rows.go counts the table first.
//   - A virtual table calls it only for its shadow tables. virtual_rows.go counts its own rows.

// The offsets of fields in the structs of the 32-bit SQLite build.
const (
	runningStatementsField = 208 // sqlite3.nVdbeExec
	rowHookField           = 276 // sqlite3.xPreUpdateCallback
	errorActionField       = 148 // Vdbe.errorAction
	statementFlagsField    = 152 // the bit fields of Vdbe

	errorActionFail      = 3  // OE_Fail
	statementJournalFlag = 32 // Vdbe.usesStmtJournal
)

type rowHook = func(context, handle, operation, schema, table int32, oldRowID, newRowID int64)

// rowCounter is what a connection needs to describe its commits.
type rowCounter struct {
	tally rowTally
	// module is nil if the database writes no summaries.
	module      sqliteModule
	lastTable   string // saves the copy of a name for each row
	isHookSet   bool
	handle      uint32
	virtualRows virtualRowCounter
	values      []btree.Value // saves an allocation for each row
}

// countedActions is what the authorizer records of a statement for its row counts.
type countedActions struct {
	needsRowHook bool
	// hasDeletion is set by the first DELETE of a compilation. A later one belongs to a trigger, whose name may be empty.
	hasDeletion bool
	// deletedTable is the main table of a DELETE, and schemaTable that of a schema statement, if they are not nil.
	deletedTable, schemaTable *string
	// createdTable is a schemaTable that IF NOT EXISTS may still leave as it is.
	createdTable  *string
	savepointHash uint64
	dropped       droppedRows
}

// configureRowCounts follows the registration of the virtual table modules.
func (c *connection) configureRowCounts() error {
	if c.database.options.WritesSummaries == nil {
		return nil
	}
	module, err := getModule(c.sqlite)
	if err != nil {
		return err
	}
	c.rows.module, c.rows.handle = module, uint32(getHandle(c.sqlite))
	c.files.main.takeChanges, c.files.main.keepRewrites = c.takeChanges, c.keepRewrites
	table := functionTable{functions: *module.X__indirect_function_table(), isWrapped: map[uint32]bool{}}
	// The binding's hook copies two names for each row, so countRow replaces it.
	c.setRowHook(true)
	defer c.setRowHook(false)
	return errors.Join(c.observeVirtualTables(table),
		wrapMethod(table, c.getHeap().readPointer(c.rows.handle+rowHookField), func(rowHook) rowHook { return c.countRow }))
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
		c.sqlite.PreUpdateHook(func(sqlite3.PreUpdateData) {})
	} else {
		c.sqlite.PreUpdateHook(nil)
	}
}

// countRow is the pre-update hook. schema and table are the addresses of names.
func (c *connection) countRow(_, handle, operation, schema, table int32, formerRowID, newRowID int64) {
	heap, action := c.getHeap(), sqlite3.AuthorizerActionCode(operation)
	if !heap.hasText(uint32(table), c.rows.lastTable) {
		c.rows.lastTable = heap.readText(uint32(table))
	}
	if c.countRunningStatements() > 1 {
		c.rows.virtualRows.countShadowRow(c.rows.lastTable, action)
		return
	}
	change := commitlog.Table{Name: c.rows.lastTable}
	switch {
	case !heap.hasText(uint32(schema), "main"):
		return
	case action == sqlite3.AUTH_INSERT:
		change.Inserted = 1
	case action == sqlite3.AUTH_UPDATE:
		change.Updated = 1
	case c.rows.module.Xsqlite3_preupdate_blobwrite(handle) >= 0:
		return // FTS5 writes a shadow table in place, without a statement.
	default:
		change.Deleted = 1
	}
	c.rows.tally.addChange(change)
	c.recordWrittenKey(action, change.Name, formerRowID, newRowID)
}

// hasText reports whether the C string at address is text.
func (h sqliteHeap) hasText(address uint32, text string) bool {
	end := int(address) + len(text)
	return end < len(h) && h[end] == 0 && string(h[address:end]) == text
}

// recordCountedAction receives the authorizer's arguments for the current statement.
func (c *connection) recordCountedAction(action sqlite3.AuthorizerActionCode, first, second, schema string) {
	if c.rows.module == nil || c.countRunningStatements() > 0 {
		return
	}
	actions := &c.current.countedActions
	switch keyword := c.current.keyword; {
	case action == sqlite3.AUTH_SAVEPOINT:
		actions.savepointHash = hashSavepointName(second)
	case keyword == keywordSchema:
		actions.recordSchemaAction(action, first, second, schema)
	case keyword != keywordChange && keyword != keywordWith:
	case action != sqlite3.AUTH_DELETE || actions.hasDeletion:
		// SQLite decides on a truncation after it has authorized the DELETE, also that of a trigger.
		actions.needsRowHook = true
		c.setRowHook(true)
	case schema == "main":
		actions.deletedTable, actions.hasDeletion = new(first), true
	default:
		actions.deletedTable, actions.hasDeletion = nil, true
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
	if c.rows.module == nil {
		return c.run(e.output)
	}
	if err := e.countDroppedRows(); err != nil {
		return err
	}
	createsRows := statement.keyword == keywordSchema && statement.createdTable != nil && isCreateAs(e.statement.SQL)
	if createsRows || statement.isCountedByChanges() {
		// The count is known only after the statement, which must therefore not commit.
		if err := e.beginImplicitTransaction(); err != nil {
			return err
		}
	}
	c.setRowHook(statement.needsRowHook)
	statement.hasDeletion = false // SQLite may compile the statement again.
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
		tally.addKeys(*statement.deletedTable, keyVacated, math.MinInt64, math.MaxInt64)
	case statement.schemaTable != nil && statement.dropped != droppedRows{} && e.session.maintenance == nil:
		// A client may load the table again. A table restore returns former rows, and so rewrites none.
		tally.addKeys(*statement.schemaTable, keyVacated, math.MinInt64, math.MaxInt64)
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
	rowCount, err := c.countTableRows(table)
	c.rows.tally.addChange(commitlog.Table{Name: table, RowCounts: commitlog.RowCounts{Inserted: rowCount}})
	c.rows.tally.isIncomplete = c.rows.tally.isIncomplete || err != nil
}

func (c *connection) countTableRows(table string) (rowCount uint64, _ error) {
	err := c.visitRows("SELECT count(*) FROM main."+sqlite3.QuoteIdentifier(table), func(row []string) (err error) {
		rowCount, err = strconv.ParseUint(row[0], 10, 64)
		return err
	})
	return rowCount, err
}

// countSchemaChange marks the tables that the current statement has defined.
func (c *connection) countSchemaChange() {
	statement := c.current
	if statement == nil || statement.schemaTable == nil {
		return
	}
	counts := commitlog.RowCounts{Deleted: statement.dropped.count}
	c.rows.tally.addChange(commitlog.Table{Name: *statement.schemaTable, RowCounts: counts, IsSchemaChanged: true})
	c.rows.tally.isIncomplete = c.rows.tally.isIncomplete || statement.dropped.isUnknown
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
func (c *connection) takeChanges() (encoded string, rowCount int64) {
	if !c.database.options.WritesSummaries() {
		return "", 0
	}
	c.countSchemaChange()
	// VACUUM changes the schema cookie, and no definition.
	isVacuum := c.current != nil && c.current.keyword == keywordVacuum
	for _, entry := range c.rows.tally.entries {
		rowCount += int64(entry.GetTotal())
	}
	isSchemaChanged := !isVacuum && c.header.getSchemaCookie() != c.files.main.writtenHeader.getSchemaCookie()
	return c.rows.tally.takeChanges(isSchemaChanged, c.database.options.PendingRewrites), rowCount
}

// keepRewrites replaces takeChanges for a transaction that has changed no page. It stores nothing, and so needs no format.
func (c *connection) keepRewrites() {
	tally := &c.rows.tally
	c.database.options.PendingRewrites.add(tally.log.listRewrites(), !tally.isIncomplete)
	tally.reset()
}

func (h cachedHeader) getSchemaCookie() [4]byte { return [4]byte(h.schemaFields[:]) }
