package tenant

import (
	"context"
	"slices"
	"sort"
	"sync"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// hydrationShare gives all hydrations together one tenant's share of the cores.
	hydrationShare resource.Owner = "hydration"
	// A hydration counts with its buffers, which hold its absent pages up to maxHydrationBytes.
	minHydrationBytes = 8 << 20
	maxHydrationBytes = 128 << 20
	// smallHydrationBytes of the queue's capacity stay beyond the reach of large hydrations.
	smallHydrationBytes = 96 << 20
)

// hydrationQueue bounds the memory of the running hydrations, and starts the smallest first.
type hydrationQueue struct {
	mutex     sync.Mutex
	freeBytes int64
	// waiting is ascending by absentBytes.
	waiting []*queuedHydration
}

type queuedHydration struct {
	absentBytes int64
	admitted    chan struct{}
}

func (q *queuedHydration) getMemoryBytes() int64 {
	return min(max(q.absentBytes, minHydrationBytes), maxHydrationBytes)
}

func newHydrationQueue(memoryBytes int64) *hydrationQueue {
	largeCount := max(1, (memoryBytes-smallHydrationBytes)/maxHydrationBytes)
	return &hydrationQueue{freeBytes: largeCount*maxHydrationBytes + smallHydrationBytes}
}

func (q *hydrationQueue) acquireMemory(ctx context.Context, absentBytes int64) (release func(), err error) {
	entry := &queuedHydration{absentBytes: absentBytes, admitted: make(chan struct{})}
	q.updateAndAdmit(func() {
		index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].absentBytes > absentBytes })
		q.waiting = slices.Insert(q.waiting, index, entry)
	})
	release = func() {
		q.updateAndAdmit(func() {
			if index := slices.Index(q.waiting, entry); index >= 0 {
				q.waiting = slices.Delete(q.waiting, index, index+1)
			} else {
				q.freeBytes += entry.getMemoryBytes()
			}
		})
	}
	if !contextutil.WaitForEvent(ctx, entry.admitted) {
		release()
		return nil, ctx.Err()
	}
	return release, nil
}

func (q *hydrationQueue) updateAndAdmit(update func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for update(); len(q.waiting) > 0 && q.waiting[0].getMemoryBytes() <= q.freeBytes; q.waiting = q.waiting[1:] {
		q.freeBytes -= q.waiting[0].getMemoryBytes()
		close(q.waiting[0].admitted)
	}
}
