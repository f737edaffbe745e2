package engine

import (
	"context"
	"errors"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
)

var errManyStatements = newError(CodeManyStatements, "the SQL text contains more than one statement")

// Execute runs exactly one statement and passes its rows to output, which may be nil.
func (s *Session) Execute(ctx context.Context, statement *Statement, output RowWriter) (Result, error) {
	if err := checkText(statement.SQL); err != nil {
		s.RecordRefusal(ctx, err)
		return Result{}, err
	}
	call := execution{session: s, statement: statement, output: output}
	err := call.runStatement(ctx)
	return call.result, err
}

// ExecuteScript runs the statements of sql in order, discards their rows and stops at the first error.
func (s *Session) ExecuteScript(ctx context.Context, sql string) error {
	if err := checkText(sql); err != nil {
		s.RecordRefusal(ctx, err)
		return err
	}
	hasCommitted := false
	for sql = skipSeparators(sql); sql != ""; {
		call := execution{session: s, statement: &Statement{SQL: sql}, allowsTail: true}
		if err := call.runStatement(ctx); err != nil {
			if hasCommitted && IsRetryable(err) {
				return NewPartialCommitError(err)
			}
			return err
		}
		sql, hasCommitted = call.tail, hasCommitted || call.result.HasCommitted
	}
	return nil
}

// Describe compiles exactly one statement without running it.
func (s *Session) Describe(ctx context.Context, sql string) (description Description, err error) {
	if err := checkText(sql); err != nil {
		return description, err
	}
	if _, mode := parsePrefix(sql); mode == beginReadOnly {
		sql = "BEGIN" + skipDeferredBegin(sql) // SQLite lacks READONLY.
	}
	call := execution{session: s, statement: &Statement{SQL: sql}}
	err = s.runGuarded(ctx, EffectRead, func(ctx context.Context) error {
		description, err = call.describe(ctx)
		return err
	})
	return description, err
}

func checkText(sql string) error {
	if offset := strings.IndexByte(sql, 0); offset >= 0 {
		return newError(CodeInvalidSQL, "the SQL text contains a NUL character at offset %d", offset)
	}
	return nil
}

// execution is the state of one statement in one session.
type execution struct {
	session    *Session
	statement  *Statement
	output     RowWriter
	allowsTail bool

	effect Effect
	tail   string
	result Result

	hasImplicitTransaction bool
	beforeCommit           func() error // of the implicit transaction; may be nil
}

func (e *execution) runStatement(ctx context.Context) error {
	e.effect = ClassifyStatement(e.statement.SQL)
	return e.session.runGuarded(ctx, e.effect, e.execute)
}

// execute runs the statement under ctx, which has the query timeout.
func (e *execution) execute(ctx context.Context) error {
	s := e.session
	if s.takeExpectsRollback() && e.effect == EffectRollback && e.parseTransactionEnd() {
		s.failure.recordCompiled(e.effect)
		return e.finishWithoutSQLite()
	}
	if s.isAborted() {
		return e.executeInAbortedTransaction()
	}
	keyword, mode := parsePrefix(e.statement.SQL)
	if (mode == beginDeferred || mode == beginReadOnly) && !s.transaction.isOpen {
		return e.deferBegin(mode)
	}
	if err := s.checkClock(ctx, e.effect, mode); err != nil {
		return err
	}
	s.neededAdmission = classifyWrite(e.statement.SQL, keyword)
	// An evident writer queues without a connection, then takes the previous writer's.
	if s.connection == nil && (keyword == keywordChange || mode == beginWrite) {
		if err := s.acquireWriterSlot(ctx); err != nil {
			s.recordLockError(err, keyword == keywordChange)
			return err
		}
	}
	if err := e.connect(ctx); err != nil {
		return err
	}
	if err := s.beginPendingTransaction(); err != nil {
		return err
	}
	if _, isDrop := parseDroppedTable(e.statement.SQL); isDrop {
		s.connection.suspendForeignKeys()
	} else if keyword == keywordSchema && isReplacementRename(e.statement.SQL) {
		s.connection.forceForeignKeys()
	}
	if err := e.prepare(keyword); err != nil {
		return err
	}
	if err := s.connection.current.bindArguments(e.statement); err != nil {
		return err
	}
	s.failure.recordCompiled(e.effect)
	if s.connection.current.assignment.name != "" {
		if err := s.applyAssignment(e.statement.SQL); err != nil {
			return err
		}
	}
	if err := e.lockIfWrite(ctx); err != nil {
		return err
	}
	if err := e.guardIndexes(ctx); err != nil {
		return err
	}
	if err := e.applyForeignKeyRules(); err != nil {
		return err
	}
	if keyword == keywordVacuum {
		if err := s.exemptVacuum(e.statement.SQL[:len(e.statement.SQL)-len(e.tail)]); err != nil {
			return err
		}
	}
	return e.run()
}

// exemptVacuum removes the timeout of the VACUUM statement sql if the size of the database bounds it, which is so
// unless it evaluates expressions: the operand of INTO, or an index that SQLite cannot copy because it has a RAISE.
func (s *Session) exemptVacuum(sql string) error {
	hasExpression := hasWord(sql, "into")
	err := s.connection.visitRows("SELECT sql FROM main.sqlite_schema WHERE type = 'index'", func(row []string) error {
		hasExpression = hasExpression || hasCall(row[0], "raise")
		return nil
	})
	if err == nil && !hasExpression {
		s.statement.Load().removeDeadline()
	}
	return err
}

