package timeslice

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A saturated node is bound by cache misses, so it runs a tenant's transactions back to back. That needs no
// workers: a goroutine that releases a lock makes the next waiter run next on its own core. It only needs
// the transactions to be waiting. See journal/transaction-batching.md.

const (
	// A node is saturated while its cores get a write each per saturatedWriteInterval.
	saturatedWriteInterval = 500 * time.Microsecond
	// writesPerSample writes separate two readings of the clock.
	writesPerSample = 256
	maxYieldCount   = 8
)

// writeMeter measures how often the Tasks of a node ask for a write lock.
type writeMeter struct {
	count       atomic.Int64
	sampleTime  atomic.Pointer[time.Time]
	isSaturated atomic.Bool
}

// RecordLockRequest precedes a Task's request for the write lock of its database.
func (g *Group) RecordLockRequest() {
	if g == nil {
		return
	}
	if meter := &g.scheduler.writes; meter.count.Add(1)%writesPerSample == 0 {
		now, limit := time.Now(), writesPerSample*saturatedWriteInterval/time.Duration(g.scheduler.coreCount)
		previous := meter.sampleTime.Swap(&now)
		meter.isSaturated.Store(previous != nil && now.Sub(*previous) < limit)
	}
}

// GatherLockWaiters follows a request that found the lock free. On a saturated
// node it first lets the other runnable requests reach their own locks.
func (g *Group) GatherLockWaiters() {
	if g == nil || !g.scheduler.writes.isSaturated.Load() {
		return
	}
	requests := &g.scheduler.writes.count
	for range maxYieldCount {
		previousCount := requests.Load()
		if runtime.Gosched(); requests.Load() == previousCount {
			return
		}
	}
}
