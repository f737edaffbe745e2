package nodelog

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// maxUnloggedLag is the growth of the clock's possible lag that needs no KindTimeError entry.
const maxUnloggedLag = clock.Resolution / 4

// assignCommitTimeLocked sets the time of a Final record, and its possible error, which a recovery must learn.
func (t *TenantLog) assignCommitTimeLocked(entry *Entry) {
	observer := t.log.TimeObserver
	if observer != nil {
		entry.TimeError = observer.BoundError() // It is read first, because a correction of the clock in between would clear it.
	}
	now := t.log.clock.Now()
	logTime := max(now, t.log.closedTime+1, t.minTime+1)
	if !entry.IsCaptured {
		entry.Record.Time = logTime
	}
	if observer != nil {
		observer.ObserveCommit(t.id, logTime, now)
	}
}

// waitForTimeError makes the clock's possible lag durable. The replica that
// has just confirmed a commit may have been the first to show a pause before it.
func (l *Log) waitForTimeError(ctx context.Context) (err error) {
	if l.TimeObserver == nil {
		return nil
	}
	lag := l.TimeObserver.BoundError().Behind
	if lag == 0 {
		return nil
	}
	l.mutex.Lock()
	if lag > l.loggedLag+maxUnloggedLag {
		entry := Entry{Kind: KindTimeError, TimeError: clock.ErrorBound{Behind: lag}}
		entry.Record.Time = l.clock.Now()
		_, _, err = l.appendLocked(&entry)
	}
	end := l.loggedLagEnd
	l.mutex.Unlock()
	if err != nil && !errors.Is(err, logfile.ErrAllocation) { // A node with a full disk must go on serving reads.
		return err
	}
	return l.WaitDurable(ctx, end)
}
