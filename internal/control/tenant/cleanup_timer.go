package tenant

import (
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/control/lifecycle"
)

const (
	minCleanupDelay = 250 * time.Millisecond
	maxCleanupDelay = 30 * time.Second
	// An offer follows a restore and uploads a segment, so one that keeps failing is repeated less often.
	minOfferDelay = time.Second
	maxOfferDelay = 30 * time.Minute
	// standbyPeriod is how long the files of an unfinished move or claim wait for its next step.
	standbyPeriod = 5 * time.Minute
	// offersPerVerifyInterval spaces the offers of a copy that its owner could not use. Each costs a verification.
	offersPerVerifyInterval = 4
)

// cleanupTimer starts the next cleanup of a tenant that is not served. Its executor's mutex guards it.
type cleanupTimer struct {
	start               func()
	rareDelay           time.Duration
	timer               *time.Timer
	deadline            time.Time
	delays, offerDelays backoff.ExponentialBackOff
}

func newCleanupTimer(rareDelay time.Duration, start func()) cleanupTimer {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = minCleanupDelay, maxCleanupDelay
	offerDelays := backoff.NewExponentialBackOff()
	offerDelays.InitialInterval, offerDelays.MaxInterval, offerDelays.Multiplier = minOfferDelay, maxOfferDelay, 2
	return cleanupTimer{start: start, rareDelay: rareDelay, delays: *delays, offerDelays: *offerDelays}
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
	case lifecycle.RetryOffer:
		if remaining <= 0 || remaining > 2*maxOfferDelay {
			c.setDelay(c.offerDelays.NextBackOff())
		}
	case lifecycle.RetryRarely:
		if remaining <= 0 {
			c.setDelay(c.rareDelay)
		}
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
	c.offerDelays.Reset()
}
