package engine

import (
	"errors"
	"maps"

	"github.com/ncruces/go-sqlite3"
)

// RecordRefusal notes that a statement failed with err before it reached the session. It may have been a BEGIN,
// so writes are refused as after a failed one.
func (s *Session) RecordRefusal(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure.kind == failureNone {
		s.failure = transactionFailure{kind: failureNotStarted, cause: err}
	}
}

// HasFailedTransaction reports whether the session refuses writes until its client ends a transaction that was rolled back.
func (s *Session) HasFailedTransaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closedError == nil && s.failure.kind == failureRolledBack
}

// countBoundary follows a statement with effect that ended with err. wasOpen says whether a transaction was open before it.
func (s *Session) countBoundary(effect Effect, wasOpen bool, err error) {
	statementError, isStatementError := errors.AsType[*Error](err)
	hasRun := err == nil || isStatementError && statementError.Code == resultCodeNames[sqlite3.CONSTRAINT]
	if wasOpen != s.transaction.isOpen || effect.IsFinish() && hasRun {
		s.boundaryCount++
	}
}

// GetBoundaryCount returns how many statements have begun a transaction, or ended a transaction or savepoint.
// It includes a commit that a deferred constraint refused, after which the client may correct its rows.
func (s *Session) GetBoundaryCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.boundaryCount
}

// AppendStateAfterRollback is AppendState for the counters and settings alone, which outlast a transaction.
func (s *Session) AppendStateAfterRollback(buffer []byte) []byte {
	s.mutex.Lock()
	portable := &Session{confirmedTxid: s.confirmedTxid, counters: s.counters, settings: maps.Clone(s.settings)}
	s.mutex.Unlock()
	buffer, _ = portable.AppendState(buffer)
	return buffer
}
