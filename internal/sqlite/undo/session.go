// Package undo writes past rows into a live database, in one transaction that keeps later writes: Revert undoes a
// range of commits, and RestoreTable copies one table. Both first copy what they need into the temporary database
// of their session, and take the write lock only then.
package undo

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/sqlite/searchindex"
)

// Options holds what Revert and RestoreTable need of a tenant.
type Options struct {
	// Session is a new session on the live database. The caller confirms and closes it, also after an error.
	Session *engine.Session
	// Engine configures the connections that read past states. Its PendingRewrites are those of the live database.
	Engine engine.Options
	// Memory, if not nil, provides the buffers of pages and rows, in the share of Engine.Owner.
	Memory *resource.Pool
	// Throttle, if not nil, limits the work outside SQLite.
	Throttle parallel.Throttle
	// StatementTimeout bounds each statement, except the wait for the write lock.
	StatementTimeout time.Duration
}

func (o Options) newDiffOptions() rowdiff.Options {
	return rowdiff.Options{Engine: o.Engine, Memory: o.Memory, Throttle: o.Throttle}
}

// session runs the statements of one call. After an error it skips all statements, and keeps that error in err.
type session struct {
	ctx    context.Context
	engine *engine.Session
	// timedCtx has Options.StatementTimeout.
	timedCtx context.Context
	err      error
	// scratchCount numbers the temporary tables of deriveEntries.
	scratchCount int
}

func newSession(ctx context.Context, engineSession *engine.Session, options Options) *session {
	return &session{ctx: ctx, engine: engineSession, timedCtx: engine.WithQueryTimeout(ctx, options.StatementTimeout)}
}

// startLiveSession allows temporary files of a few times the size of the states from which they are filled.
func startLiveSession(ctx context.Context, options Options, isDryRun bool, states ...chain.PageSource) *session {
	const tempBytesPerStateByte = 4
	maintenance := engine.Maintenance{IsTrial: isDryRun}
	for _, state := range states {
		maintenance.TempBytes += tempBytesPerStateByte * int64(state.Position().PageCount) * int64(state.PageSize())
	}
	s := newSession(ctx, options.Session, options)
	s.setError(s.engine.StartMaintenance(ctx, maintenance))
	return s
}

// setError keeps the first error, with the code that a client of the admin API gets.
func (s *session) setError(err error) {
	statementError, isStatementError := errors.AsType[*engine.Error](err)
	switch {
	case s.err != nil:
	case !isStatementError || failure.CodeOf(err) != failure.Internal:
		s.err = err
	default:
		s.err = failure.Errorf(convertErrorCode(statementError.Code), "the database is unchanged: %w", err)
	}
}

func convertErrorCode(code string) failure.Code {
	switch code {
	case engine.CodeBusy, engine.CodeInterrupt:
		return failure.Unavailable
	case engine.CodeFull:
		return failure.BacklogFull
	case engine.CodeNoMemory, engine.CodeTooBig:
		return failure.TooLarge
	case engine.CodeReadOnly:
		return failure.Forbidden
	case "SQLITE_ERROR", "SQLITE_CONSTRAINT", "SQLITE_MISMATCH":
		return failure.Conflict
	}
	return failure.Internal
}

// refuse ends the call because its result would not be exact.
func (s *session) refuse(format string, arguments ...any) {
	s.setError(failure.Errorf(failure.Conflict, format, arguments...))
}

func (s *session) run(ctx context.Context, sql string, arguments []engine.Value, output engine.RowWriter) engine.Result {
	if s.err != nil {
		return engine.Result{}
	}
	result, err := s.engine.Execute(ctx, &engine.Statement{SQL: sql, Arguments: arguments}, output)
	s.setError(err)
	return result
}

// execute returns the number of rows that sql has changed.
func (s *session) execute(sql string, arguments ...engine.Value) int64 {
	return s.run(s.timedCtx, sql, arguments, nil).AffectedRowCount
}

// visitRows passes each row of sql to visit, which must not use s or keep the row.
func (s *session) visitRows(sql string, visit func(row []engine.Value), arguments ...engine.Value) {
	s.run(s.timedCtx, sql, arguments, searchindex.RowVisitor(visit))
}

// queryRows returns the rows of a query with a small result.
func (s *session) queryRows(sql string, arguments ...engine.Value) (rows [][]engine.Value) {
	s.visitRows(sql, func(row []engine.Value) {
		row = slices.Clone(row)
		for index := range row {
			row[index].Bytes = bytes.Clone(row[index].Bytes)
		}
		rows = append(rows, row)
	}, arguments...)
	return rows
}

// queryInteger returns 0 for NULL and for an empty result.
func (s *session) queryInteger(sql string, arguments ...engine.Value) (value int64) {
	s.visitRows(sql, func(row []engine.Value) { value = row[0].Integer }, arguments...)
	return value
}

// getTxid returns the latest txid, or in a transaction the one that precedes it.
func (s *session) getTxid() chain.Txid {
	return chain.Txid(s.queryInteger("SELECT bilberry_txid()"))
}

// beginWrite takes the write lock, except in a dry run, and returns the txid that the transaction follows.
func (s *session) beginWrite() chain.Txid {
	s.run(s.ctx, "BEGIN IMMEDIATE", nil, nil)
	return s.getTxid()
}

// finishWrite commits, unless isDryRun is set or an error has occurred. It releases the write lock in any case.
func (s *session) finishWrite(undoTxid chain.Txid, isDryRun bool) (adminapi.UndoOutcome, error) {
	defer s.engine.RollBackTransaction(s.ctx)
	outcome := adminapi.UndoOutcome{DryRun: isDryRun, UndoTxid: undoTxid}
	if !isDryRun {
		if result := s.run(s.timedCtx, "COMMIT", nil, nil); result.HasCommitted {
			outcome.Txid = result.Txid
		}
	}
	return outcome, s.err
}

// tryStatements rolls back what run has written, and returns false, if run does so or SQLite rejects one of its statements.
func (s *session) tryStatements(run func() bool) (isKept bool) {
	if s.execute("SAVEPOINT trial"); s.err != nil {
		return false
	}
	if isKept = run(); failure.CodeOf(s.err) == failure.Conflict {
		isKept, s.err = false, nil
	}
	if !isKept {
		s.execute("ROLLBACK TO trial") // It fails if the error has ended the transaction.
	}
	s.execute("RELEASE trial")
	return isKept && s.err == nil
}

func newInteger(value int64) engine.Value { return engine.Value{Type: engine.Integer, Integer: value} }

func newText(text string) engine.Value { return engine.Value{Type: engine.Text, Bytes: []byte(text)} }

func quote(name string) string { return sqlite3.QuoteIdentifier(name) }

// joinEach joins the results of format for each of items.
func joinEach[T any](items []T, separator string, format func(index int, item T) string) string {
	parts := make([]string, len(items))
	for index, item := range items {
		parts[index] = format(index, item)
	}
	return strings.Join(parts, separator)
}

// joinNames returns the list of the quoted names, each after prefix.
func joinNames(prefix string, names []string) string {
	return joinEach(names, ", ", func(_ int, name string) string { return prefix + quote(name) })
}
