package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/failure"
)

// A statement that is reported as failed has no effect, and leaves the transaction in the state that its error
// implies. SQLite ensures that only for the errors that it reports itself, so every statement ends in settleStatement.

var errLostTransaction = newError(resultCodeNames[sqlite3.IOERR], "an I/O error rolled the transaction back")

// checkRunnable precedes the first step of a statement. SQLite discards the error of a read while it
// loads its statistics, although that error rolls the transaction back.
func (s *Session) checkRunnable() error {
	switch c := s.connection; {
	case c.files.main.hasFailedRead:
		return sqlite3.IOERR
	case s.transaction.isOpen && c.sqlite.GetAutocommit():
		return errLostTransaction
	}
	return nil
}

// settleStatement returns the result of a statement with effect whose execution returned err.
func (s *Session) settleStatement(requestContext context.Context, effect Effect, err error) error {
	c := s.connection
	if err == nil && c != nil && c.files.main.hasFailedRead {
		err = sqlite3.IOERR // integrity_check, for one, would report the page as corrupt.
	}
	if err != nil {
		if err = s.translateError(requestContext, err); s.needsRollback(effect, err) {
			s.rollBackTransaction()
		}
	}
	if c == nil {
		return err
	}
	hasKeptChanges := err == nil && effect != EffectRollback
	if s.transaction.hasDisabledForeignKeys && !hasKeptChanges && (c.isBroken || c.sqlite.GetAutocommit()) {
		s.restoreEnforcement()
	}
	c.finishStatement(hasKeptChanges)
	return err
}

// needsRollback reports whether no transaction may remain after a statement with effect has failed with err.
func (s *Session) needsRollback(effect Effect, err error) bool {
	if !s.transaction.isOpen {
		return true // A failed statement begins none.
	}
	if IsRefusal(err) || s.transaction.hasRefusedWrite {
		return true
	}
	// A driver sends nothing after a failed end, and its next writes would join the transaction. The refusal of a COMMIT
	// after the drop of a parent is the engine's own, so no client that was written for SQLite expects to continue.
	if effect.IsEnd() && IsRetryable(err) || effect == EffectCommit && s.transaction.tableChanges.hasDroppedParent {
		return true
	}
	isRead := effect == EffectRead
	if c := s.connection; c != nil {
		statement := cmp.Or(c.current, &preparedStatement{})
		if c.files.main.hasFailedRead || statement.hasUndefinedEffect {
			return true
		}
		isRead = isRead || statement.keyword == keywordPragma && statement.isReadOnly
	}
	statementError, ok := errors.AsType[*Error](err)
	return ok && statementError.Code == CodeInterrupt && !isRead
}

func (s *Session) rollBackTransaction() {
	s.transaction.isPending = false
	if c := s.connection; c != nil && !c.isBroken && !c.sqlite.GetAutocommit() {
		_ = c.executeInternal("ROLLBACK") // a failure discards the connection, which rolls back too
	}
}

func (s *Session) translateError(requestContext context.Context, err error) error {
	if c := s.connection; c != nil {
		if c.files.main.committedTxid != 0 {
			return c.translateErrorAfterCommit(err)
		}
		err = cmp.Or(c.files.cause, err)
	}
	isContextError := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	if errors.Is(err, sqlite3.INTERRUPT) || isContextError && failure.CodeOf(err) == failure.Internal ||
		s.isTimeoutDuringRead(err) {
		err = newError(CodeInterrupt, "the statement exceeded the query timeout of %s", s.queryTimeout)
		if cause := context.Cause(requestContext); cause != nil {
			err = newError(CodeInterrupt, "the statement was interrupted: %v", cause)
		}
	}
	if s.database.isClosed.Load() {
		return errDatabaseClosed
	}
	return convertError(err)
}

// isTimeoutDuringRead reports whether err is a read of an absent page that the query timeout ended.
// A read that had stalled by then is the cause of the timeout, and keeps the code of an outage.
func (s *Session) isTimeoutDuringRead(err error) bool {
	read, ok := errors.AsType[*expiredReadError](err)
	return ok && read.duration < min(s.queryTimeout/2, stalledReadDuration)
}
