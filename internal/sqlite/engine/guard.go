package engine

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
)

// runGuarded runs action with the query timeout, contains SQLite's panics, and
// afterwards releases whatever the session no longer needs.
func (s *Session) runGuarded(requestContext context.Context, effect Effect, action func(context.Context) error) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout, isOverridden := s.database.selectQueryTimeout(requestContext)
	statements := &s.database.options.HeapBudget.monitor
	ctx := statements.beginStatement(requestContext, timeout)
	defer statements.endStatement(ctx)
	s.statement.Store(ctx)
	defer s.statement.Store(nil)
	if err := s.checkOpen(); err != nil {
		return err
	}
	if isOverridden {
		defer s.excludeFromLifetime(time.Now())
	}
	s.queryTimeout = timeout
	wasOpen, previousCounters := s.transaction.isOpen, s.counters
	wasAborted := s.isAborted()
	s.startTask(ctx)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		s.finishTask()
		if recovered := recover(); recovered != nil {
			err = s.translateError(requestContext, convertPanic(recovered, s.database.options.Limits))
			if s.connection != nil {
				s.connection.isBroken = true
			}
		}
		if _, isSQLiteError := errors.AsType[*Error](err); err != nil && !isSQLiteError && IsRefusal(err) {
			s.counters = previousCounters // A client repeats the statement, which may read last_insert_rowid().
		}
		if s.updateState(effect, err); err != nil {
			s.failure.recordError(err, effect, wasOpen, s.transaction.isOpen)
			if effect == EffectCommit && (wasOpen || wasAborted) && !s.transaction.isOpen && !s.isAborted() {
				s.expectsRollback = true
			}
		}
	}()
	return s.settleStatement(requestContext, effect, s.runWatched(ctx, action))
}

// runWatched runs action. Each connection that it uses is under the watchdog from watchConnection onward.
func (s *Session) runWatched(ctx context.Context, action func(context.Context) error) error {
	defer func() {
		if s.connection != nil {
			s.connection.files.watchdog.finishWatch()
		}
	}()
	for {
		if err := action(ctx); !errors.Is(err, errOutdatedConnection) {
			return err
		}
		s.releaseConnection()
		s.releasePermit()
	}
}

// watchConnection subjects c to the timeout of the running statement, and charges its heap.
func (s *Session) watchConnection(c *connection) { c.files.watchdog.startWatch(s.statement.Load()) }

// updateState brings the session in line with its connection after a statement with effect that ended with err.
func (s *Session) updateState(effect Effect, err error) {
	defer s.releasePermit()
	inTransaction, isWriting := s.transaction.isPending, false
	if c := s.connection; c != nil {
		s.recordCommit(&c.files.main)
		// A client may repeat the request of a refused COMMIT, whose writes must not run without the rest of their transaction.
		wasRefused := s.transaction.hasRefusedWrite || errors.Is(err, resource.ErrExhausted)
		isIncomplete := c.isBroken || wasRefused && effect == EffectCommit
		if c.isBroken && c.holdsState() || s.transaction.isOpen && isIncomplete {
			s.closeLocked(fmt.Errorf("the session was closed and its transaction rolled back: %w", err))
			return
		}
		if c.isBroken || c.isReleasable() {
			s.releaseConnection()
		} else if refusal := c.files.watchdog.chargeHeap(); refusal != nil {
			// The statement's own result stands, because it may have committed.
			s.closeLocked(fmt.Errorf("the session was closed and its transaction rolled back: %w", refusal))
			return
		} else {
			inTransaction, isWriting = inTransaction || !c.sqlite.GetAutocommit(), c.files.main.transaction != nil
		}
	}
	if !isWriting {
		s.releaseWriterSlot()
	}
	if inTransaction {
		s.extendTransaction()
	} else {
		s.endTransaction()
	}
}

func (s *Session) recordCommit(main *mainFile) {
	s.unconfirmed.addTxid(main.txid)
	if main.committedTxid != 0 {
		s.unconfirmed.committedTxid, main.committedTxid = main.committedTxid, 0
		s.hasCommitted = true
	}
}
