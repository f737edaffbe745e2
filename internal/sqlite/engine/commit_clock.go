package engine

import (
	"context"
	"time"
)

// clockErrorLifetime keeps each statement of a batch from waiting for its own timeout.
const clockErrorLifetime = time.Second

// clockCheck is the result of Options.CheckClock in the current request. It is zero before the call.
type clockCheck struct {
	endedAt time.Time
	err     error
}

// checkClock calls Options.CheckClock before a statement that may take the write lock, or commit under it.
// The query timeout excludes that call, which must have a timeout of its own.
func (s *Session) checkClock(ctx context.Context, effect Effect, mode beginMode) error {
	mayLeadToCommit := effect == EffectWrite || mode == beginWrite
	if s.holdsWriterSlot {
		mayLeadToCommit = effect == EffectCommit || effect == EffectRelease
	}
	if !mayLeadToCommit || s.database.options.CheckClock == nil || s.isReadOnly {
		return nil
	}
	check := &s.unconfirmed.clockCheck
	if check.endedAt.IsZero() || check.err != nil && time.Since(check.endedAt) > clockErrorLifetime {
		s.releaseCPU()
		resumeTimeout := s.statement.Load().suspendTimeout()
		check.err = s.database.options.CheckClock(ctx)
		resumeTimeout()
		check.endedAt = time.Now()
	}
	if check.err != nil && s.holdsWriterSlot {
		s.transaction.hasRefusedWrite = true // A repetition of the request must not add its writes again.
	}
	return check.err
}
