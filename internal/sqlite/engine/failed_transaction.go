package engine

import "fmt"

// A client can send the statements of a transaction without reading their results. If the transaction then fails,
// its remaining writes would commit without the earlier ones, so the session refuses them.

// failureKind says how a transaction failed, and so how long writes are refused.
type failureKind uint8

const (
	failureNone failureKind = iota
	// failureNotStarted means that BEGIN failed or the write lock was refused. Nothing was undone,
	// so the client may repeat the statement once it can know the error, which is after Confirm.
	failureNotStarted
	// failureRolledBack means that an error rolled the transaction back. It lasts until the client
	// ends that transaction or begins another.
	failureRolledBack
)

// transactionFailure is the failure of the transaction in which the client expects its next statement to run.
type transactionFailure struct {
	kind  failureKind
	cause error
}

// beginStatement precedes a statement with effect. isOpen says whether a transaction is open.
func (f *transactionFailure) beginStatement(effect Effect, isOpen bool) {
	if effect == EffectBegin && !isOpen {
		*f = transactionFailure{}
	}
}

// recordCompiled follows the compilation of a statement with effect. A malformed COMMIT ends no transaction.
func (f *transactionFailure) recordCompiled(effect Effect) {
	if effect.endsTransaction() {
		*f = transactionFailure{}
	}
}

// recordError follows a statement with effect that failed with err.
// wasOpen and isOpen say whether a transaction was open before and after it.
func (f *transactionFailure) recordError(err error, effect Effect, wasOpen, isOpen bool) {
	switch {
	case f.kind == failureRolledBack || effect.endsTransaction():
	case wasOpen && !isOpen:
		*f = transactionFailure{failureRolledBack, err}
	case f.kind == failureNotStarted:
	case wasOpen && IsRefusal(err), !wasOpen && (effect == EffectBegin || effect == EffectSavepoint):
		*f = transactionFailure{failureNotStarted, err}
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
	return fmt.Errorf("the statement was not run, because its transaction failed; end it with ROLLBACK: %w", f.cause)
}

// checkSavepoint refuses a SAVEPOINT after a rollback by error. It would begin another transaction,
// whose COMMIT the client would take for that of the failed one.
func (f *transactionFailure) checkSavepoint(effect Effect) error {
	if effect != EffectSavepoint || f.kind != failureRolledBack {
		return nil
	}
	return f.checkWritable()
}

// HasUnstartedTransaction reports whether the session refuses writes only until its next Confirm.
// A transport whose client can send more before it has read the results must refuse those itself.
func (s *Session) HasUnstartedTransaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure.kind == failureNotStarted
}
