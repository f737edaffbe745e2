package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// transactionLifetimeFactor times Limits.QueryTimeout bounds an active
// transaction, whose view makes the store keep old page images.
const transactionLifetimeFactor = 20

// Session is one client's SQL connection. Its methods are safe for concurrent
// use and run one at a time. No result or error may be shown to the client
// before Confirm has succeeded.
type Session struct {
	database        *Database
	isReadOnly      bool
	clientID        string                           // see SetClientID
	isMathMigration bool                             // see migrateMath
	maintenance     *Maintenance                     // see StartMaintenance
	statement       atomic.Pointer[statementContext] // nil between statements

	mutex           contextutil.Mutex
	closedError     error                 // why the session is closed, or nil
	connection      *connection           // nil between statements, unless the session has state in it
	mappings        *resource.Reservation // of connection
	holdsWriterSlot bool
	isInBatch       bool // see ContinueBatch
	holdsPermit     bool
	running         pollingContext // of the running statement
	queryTimeout    time.Duration  // of the latest statement
	admitted        admission
	neededAdmission admission         // by the current statement
	settings        map[string]string // values by pragma name
	counters        changeCounters
	transaction     transactionState
	failure         transactionFailure
	idleTimer       *time.Timer
	unconfirmed     observations
	confirmedTxid   chain.Txid
	hasCommitted    bool
	hasLostState    bool // it was not portable when it was closed
	// hasLostConnectionState is set if that state would have outlasted the transaction.
	hasLostConnectionState bool
	// expectsRollback is set if the latest statement was a COMMIT that failed and ended its transaction.
	// A client cannot tell that from a COMMIT that left it open, so a ROLLBACK then succeeds without effect.
	expectsRollback bool
}

// transactionState describes an explicit transaction. The zero value is autocommit mode.
type transactionState struct {
	isOpen bool
	// isPending means that SQLite has not seen the deferred BEGIN yet. It takes
	// no lock, so it waits for the statement that shows which connection suits.
	isPending    bool
	isReadOnly   bool
	deadline     time.Time
	idleDeadline time.Time
	tableChanges tableChanges
	// hasRefusedWrite is set if the gate refused a statement after it had admitted deletions, which must not commit
	// alone, or if Options.CheckClock refused the commit.
	hasRefusedWrite bool
	// hasDisabledForeignKeys is set if the transaction has turned enforcement off, which its rollback undoes.
	hasDisabledForeignKeys bool
}

// observations is what a session has read and committed since its last Confirm.
type observations struct {
	hasRead       bool
	highestTxid   chain.Txid
	committedTxid chain.Txid // 0 if none: no commit has txid 0
	clockCheck    clockCheck
}

func (o *observations) addTxid(txid chain.Txid) {
	o.hasRead, o.highestTxid = true, max(o.highestTxid, txid)
}

// Confirm waits until everything that the session has read or committed since
// the previous Confirm is durable and current. If it fails after a commit, the
// error has code failure.OutcomeUnknown. It works on a closed session.
func (s *Session) Confirm(ctx context.Context) error {
	s.mutex.Lock()
	seen := s.unconfirmed
	s.unconfirmed, s.confirmedTxid = observations{}, max(s.confirmedTxid, seen.highestTxid)
	s.failure.markReported()
	s.mutex.Unlock()
	if !seen.hasRead {
		return nil
	}
	gate, hasCommitted := s.database.options.Gate, seen.committedTxid != 0
	var err error
	if !hasCommitted || seen.highestTxid > seen.committedTxid {
		err = gate.Confirm(ctx, seen.highestTxid, false)
	}
	// A gate may require more of a commit than of a later read, such as its publication.
	if hasCommitted && err == nil {
		err = gate.Confirm(ctx, seen.committedTxid, true)
	}
	if err != nil && hasCommitted && failure.CodeOf(err) != failure.OutcomeUnknown {
		// The cause is not wrapped, because a caller repeats a request whose error says that it was not sent.
		return failure.Errorf(failure.OutcomeUnknown, "the transaction may or may not have been committed: %s", err.Error())
	}
	return err
}

// IsAutocommit reports whether the session is outside an explicit transaction, open or aborted.
func (s *Session) IsAutocommit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.transaction.isOpen && !s.isAborted()
}

