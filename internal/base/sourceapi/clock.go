package sourceapi

import (
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Clock estimates the cluster's clock from this machine's monotonic one. It starts at the machine's wall time,
// and changes only as far as a reply proves it wrong. It is safe for concurrent use.
type Clock struct {
	anchor time.Time

	mutex  sync.Mutex
	offset time.Duration
}

// NewClock returns a Clock that is offset ahead of the machine's wall clock.
func NewClock(offset time.Duration) *Clock { return &Clock{anchor: time.Now(), offset: offset} }

// Convert returns the cluster's time at instant, a result of time.Now.
func (c *Clock) Convert(instant time.Time) chain.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.convertLocked(instant)
}

func (c *Clock) convertLocked(instant time.Time) chain.Time {
	return chain.TimeOf(c.anchor).Add(instant.Sub(c.anchor) + c.offset)
}

// ObserveReply states that the cluster's clock showed clusterTime between sent and received.
func (c *Clock) ObserveReply(sent, received time.Time, clusterTime chain.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offset += time.Duration(clusterTime - min(max(clusterTime, c.convertLocked(sent)), c.convertLocked(received)))
}

// GetOffset returns the argument of NewClock for a later process on this machine.
func (c *Clock) GetOffset() time.Duration {
	now := time.Now()
	return time.Duration(c.Convert(now) - chain.TimeOf(now))
}
