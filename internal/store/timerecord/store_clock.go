package timerecord

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// outageRetryDelay separates the attempts of a request that the store has failed.
const outageRetryDelay = 250 * time.Millisecond

// probeDelays are the start times of the requests of one ReadStoreClock. The later ones replace an unanswered request.
var probeDelays = []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond}

// ReadStoreClock waits until the store has answered a request that was sent at or after startTime, or ctx ends.
// The answer's Date header tells the Clock whether the machine was paused. key need not exist.
func (r *Recorder) ReadStoreClock(ctx context.Context, key string, startTime time.Time) {
	if answeredAt, _ := r.WatchAnswers(); answeredAt.After(startTime) {
		return
	}
	probed := contextutil.NewSignal()
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	for _, delay := range probeDelays {
		go func() {
			defer probed.Notify()
			for ; contextutil.Sleep(waiting, delay); delay = outageRetryDelay {
				// Another answer may end the wait first. Cancelling the request then would close its connection.
				if _, err := r.store.Get(ctx, key); !isOutage(err) {
					return
				}
			}
		}()
	}
	for answeredAt, nextAnswer := r.WatchAnswers(); answeredAt.Before(startTime); answeredAt, nextAnswer = r.WatchAnswers() {
		select {
		case <-nextAnswer:
		case <-probed:
			return
		}
	}
}

// NewDeadline returns an objectstore.PutOptions.Deadline that the store meets only if
// the node's time at m was not behind. It does not follow a later correction of that time.
func (m Moment) NewDeadline() func() time.Time {
	return func() time.Time { return m.time.Add(time.Since(m.monotonic) + clock.MaxUnnoticedPause).AsTime() }
}

func isOutage(err error) bool {
	return failure.CodeOf(err) == failure.Unavailable && !errors.Is(err, objectstore.ErrUnreadable)
}
