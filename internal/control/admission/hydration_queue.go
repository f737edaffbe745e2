package admission

import (
	"context"
	"slices"
	"sort"
	"sync"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	// A hydration counts with its buffers, which hold its absent pages up to maxHydrationBytes.
	minHydrationBytes = 8 << 20
	maxHydrationBytes = 128 << 20
	// smallHydrationBytes of the queue's capacity stay beyond the reach of large hydrations.
	smallHydrationBytes = 96 << 20
)

// HydrationQueue bounds the memory of the running hydrations, and starts the smallest first.
// Owners go before standbys, which serve no request, and preempt them.
type HydrationQueue struct {
	mutex     sync.Mutex
	freeBytes int64
	// waiting is ascending by absentBytes.
	waiting []*queuedHydration
	running []*queuedHydration
}

type queuedHydration struct {
	absentBytes int64
	// isStandby changes its result when the standby is promoted.
	isStandby func() bool
	admitted  chan struct{}
	cancel    context.CancelFunc
}

func (q *queuedHydration) getMemoryBytes() int64 {
	return min(max(q.absentBytes, minHydrationBytes), maxHydrationBytes)
}

// NewHydrationQueue returns a queue whose running hydrations use about memoryBytes.
func NewHydrationQueue(memoryBytes int64) *HydrationQueue {
	largeCount := max(1, (memoryBytes-smallHydrationBytes)/maxHydrationBytes)
	return &HydrationQueue{freeBytes: largeCount*maxHydrationBytes + smallHydrationBytes}
}

// RunHydration calls hydrate once it has memory. It cancels a standby's call when an owner needs that memory.
func (q *HydrationQueue) RunHydration(
	ctx context.Context, absentBytes int64, isStandby func() bool, hydrate func(context.Context) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	entry := &queuedHydration{absentBytes, isStandby, make(chan struct{}), cancel}
	q.updateAndAdmit(func() {
		index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].absentBytes > absentBytes })
		q.waiting = slices.Insert(q.waiting, index, entry)
	})
	defer q.updateAndAdmit(func() {
		if slices.Contains(q.running, entry) {
			q.freeBytes += entry.getMemoryBytes()
		}
		isEntry := func(other *queuedHydration) bool { return other == entry }
		q.waiting, q.running = slices.DeleteFunc(q.waiting, isEntry), slices.DeleteFunc(q.running, isEntry)
	})
	if !contextutil.WaitForEvent(ctx, entry.admitted) {
		return ctx.Err()
	}
	return hydrate(ctx)
}

func (q *HydrationQueue) updateAndAdmit(update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for update(); len(q.waiting) > 0; {
		ownerIndex := slices.IndexFunc(q.waiting, func(entry *queuedHydration) bool { return !entry.isStandby() })
		index := max(ownerIndex, 0)
		next := q.waiting[index]
		if missingBytes := next.getMemoryBytes() - q.freeBytes; missingBytes > 0 {
			if ownerIndex >= 0 {
				q.preemptStandbys(missingBytes)
			}
			return
		}
		q.freeBytes -= next.getMemoryBytes()
		q.waiting, q.running = slices.Delete(q.waiting, index, index+1), append(q.running, next)
		close(next.admitted)
	}
}

// preemptStandbys frees up to missingBytes. A standby keeps the pages that it has, and its next attempt continues.
func (q *HydrationQueue) preemptStandbys(missingBytes int64) {
	for _, entry := range q.running {
		if missingBytes > 0 && entry.isStandby() {
			entry.cancel()
			missingBytes -= entry.getMemoryBytes()
		}
	}
}