func (e *execution) deferBegin(mode beginMode) error {
	s := e.session
	if err := e.setTail(skipDeferredBegin(e.statement.SQL)); err != nil {
		return err
	}
	s.transaction = transactionState{isPending: true, isReadOnly: mode == beginReadOnly}
	s.failure.recordCompiled(EffectBegin)
	return e.finishWithoutSQLite()
}

// finishWithoutSQLite gives the empty result of a statement that only changes the session.
func (e *execution) finishWithoutSQLite() error {
	e.setTxid(e.session.database.store.Position().Txid)
	if e.output != nil {
		return e.output.WriteColumns(nil)
	}
	return nil
}

func (e *execution) setTail(tail string) error {
	if e.tail = skipSeparators(tail); e.tail != "" && !e.allowsTail {
		return errManyStatements
	}
	return nil
}

func (e *execution) setTxid(txid chain.Txid) {
	e.result.Txid = txid
	e.session.unconfirmed.addTxid(txid)
}

func (e *execution) pinSnapshot() error {
	txid, err := e.session.connection.pinSnapshot()
	e.setTxid(txid)
	return err
}

// connect gives the session a connection with a pinned snapshot.
func (e *execution) connect(ctx context.Context) error {
	s := e.session
	if s.connection == nil {
		if err := s.acquireConnection(ctx); err != nil {
			return err
		}
	}
	s.watchConnection(s.connection)
	s.running.task.SetObserver(&s.connection.files.watchdog)
	s.running.task.Poll()
	s.connection.sqlite.SetInterrupt(&s.running)
	if err := e.pinSnapshot(); err != nil {
		return err
	}
	return s.connection.applySettings(s.settings)
}

// beginPendingTransaction precedes a statement that runs. A description must not start the transaction's snapshot.
func (s *Session) beginPendingTransaction() error {
	if !s.transaction.isPending {
		return nil
	}
	s.transaction.isPending = false
	return s.connection.executeInternal("BEGIN")
}

func (e *execution) prepare(keyword keyword) error {
	tail, err := e.session.connection.prepare(e.statement.SQL, keyword, false)
	if err != nil {
		return err
	}
	return e.setTail(tail)
}

func (e *execution) describe(ctx context.Context) (Description, error) {
	if err := e.connect(ctx); err != nil {
		return Description{}, err
	}
	c := e.session.connection
	c.statements.Remove(e.statement.SQL) // it may have been compiled for an older schema
	keyword, _ := parsePrefix(e.statement.SQL)
	if err := e.prepare(keyword); err != nil {
		return Description{}, err
	}
	return Description{
		ParameterNames: c.current.parameterNames,
		Columns:        c.current.getColumns(),
		IsExplain:      keyword == keywordExplain,
		IsReadOnly:     c.current.isReadOnly,
	}, nil
}

// lockIfWrite takes the write lock before SQLite takes its shared lock, so
// that a statement that has read nothing yet cannot have a stale view.
func (e *execution) lockIfWrite(ctx context.Context) error {
	s := e.session
	if !s.connection.current.isWrite() {
		return nil
	}
	if !s.connection.current.needsWriteLock() {
		return s.checkWritable()
	}
	if err := s.lockForWrite(ctx); err != nil {
		s.recordLockError(err, s.connection.current.changesRows)
		return err
	}
	return e.pinSnapshot()
}

// recordLockError resets changes() as SQLite does, in which a statement has started when it finds the database busy.
func (s *Session) recordLockError(err error, changesRows bool) {
	if statementError, ok := errors.AsType[*Error](err); ok && changesRows && IsRefusal(statementError) {
		s.counters.changes = 0
	}
}

func (e *execution) run() error {
	s, c := e.session, e.session.connection
	if c.current.checksIntegrity {
		if err := c.refreshVirtualTables(); err != nil {
			return err
		}
	}
	if err := s.checkRunnable(); err != nil {
		return err
	}
	s.database.statementCount.Add(1)
	previousTotalChanges := s.counters.totalChanges
	s.counters.beginStatement(c)
	err := e.runCounted()
	if e.hasImplicitTransaction {
		err = e.commitImplicitTransaction(err)
	}
	s.recordWrittenTables()
	hasNewRowID := s.counters.endStatement(c.sqlite, c.current.changesRows)
	if c.current.changesRows {
		e.result.AffectedRowCount = s.counters.changes
	}
	e.result.LastInsertRowID, e.result.HasInsertedRowID = s.counters.lastInsertRowID, c.current.isInsert && hasNewRowID
	e.result.RowsRead, e.result.RowsWritten = c.current.countRowsRead(), s.counters.totalChanges-previousTotalChanges
	if !c.current.isInsert {
		e.result.RowsRead = max(e.result.RowsRead, e.result.AffectedRowCount)
	}
	e.result.Txid = max(e.result.Txid, c.files.main.committedTxid)
	e.result.HasCommitted = c.files.main.committedTxid != 0
	return err
}
