package engine

import (
	"context"
	"errors"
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
	isDescribed    bool // it does not run, so a pragma must not take effect

	// Recorded by the authorizer.
	writesMain, writesTemp, hasNestedChangesCall bool
	foreignKeysPragma                            foreignKeysPragma

	returnedRowCount int64 // of the latest run

	columns        []Column
	reprepareCount int // SQLite's count when columns was read
}

// prepare compiles the first statement of sql, or takes it from the cache, and
// makes it current. It returns the text after that statement.
func (c *connection) prepare(sql string, keyword keyword, isDescribed bool) (tail string, err error) {
	if cached, found := c.statements.Get(sql); found {
		c.current = cached
		return "", nil
	}
	// Pragmas take effect, and EXPLAIN reads the schema, while they are compiled.
	actsWhenCompiled := keyword == keywordPragma || keyword == keywordExplain
	if actsWhenCompiled {
		if err := c.updateSchemaFor(sql); err != nil {
			return "", err
		}
	}
	isCacheable := !actsWhenCompiled && len(sql) <= maxCachedSQLBytes
	if isCacheable {
		sql = strings.Clone(sql) // sql may be part of a large request buffer
	}
	statement := &preparedStatement{
		keyword:        keyword,
		hasEmptyString: actsWhenCompiled && hasEmptyString(sql),
		isDescribed:    isDescribed,
	}
	c.current = statement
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

// updateSchemaFor brings the cached schema up to date for the PRAGMA or EXPLAIN statement sql.
func (c *connection) updateSchemaFor(sql string) error {
	name := parsePragmaName(sql)
	switch policy := pragmaPolicies[name]; {
	case policy == pragmaSetting || policy == pragmaConnection || policy == pragmaIgnored:
		return nil // a read would start the snapshot of a deferred transaction
	case name == "integrity_check" || name == "quick_check":
		// FTS5 checks its index against a cached structure that it does not
		// validate, and reports corruption if another connection has changed it.
		return c.resetSchema()
	}
	return c.refreshSchema()
}

// compile compiles the first statement of sql. The binding copies all the text
// that it is given, which would make a long script quadratic, so compile gives
// it a prefix first. A statement that ends before the prefix does is complete.
func (c *connection) compile(sql string) (*sqlite3.Stmt, string, error) {
	for length := maxCachedSQLBytes; length < len(sql) && c.current.keyword == keywordChange; length *= 16 {
		statement, tail, err := c.sqlite.Prepare(sql[:length])
		if err == nil && tail != "" {
			return statement, sql[length-len(tail):], nil
		}
		finalizeStatement(statement)
	}
	statement, tail, err := c.sqlite.Prepare(sql)
	// SQLite suspects an outdated schema only after some compile errors.
	if errors.Is(err, sqlite3.ERROR) && c.refreshSchema() == nil {
		return c.sqlite.Prepare(sql)
	}
	return statement, tail, err
}

func (p *preparedStatement) inspect(sql string) {
	p.isReadOnly = p.sqlite.ReadOnly()
	p.changesRows = p.keyword == keywordChange || p.keyword == keywordWith && !p.isReadOnly
	if p.changesRows {
		verb := findVerb(sql)
		p.isInsert = isWord(verb, "insert") || isWord(verb, "replace")
	}
	p.parameterNames = make([]string, p.sqlite.BindCount())
	for index := range p.parameterNames {
		p.parameterNames[index] = p.sqlite.BindName(index + 1)
	}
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
	return p.sqlite.ColumnName(index)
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
	output.WriteColumns(columns)
	row := make([]Value, len(columns))
	for ; hasRow; hasRow = p.sqlite.Step() {
		p.returnedRowCount++
		for index := range row {
			row[index] = readColumn(p.sqlite, index)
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
	err := c.files.watchdog.runWatched(c.session.statement.Load(), func() error { return statement.writeRows(output) })
	if err == nil && c.files.main.hasFailedFetch {
		err = sqlite3.IOERR // integrity_check, for one, would report the page as corrupt.
	}
	if err == nil {
		return statement.sqlite.Reset()
	}
	// A write that stopped between its RETURNING rows, or was interrupted after its last instruction,
	// would keep its changes. Roll the transaction back, as SQLite does for any other interrupted write.
	c.isAborting = statement.isWrite() && (statement.sqlite.Busy() || errors.Is(err, sqlite3.INTERRUPT))
	_ = statement.sqlite.Reset() // repeats err, or reports the rollback
	// A RELEASE whose commit fails discards the changes, but SQLite leaves the transaction open.
	hasLostChanges := wasWriting && c.files.main.transaction == nil
	if (c.isAborting || hasLostChanges) && !c.sqlite.GetAutocommit() {
		_ = c.executeInternal("ROLLBACK") // a failure discards the connection, which rolls back too
	}
	c.isAborting = false
	return err
}

// finishStatement frees the current statement's arguments, and the statement unless it is cached.
func (c *connection) finishStatement() {
	if statement := c.current; statement != nil && statement.isCached {
		_ = statement.sqlite.ClearBindings() // cannot fail
	} else if statement != nil {
		finalizeStatement(statement.sqlite)
	}
	c.isolateState()
	c.current, c.files.cause, c.commitError = nil, nil, nil
	c.files.main.hasFailedFetch = false
	c.sqlite.SetInterrupt(context.Background())
	c.files.main.unpinView()
}
