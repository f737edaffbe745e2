package nodelog

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/log/logfile"
)

// rangeFlushTimeout bounds how long a commit in format 1 waits for the store to record its uncertain time.
const rangeFlushTimeout = 5 * time.Second

// maxUnloggedLag is the growth of the clock's possible lag that needs no KindTimeError entry.
const maxUnloggedLag = clock.Resolution / 4

var errUnrecordedTime = errors.New(
	"the commit time is uncertain, and until every node is upgraded the store must record that before the commit")

// assignCommitTimeLocked sets the time of a Final record. A recovery must learn the time's possible
// error, which format 1 cannot log, so there it returns errUnrecordedTime unless the store has it.
func (t *TenantLog) assignCommitTimeLocked(entry *Entry) error {
	observer := t.log.TimeObserver
	var bound clock.ErrorBound
	if observer != nil {
		bound = observer.BoundError() // It is read first, because a correction of the clock in between would clear it.
	}
	now := t.log.clock.Now()
	entry.Record.Time = max(now, t.log.closedTime+1, t.minTime+1)
	if observer == nil {
		return nil
	}
	observer.ObserveCommit(t.id, entry.Record.Time, now)
	if t.log.FormatGate.IsOpen() {
		entry.TimeError = bound
	} else if bound != (clock.ErrorBound{}) && observer.NeedsFlush(t.id) {
		return errUnrecordedTime
	}
	return nil
}

// waitForTimeError makes the clock's possible lag durable. The replica that
// has just confirmed a commit may have been the first to show a pause before it.
func (l *Log) waitForTimeError(ctx context.Context) (err error) {
	if l.TimeObserver == nil || !l.FormatGate.Allows(formatgate.SafeguardFormat) {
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

// appendAfterFlush repeats appendEntry after errUnrecordedTime. The store's answer may change the clock and its ranges.
func (t *TenantLog) appendAfterFlush(entry *Entry) (end uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), rangeFlushTimeout)
	defer cancel()
	for err = errUnrecordedTime; errors.Is(err, errUnrecordedTime) && ctx.Err() == nil; {
		t.log.TimeObserver.FlushRanges(ctx, t.id)
		end, err = t.appendEntry(entry)
	}
	return end, err
}
