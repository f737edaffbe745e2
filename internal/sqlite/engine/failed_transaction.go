package engine

import (
	"cmp"
	"context"
	"fmt"
)

// A client can send the statements of a transaction without reading their results, or ignore an error. The remaining
// writes of a failed transaction would then commit without the earlier ones, so the session refuses them.

// CodeTransactionAborted is the code of a statement in an aborted transaction. It invites no repetition of that statement.
const CodeTransactionAborted = "TRANSACTION_ABORTED"

// failureKind says how a transaction failed, and so which statements are refused.
type failureKind uint8

const (
	failureNone failureKind = iota
	// failureNotStarted means that BEGIN failed. Writes are refused until the client can know the error, which is after Confirm.
	failureNotStarted
	// failureAborted means that the transaction was rolled back, but its client has not ended it.
	// Every statement fails until a ROLLBACK, which succeeds, or a COMMIT, which fails.
	failureAborted
)

// transactionFailure is the failure of the transaction in which the client expects its next statement to run.
type transactionFailure struct {
	kind  failureKind
	cause error
	// isUnreported is set until a statement has failed with cause: see BeginAbortedTransaction.
	isUnreported bool
}

// recordCompiled follows the compilation of a statement with effect. A malformed COMMIT ends no transaction.
func (f *transactionFailure) recordCompiled(effect Effect) {
	if effect.IsEnd() || effect == EffectBegin {
		*f = transactionFailure{}
	}
}

// recordError follows a statement with effect that failed with err.
// wasOpen and isOpen say whether a transaction was open before and after it.
func (f *transactionFailure) recordError(err error, effect Effect, wasOpen, isOpen bool) {
	switch {
	case effect.IsEnd():
	case wasOpen && !isOpen:
		*f = transactionFailure{kind: failureAborted, cause: err}
	case f.kind == failureNone && !wasOpen && (effect == EffectBegin || effect == EffectSavepoint):
		*f = transactionFailure{kind: failureNotStarted, cause: err}
	}
}

// markReported notes that the client can now read the errors so far.
func (f *transactionFailure) markReported() {
	if f.kind == failureNotStarted {
		*f = transactionFailure{}
	}
}

func (f *transactionFailure) checkWritable() error {
	if f.kind == failureNone {
		return nil
	}
	return fmt.Errorf("the statement was not run, because its transaction did not begin: %w", f.cause)
}

// NewAbortError returns the error of a statement in a transaction that cause has aborted.
func NewAbortError(cause error) error {
	return newError(CodeTransactionAborted,
		"the statement was not run, because its transaction was aborted; send ROLLBACK and repeat the transaction (cause: %v)", cause)
}

// NewAbortedCommitError is NewAbortError for the COMMIT, which ends the transaction.
func NewAbortedCommitError(cause error) error {
	return newError(CodeTransactionAborted, "the transaction was rolled back instead of committed; repeat the transaction (cause: %v)", cause)
}

// takeExpectsRollback returns and clears s.expectsRollback, which applies to one statement.
func (s *Session) takeExpectsRollback() bool {
	wasSet := s.expectsRollback
	s.expectsRollback = false
	return wasSet
}

// parseTransactionEnd reports whether the statement is a well-formed COMMIT or ROLLBACK, and then sets e.tail.
func (e *execution) parseTransactionEnd() bool {
	tail, isEnd := cutTransactionEnd(e.statement.SQL)
	return isEnd && e.setTail(tail) == nil && len(e.statement.Arguments)+len(e.statement.NamedArguments) == 0
}

// executeInAbortedTransaction replaces the execution of a statement while the session has failureAborted.
func (e *execution) executeInAbortedTransaction() error {
	s := e.session
	if !e.parseTransactionEnd() {
		if s.failure.isUnreported {
			s.failure.isUnreported = false
			return s.failure.cause
		}
		return NewAbortError(s.failure.cause)
	}
	ended := s.failure
	if s.failure = (transactionFailure{}); e.effect == EffectCommit && ended.isUnreported {
		return ended.cause
	} else if e.effect == EffectCommit {
		return NewAbortedCommitError(ended.cause)
	}
	return e.finishWithoutSQLite()
}

// AbortTransaction rolls back the open transaction, if there is one, because a request in it failed with cause.
func (s *Session) AbortTransaction(ctx context.Context, cause error) {
	if s.IsAutocommit() || s.GetAbortError() != nil {
		return
	}
	s.RollBackTransaction(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = transactionFailure{kind: failureAborted, cause: cause}
}

// BeginAbortedTransaction gives the session a transaction that its client takes for open, but that refusal has prevented or ended. Its
// first statement fails with refusal. It returns false, and does nothing, if the session is closed or in a transaction.
func (s *Session) BeginAbortedTransaction(refusal error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closedError != nil || s.transaction.isOpen || s.isAborted() {
		return false
	}
	s.failure = transactionFailure{kind: failureAborted, cause: refusal, isUnreported: true}
	return true
}

// RollBackTransaction leaves the session in autocommit mode, or else closes it.
func (s *Session) RollBackTransaction(ctx context.Context) {
	if s.IsAutocommit() {
		return
	}
	if _, err := s.Execute(context.WithoutCancel(ctx), &Statement{SQL: "ROLLBACK"}, nil); err != nil && !s.IsAutocommit() {
		s.Close()
	}
}

// RecordRefusal notes that a statement failed with err before it reached the session. That aborts an open
// transaction. Otherwise the statement may have been a BEGIN, so writes are refused as after a failed one.
func (s *Session) RecordRefusal(ctx context.Context, err error) {
	s.AbortTransaction(ctx, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = transactionFailure{kind: cmp.Or(s.failure.kind, failureNotStarted), cause: cmp.Or(s.failure.cause, err)}
}

// GetAbortError returns the error of a statement in the session's aborted transaction, or nil if it has none.
func (s *Session) GetAbortError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAborted() {
		return nil
	}
	return NewAbortError(s.failure.cause)
}

func (s *Session) isAborted() bool { return s.closedError == nil && s.failure.kind == failureAborted }

// HasUnstartedTransaction reports whether the session refuses writes only until its next Confirm.
// A transport whose client can send more before it has read the results must refuse those itself.
func (s *Session) HasUnstartedTransaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure.kind == failureNotStarted
}
