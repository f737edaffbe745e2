package sourceapi

import (
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxClockError is the greatest change of a Clock that leaves the times which it has converted valid.
const MaxClockError = 100 * time.Millisecond

// Clock estimates the cluster's clock from this machine's monotonic one. It starts at the machine's wall time,
// and changes only as far as a reply proves it wrong. It is safe for concurrent use.
type Clock struct {
	anchor        time.Time
	initialOffset time.Duration

	mutex  sync.Mutex
	offset time.Duration
	// replyTime is that of the last reply, or zero.
	replyTime time.Time
}

// NewClock returns a Clock that is offset ahead of the machine's wall clock.
func NewClock(offset time.Duration) *Clock {
	return &Clock{anchor: time.Now(), initialOffset: offset, offset: offset}
}

// GetStartTime returns the instant at which the Clock was created.
func (c *Clock) GetStartTime() time.Time { return c.anchor }

// Convert returns the cluster's time at instant, a result of time.Now.
func (c *Clock) Convert(instant time.Time) chain.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.convertLocked(instant)
}

func (c *Clock) convertLocked(instant time.Time) chain.Time {
	offset := c.offset
	if instant.Before(c.anchor) {
		// It was derived from the watermark of an earlier process, which no correction may advance.
		offset = min(offset, c.initialOffset)
	}
	return chain.TimeOf(c.anchor).Add(instant.Sub(c.anchor) + offset)
}

// ObserveReply states that the cluster's clock showed clusterTime between sent and received.
func (c *Clock) ObserveReply(sent, received time.Time, clusterTime chain.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offset += time.Duration(clusterTime - min(max(clusterTime, c.convertLocked(sent)), c.convertLocked(received)))
	c.replyTime = received
}

// GetCorrection returns the sum of the changes that replies have made.
func (c *Clock) GetCorrection() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.offset - c.initialOffset
}

// IsConfirmed reports whether a reply has arrived since the machine was last suspended. A suspension stops the monotonic
// clock, and looks like a step of the wall clock.
func (c *Clock) IsConfirmed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return !c.replyTime.IsZero() && (now.Round(0).Sub(c.replyTime)-now.Sub(c.replyTime)).Abs() <= MaxClockError
}

// GetOffset returns the argument of NewClock for a later process on this machine.
func (c *Clock) GetOffset() time.Duration {
	now := time.Now()
	return time.Duration(c.Convert(now) - chain.TimeOf(now))
}
