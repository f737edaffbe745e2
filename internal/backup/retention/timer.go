package retention

import (
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// Timer decides whether a period has passed since a tenant's creation or deletion. Either of two proofs
// suffices: the latest time that the event may have, or the monotonic time since this owner first saw it.
// So a wrong clock never shortens the period, and at most restarts it with a margin for a slew. The zero Timer is ready for use.
type Timer struct {
	observed atomic.Pointer[observedEvent]
}

type observedEvent struct {
	// latestTime is recordedTime until the time record has been read.
	recordedTime, latestTime chain.Time
	observedAt               time.Time
}

// measureMonotonicRemainder adds a margin to period, because a slew also speeds up the monotonic clock.
func (e observedEvent) measureMonotonicRemainder(period time.Duration) time.Duration {
	elapsed := time.Since(e.observedAt)
	return period - (elapsed - elapsed/(clock.SlewDivisor+1))
}

func (t *Timer) observeEvent(recordedTime chain.Time) observedEvent {
	event := t.observed.Load()
	if event == nil || event.recordedTime != recordedTime {
		event = &observedEvent{recordedTime: recordedTime, latestTime: recordedTime, observedAt: time.Now()}
		t.observed.Store(event)
	}
	return *event
}

// Reset forgets the event.
func (t *Timer) Reset() { t.observed.Store(nil) }

// MeasureRemainder returns the time until ConfirmElapsed is worth a call. It does no I/O.
func (t *Timer) MeasureRemainder(findCutoff clock.CutoffFinder, recordedTime chain.Time, period time.Duration) time.Duration {
	event := t.observeEvent(recordedTime)
	return min(event.measureMonotonicRemainder(period), time.Duration(event.latestTime-findCutoff(period)))
}

// ConfirmElapsed reports whether period has certainly passed since the event that has recordedTime.
func (t *Timer) ConfirmElapsed(
	ctx context.Context, readRanges func(context.Context) ([]clock.UncertainRange, error),
	findCutoff clock.CutoffFinder, recordedTime chain.Time, period time.Duration,
) (bool, error) {
	event := t.observeEvent(recordedTime)
	if event.measureMonotonicRemainder(period) <= 0 {
		return true, nil
	}
	// A jump after the read has no range in its result.
	cutoff := findCutoff(period)
	ranges, err := readRanges(ctx)
	switch {
	case failure.IsDamage(err):
		event.latestTime = recordedTime.Add(period) // As for history, a damaged record doubles the period.
	case err != nil:
		return false, err
	default:
		event.latestTime = timerecord.FindLatestTime(ranges, recordedTime)
	}
	t.observed.Store(&event)
	return event.latestTime <= cutoff, nil
}
