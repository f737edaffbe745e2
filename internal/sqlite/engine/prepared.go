package engine

import (
	"context"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

const (
	statementCacheSize = 64
	maxCachedSQLBytes  = 4 << 10
)

// preparedStatement is a compiled statement and what is known about it.
type preparedStatement struct {
	sqlite         *sqlite3.Stmt
	keyword        keyword
	parameterNames []string // with their prefix; "" for an anonymous parameter
	isCached       bool
	isReadOnly     bool
	changesRows    bool // INSERT, UPDATE or DELETE
	isInsert       bool
	hasEmptyString bool // determined only for pragmas
	isValidated    bool // its text and arguments have been checked, so a pragma may take effect

	callsMathFunction, isFullReindex bool // determined only for schema statements

	isBytecodeInspected bool // for usesMathTable

	// Recorded by the authorizer.
	writesMain, writesTemp     bool
	readsMain, checksIntegrity bool
	usesMathTable              bool // one of mathState.tables
	assignment                 pragmaAssignment
	writtenTables              map[string]struct{} // of the main database, by triggers too
	countedActions

	returnedRowCount int64 // of the latest run
	// hasUndefinedEffect means that the latest run failed, and that SQLite has not undone exactly that run.
	hasUndefinedEffect bool
	isRolledBack       bool // SQLite has undone the latest run that failed, and no more

	columns        []Column
	reprepareCount int // SQLite's count when columns was read
}

// prepare compiles the first statement of sql, or takes it from the cache, and
// makes it current. It returns the text after that statement.
func (c *connection) prepare(sql string, keyword keyword, isValidated bool) (tail string, err error) {
	if c.hasOutdatedStatements {
		c.hasOutdatedStatements = false
		c.statements.Purge()
	}
	if cached, found := c.statements.Get(sql); found {
		c.current = cached
		return "", nil
	}
	// Pragmas take effect, and EXPLAIN reads the schema, while they are compiled.
	actsWhenCompiled := keyword == keywordPragma || keyword == keywordExplain
	isCacheable := !actsWhenCompiled && keyword != keywordSchema && len(sql) <= maxCachedSQLBytes
	if isCacheable {
		sql = strings.Clone(sql) // sql may be part of a large request buffer
	}
	statement := &preparedStatement{
		keyword:        keyword,
		hasEmptyString: actsWhenCompiled && hasEmptyString(sql),
		isValidated:    isValidated,
	}
	c.current = statement
	c.setRowHook(false)
	if statement.sqlite, tail, err = c.compile(sql); err != nil {
		return "", explainCompileError(sql, err)
	}
	if statement.sqlite == nil {
		return "", newError(CodeNoStatement, "the SQL text contains no statement")
	}
	statement.inspect(sql)
	if isCacheable && skipSeparators(tail) == "" {
		statement.isCached = true
		c.statements.Add(sql, statement)
	}
	return tail, nil
}

// compile compiles the first statement of sql. The binding copies all the text
// that it is given, which would make a long script quadratic, so compile gives
// it a prefix first. A statement that ends before the prefix does is complete.
func (c *connection) compile(sql string) (_ *sqlite3.Stmt, _ string, err error) {
	defer RecoverCompileError(c.sqlite, &err)
	for length := maxCachedSQLBytes; length < len(sql) && c.current.keyword == keywordChange; length *= 16 {
		statement, tail, err := c.sqlite.Prepare(sql[:length])
		if err == nil && tail != "" {
			return statement, sql[length-len(tail):], nil
		}
		finalizeStatement(statement)
	}
	return c.sqlite.Prepare(sql)
}

func (p *preparedStatement) inspect(sql string) {
	// DROP TRIGGER IF EXISTS, for one, is a read only until another commit makes SQLite compile it again.
	p.isReadOnly = p.sqlite.ReadOnly() && p.keyword != keywordSchema
	p.changesRows = p.keyword == keywordChange || p.keyword == keywordWith && !p.isReadOnly
	if p.changesRows {
		verb := findVerb(sql)
		p.isInsert = isWord(verb, "insert") || isWord(verb, "replace")
	}
	if p.keyword == keywordSchema {
		p.callsMathFunction, p.isFullReindex = CallsMathFunction(sql), isFullReindex(sql)
	}
	p.parameterNames = make([]string, p.sqlite.BindCount())
	for index := range p.parameterNames {
		p.parameterNames[index] = p.sqlite.BindName(index + 1)
	}
}

func (p *preparedStatement) addWrittenTable(table string) {
	if p.writtenTables == nil {
		p.writtenTables = map[string]struct{}{}
	}
	p.writtenTables[table] = struct{}{}
}

// isWrite reports whether running the statement may change any database.
func (p *preparedStatement) isWrite() bool { return !p.isReadOnly && p.keyword != keywordExplain }

// needsWriteLock reports whether running the statement may change the main database.
func (p *preparedStatement) needsWriteLock() bool {
	return p.isWrite() && (p.writesMain || !p.writesTemp)
}

// getColumns returns the result columns, which change when SQLite recompiles the statement.
func (p *preparedStatement) getColumns() []Column {
	reprepareCount := p.sqlite.Status(sqlite3.STMTSTATUS_REPREPARE, false)
	if p.columns == nil || reprepareCount != p.reprepareCount {
		p.columns, p.reprepareCount = make([]Column, p.sqlite.ColumnCount()), reprepareCount
		for index := range p.columns {
			p.columns[index] = Column{Name: p.getColumnName(index), DeclaredType: p.sqlite.ColumnDeclType(index)}
		}
	}
	return p.columns
}

// getColumnName numbers a column whose name the binding cannot read. An expression
// without an alias is named by its text, which a literal can make arbitrarily long.
func (p *preparedStatement) getColumnName(index int) (name string) {
	defer func() {
		if recovered := recover(); isNameTooLong(recovered) {
			name = "column" + strconv.Itoa(index+1)
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	if name = p.sqlite.ColumnName(index); p.keyword == keywordPragma && name == reportedJournalMode {
		return "journal_mode" // SQLite names the answer of mainFile.Pragma by its value.
	}
	return name
}

// countRowsRead returns a lower bound for the latest run, and resets SQLite's counter.
func (p *preparedStatement) countRowsRead() int64 {
	scannedRowCount := int64(p.sqlite.Status(sqlite3.STMTSTATUS_FULLSCAN_STEP, true))
	if scannedRowCount > 0 {
		scannedRowCount++ // the first row of a scan takes no step
	}
	return max(scannedRowCount, p.returnedRowCount)
}

// writeRows runs the statement to its end and passes the result to output, if that is not nil.
func (p *preparedStatement) writeRows(output RowWriter) error {
	p.returnedRowCount = 0
	hasRow := p.sqlite.Step()
	if output == nil || p.sqlite.Err() != nil {
		for hasRow {
			hasRow = p.sqlite.Step()
		}
		return p.sqlite.Err()
	}
	columns := p.getColumns()
	if err := output.WriteColumns(columns); err != nil {
		return err
	}
	row := make([]Value, len(columns))
	for ; hasRow; hasRow = p.sqlite.Step() {
		p.returnedRowCount++
		for index := range row {
			row[index] = ReadColumn(p.sqlite, index)
		}
		if err := output.WriteRow(row); err != nil {
			return err
		}
	}
	return p.sqlite.Err()
}

// finalizeStatement frees statement, which may be nil. The binding then repeats
// the statement's last error, as a panic if that was SQLITE_NOMEM.
func finalizeStatement(statement *sqlite3.Stmt) {
	defer func() { _ = recover() }()
	_ = statement.Close()
}

// run runs the current statement and resets it.
func (c *connection) run(output RowWriter) error {
	statement, wasWriting := c.current, c.files.main.transaction != nil
	if statement.keyword == keywordSchema {
		c.hasChangedSchema, c.hasOutdatedStatements = true, true
	}
	if err := c.recordMathUse(); err != nil {
		return err
	}
	c.session.watchConnection(c) // charges the compilation
	err := statement.writeRows(output)
	c.files.watchdog.finishWatch()
	if err == nil {
		if err = statement.sqlite.Reset(); err == nil && statement.readsMain {
			err = c.retainSnapshot() // SQLite takes no lock for a view that reads no table.
		}
		return err
	}
	// A write keeps its changes if it stopped between its RETURNING rows, or if only its output failed.
	c.isAborting = statement.isWrite() && (statement.sqlite.Busy() || statement.sqlite.Err() == nil)
	statement.isRolledBack = c.hasRolledBackStatement(statement.sqlite)
	_ = statement.sqlite.Reset() // repeats err, or reports the rollback
	// A RELEASE whose commit fails discards the changes, but SQLite leaves the transaction open.
	statement.hasUndefinedEffect = c.isAborting || wasWriting && c.files.main.transaction == nil
	c.isAborting = false
	if statement.keyword == keywordSchema && c.files.main.transaction != nil && c.files.cause == nil && !c.sqlite.GetAutocommit() {
		// SQLite keeps the changed schema in memory if it undoes only the statement.
		_ = c.refreshSchema() // a failure discards the connection
	}
	return err
}

// releaseStatement frees the current statement's arguments, and the statement unless it is cached.
func (c *connection) releaseStatement() {
	if statement := c.current; statement != nil && statement.isCached {
		_ = statement.sqlite.ClearBindings() // cannot fail
		statement.hasUndefinedEffect = false
	} else if statement != nil {
		finalizeStatement(statement.sqlite)
	}
	c.current = nil
}

// finishStatement follows each statement of a client.
func (c *connection) finishStatement(hasKeptChanges bool) {
	c.releaseStatement()
	c.sqlite.SetInterrupt(context.Background())
	c.files.watchdog.recordStackUse()
	c.restoreHiddenIndexes()
	c.isolateState(hasKeptChanges)
	if !c.isBroken && c.sqlite.GetAutocommit() {
		c.rows.tally.reset()
	}
	c.files.cause, c.commitError = nil, nil
	c.files.main.hasFailedRead = false
	c.files.main.unpinView()
}
