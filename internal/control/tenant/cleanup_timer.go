package tenant

import (
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/control/lifecycle"
)

const (
	minCleanupDelay = 250 * time.Millisecond
	maxCleanupDelay = 30 * time.Second
	// standbyPeriod is how long the files of an unfinished move or claim wait for its next step.
	standbyPeriod = 5 * time.Minute
)

// cleanupTimer starts the next cleanup of a tenant that is not served. Its executor's mutex guards it.
type cleanupTimer struct {
	start    func()
	timer    *time.Timer
	deadline time.Time
	delays   backoff.ExponentialBackOff
}

func newCleanupTimer(start func()) cleanupTimer {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = minCleanupDelay, maxCleanupDelay
	return cleanupTimer{start: start, delays: *delays}
}

// schedule reports whether action sets the timer.
func (c *cleanupTimer) schedule(action lifecycle.Action) bool {
	switch remaining := time.Until(c.deadline); action.Kind {
	case lifecycle.RetrySoon:
		// Requests that each end a task must not postpone the cleanup for ever.
		if remaining <= 0 || remaining > 2*maxCleanupDelay {
			c.setDelay(c.delays.NextBackOff())
		}
	case lifecycle.RetryAfterStandby:
		c.setDelay(standbyPeriod)
	default:
		return false
	}
	return true
}

func (c *cleanupTimer) setDelay(delay time.Duration) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer, c.deadline = time.AfterFunc(delay, c.start), time.Now().Add(delay)
}

func (c *cleanupTimer) isPending() bool { return c.timer != nil }

func (c *cleanupTimer) stop() {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer, c.deadline = nil, time.Time{}
	c.delays.Reset()
}