// HasCommitted reports whether the session has ever committed a change.
func (s *Session) HasCommitted() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasCommitted
}

// HasUnconfirmedCommit reports whether the session has committed a change since its last Confirm.
func (s *Session) HasUnconfirmedCommit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unconfirmed.committedTxid != 0
}

// Err returns nil while the session is open, and afterwards the reason why it was closed.
func (s *Session) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closedError
}

// FindTransactionTimeout returns the error with which the timeout of a transaction has closed the session, or nil.
// It is also nil if the session has lost more than AppendStateAfterRollback gives.
func (s *Session) FindTransactionTimeout() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cause, ok := errors.AsType[*Error](s.closedError); !ok || cause.Code != CodeTransactionTimeout || s.hasLostConnectionState {
		return nil
	}
	return s.closedError
}

// Close rolls back any open transaction and ends the session. It is idempotent.
func (s *Session) Close() { s.closeWithError(errSessionClosed) }

func (s *Session) closeWithError(reason error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLocked(reason)
}

func (s *Session) closeLocked(reason error) {
	if s.closedError != nil {
		return
	}
	s.closedError, s.hasLostState = reason, s.holdsState()
	s.hasLostConnectionState = s.connection != nil && (s.connection.hasSessionState || s.connection.hasTemporaryState)
	s.releaseConnection()
	if s.transaction.hasDisabledForeignKeys {
		s.restoreEnforcement()
	}
	s.endTransaction()
	if parked := s.takeParked(); parked != nil {
		parked.close()
	}
	s.releaseWriterSlot()
	s.database.removeSession(s)
}

func (s *Session) interrupt() {
	if running := s.statement.Load(); running != nil {
		running.endWithError(context.Canceled)
	}
}

func (s *Session) releaseConnection() {
	c := s.connection
	if c == nil {
		return
	}
	s.connection, c.session = nil, nil
	defer s.mappings.Release()
	switch {
	case len(s.settings) == 0:
		s.database.releaseConnection(c, s.holdsWriterSlot)
	case s.closedError == nil && c.isReusable():
		s.database.pool.parkConnection(s, c)
	default:
		c.close()
	}
}

func (s *Session) endTransaction() {
	if s.transaction.isOpen && s.idleTimer != nil {
		s.idleTimer.Stop()
	}
	s.transaction = transactionState{}
}

// extendTransaction starts the timeout for the transaction's next statement.
func (s *Session) extendTransaction() {
	limits, now := s.database.options.Limits, time.Now()
	if s.maintenance != nil {
		s.transaction.isOpen = true
		return
	}
	if !s.transaction.isOpen {
		s.transaction.isOpen = true
		s.transaction.deadline = now.Add(transactionLifetimeFactor*limits.QueryTimeout + limits.TransactionTimeout)
		if s.idleTimer == nil {
			s.idleTimer = time.AfterFunc(limits.TransactionTimeout, s.expireIdleTransaction)
		} else {
			s.idleTimer.Reset(limits.TransactionTimeout)
		}
	}
	s.transaction.idleDeadline = now.Add(limits.TransactionTimeout)
}

// expireIdleTransaction closes the whole session, so that the client's next
// statements fail instead of running in autocommit mode.
func (s *Session) expireIdleTransaction() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.transaction.isOpen {
		return
	}
	if remaining := time.Until(s.transaction.idleDeadline); remaining > 0 {
		s.idleTimer.Reset(remaining)
		return
	}
	s.closeLocked(newError(CodeTransactionTimeout, "the transaction was rolled back after %s without a statement",
		s.database.options.Limits.TransactionTimeout))
}

// checkOpen returns the reason why the session cannot run a statement, or nil.
func (s *Session) checkOpen() error {
	if s.database.isClosed.Load() {
		s.closeLocked(errDatabaseClosed)
	} else if s.transaction.isOpen && s.maintenance == nil && time.Until(s.transaction.deadline) < 0 {
		s.closeLocked(newError(CodeTransactionTimeout, "the transaction was rolled back because it was open for more than %s",
			transactionLifetimeFactor*s.database.options.Limits.QueryTimeout))
	}
	return s.closedError
}
