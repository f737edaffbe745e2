package cluster

import (
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// TrueClock is the time of an observer who is never suspended. The bubble's time is every machine's
// monotonic clock, which stands still in a suspension. The zero TrueClock equals it.
type TrueClock struct{ suspendedDuration atomic.Int64 }

// Now returns the true time.
func (c *TrueClock) Now() time.Time { return time.Now().Add(time.Duration(c.suspendedDuration.Load())) }

// SuspendMachines lets duration pass while no machine runs. Their wall clocks are right afterwards.
func (c *TrueClock) SuspendMachines(duration time.Duration) { c.suspendedDuration.Add(int64(duration)) }

// SetStoreClockOffset makes the store's clock differ from true time by offset.
func (c *Cluster) SetStoreClockOffset(offset time.Duration) { c.storeClockOffset.Store(int64(offset)) }

// ReadStoreClock returns the time of the store.
func (c *Cluster) ReadStoreClock() time.Time {
	return c.options.Clock.Now().Add(time.Duration(c.storeClockOffset.Load()))
}

// SetClockOffset makes the wall clock of m differ from true time by offset.
func (m *Machine) SetClockOffset(offset time.Duration) { m.clockOffset.Store(int64(offset)) }

func (m *Machine) readClock() chain.Time {
	return chain.TimeOf(m.cluster.options.Clock.Now().Add(time.Duration(m.clockOffset.Load())))
}
