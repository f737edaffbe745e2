package cluster

import (
	"fmt"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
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

func (m *Machine) recordBoot() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bootCount, m.bootTime = m.bootCount+1, m.cluster.options.Clock.Now()
}

func (m *Machine) readBoot() clock.Boot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return clock.Boot{ID: fmt.Sprintf("%s.%d", m.ID, m.bootCount), Uptime: m.cluster.options.Clock.Now().Sub(m.bootTime)}
}
