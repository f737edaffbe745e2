package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"github.com/ncruces/go-sqlite3/vfs"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// connection is one SQLite connection, with its own heap and VFS.
type connection struct {
	database   *Database
	files      *fileSystem
	sqlite     *sqlite3.Conn
	statements *simplelru.LRU[string, *preparedStatement]

	idleTask   timeslice.Task     // never started
	session    *Session           // nil while idle
	current    *preparedStatement // the client's statement being prepared or run
	schemaTxid chain.Txid         // the txid at which the cached schema was last valid
	header     cachedHeader       // at schemaTxid
	idleBytes  int64              // the connection's memory when it was last pooled

	counterOffset int // of changes() and total_changes() in the heap

	hasSessionState   bool // a pragma ties the connection to its session
	hasTemporaryState bool // so does the content of the temporary database
	isRetired         bool // it differs from a new connection, and is closed once its session releases it
	lacksSettings     bool // its session's settings have not been applied yet
	isBroken          bool // SQLite's state is undefined after a panic
	isAborting        bool // the commit hook must turn a commit into a rollback

	hasExtensions              bool
	refusesDoubleQuotedStrings bool
	math                       mathState
	rows                       rowCounter
	capturedSchema             *capturedSchema // nil until a statement needs it

	hasOutdatedStatements   bool  // the schema has changed since statements was filled
	mayDeferForeignKeys     bool  // defer_foreign_keys may be on, or was in the current transaction
	hasChangedSchema        bool  // in the current transaction
	hasSuspendedForeignKeys bool  // for the current statement
	hasForcedForeignKeys    bool  // for the current statement
	hasPendingEnforcement   bool  // foreign keys are turned on when the transaction ends
	commitError             error // if not nil, it fails a commit by the current statement
}

// openConnection reads the schema as part of the running statement. It takes over allowance, even if it fails.
func (s *Session) openConnection(allowance resource.Allowance) (opened *connection, err error) {
	ctx, database := s.running.Context, s.database
	c := &connection{database: database, files: registerFileSystem(database)}
	c.files.watchdog.startCharging(allowance)
	defer func() {
		if opened == nil {
			defer c.close()
			c.files.watchdog.finishWatch()
		}
	}()
	c.files.main.lockForWrite = func() error { return c.session.lockForWrite(c.getContext()) }
	c.files.getTask = c.getTask
	c.files.main.getContext = func() context.Context { return ctx }
	c.files.main.ignoreInterruption = func() { c.sqlite.SetInterrupt(context.Background()) }
	c.statements, err = simplelru.NewLRU(statementCacheSize, func(_ string, evicted *preparedStatement) { finalizeStatement(evicted.sqlite) })
	if err != nil {
		return nil, err
	}
	c.schemaTxid = c.files.main.pinView()
	heapLimit := sqlite3.WithMaxMemory(context.Background(), ComputeHeapLimit(database.options.Limits.MemoryBytes))
	if c.sqlite, err = sqlite3.OpenContext(heapLimit, "file:"+mainFileName+"?vfs="+c.files.name); err != nil {
		return nil, c.translateError(err)
	}
	c.files.watchdog.attachHeap(c.sqlite)
	if err := c.files.watchdog.enlargeStack(c.sqlite); err != nil {
		return nil, err
	}
	s.watchConnection(c)
	if err = c.configure(); err == nil {
		c.header, err = c.readHeader()
	}
	if err != nil || c.files.main.hasFailedRead {
		return nil, c.translateError(err)
	}
	c.files.main.unpinView()
	c.files.main.getContext = c.getContext
	database.connectionCount.Add(1)
	return c, nil
}

// configureDialect gives a connection the SQL features of a stock SQLite build.
func configureDialect(sqlite *sqlite3.Conn, mathVersion *MathVersion) error {
	for _, option := range []sqlite3.DBConfig{
		sqlite3.DBCONFIG_DEFENSIVE, sqlite3.DBCONFIG_TRUSTED_SCHEMA, sqlite3.DBCONFIG_DQS_DDL, sqlite3.DBCONFIG_DQS_DML,
	} {
		if _, err := sqlite.Config(option, true); err != nil {
			return fmt.Errorf("enable connection option %d: %w", option, err)
		}
	}
	return errors.Join(fts5.Register(sqlite), rtree.Register(sqlite), registerMathFunctions(sqlite, mathVersion))
}

func (c *connection) configure() error {
	c.sqlite.CommitHook(func() bool {
		if c.commitError != nil {
			c.files.cause = c.commitError
		}
		return !c.isAborting && c.commitError == nil
	})
	return errors.Join(
		c.configureExtensions(),
		configureDialect(c.sqlite, &c.math.version),
		c.sqlite.Exec("PRAGMA synchronous=OFF"),
		c.locateCounters(),
		c.registerFunctions(),
		c.configureRowCounts(),
		c.sqlite.SetAuthorizer(c.authorize),
	)
}

// executeInternal runs the engine's own sql, without authorization or interruption.
func (c *connection) executeInternal(sql string) error {
	current, interrupt := c.current, c.sqlite.SetInterrupt(context.Background())
	c.current = nil
	err := c.sqlite.Exec(sql)
	c.current = current
	c.sqlite.SetInterrupt(interrupt)
	if err != nil {
		c.isBroken = true
	}
	return err
}

// visitRows passes each row of the engine's own sql to visit as text, without authorization.
func (c *connection) visitRows(sql string, visit func(row []string) error) (err error) {
	current := c.current
	c.current = nil
	defer func() { c.current = current }()
	defer RecoverCompileError(c.sqlite, &err)
	statement, _, err := c.sqlite.Prepare(sql)
	if err != nil {
		return err
	}
	defer finalizeStatement(statement)
	for statement.Step() {
		row := make([]string, statement.ColumnCount())
		for index := range row {
			row[index] = statement.ColumnText(index)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return statement.Err()
}

// queryInternal returns the rows of visitRows.
func (c *connection) queryInternal(sql string) (rows [][]string, err error) {
	err = c.visitRows(sql, func(row []string) error {
		rows = append(rows, row)
		return nil
	})
	return rows, err
}

// translateError prefers the cause recorded by the VFS or the authorizer to SQLite's summary of it.
func (c *connection) translateError(err error) error {
	if c.files.cause != nil {
		err = c.files.cause
	}
	return convertError(err)
}

// translateErrorAfterCommit never returns a code that promises no effect. The
// only error that SQLite itself defines after a commit is a constraint with ON CONFLICT FAIL.
func (c *connection) translateErrorAfterCommit(err error) error {
	if errors.Is(err, sqlite3.CONSTRAINT) {
		return convertError(err)
	}
	return failure.Errorf(failure.OutcomeUnknown, "the statement failed after it committed txid %d: %s",
		c.files.main.committedTxid, c.translateError(err).Error())
}

// close rolls back any transaction and frees the connection's memory.
func (c *connection) close() {
	defer vfs.Unregister(c.files.name)
	defer c.files.watchdog.stopCharging(0)
	defer c.files.tempSpace.Release()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recovered := recover(); recovered != nil {
			slog.Error("closing a SQLite connection panicked", "panic", recovered)
		}
	}()
	// Finalizing a statement can commit it, so the store is detached first.
	_ = c.files.main.Close()
	c.files.watchdog.restoreHeap()
	if c.sqlite.Close() == nil {
		return // it had no statements, or a panic left it fit only for unmapping
	}
	for _, statement := range slices.Collect(c.sqlite.Stmts()) {
		finalizeStatement(statement)
	}
	if err := c.sqlite.Close(); err != nil {
		slog.Error("closing a SQLite connection failed", "error", err)
	}
}
