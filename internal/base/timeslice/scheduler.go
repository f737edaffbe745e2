// Package timeslice shares a node's cores among tenants. Goroutines have no priorities, so the log, the heartbeats
// and the network poller are prompt only while few others are runnable. A long Task therefore needs one of
// fewer slots than there are cores, and passes it on after each time slice. A short one runs without a slot.
package timeslice

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// sliceDuration is how long a Task keeps its slot while others wait.
	sliceDuration = 2 * time.Millisecond
	// maxSliceCharge keeps a pause of the process from costing a Group a turn of that length for every other Group.
	maxSliceCharge = 2 * sliceDuration
	// idleCredit lets a Group that was idle run a few slices in a row, however many Groups wait.
	idleCredit = 3 * sliceDuration
	// overrunTimeout is how long a Task that does not poll keeps its slot while others wait.
	overrunTimeout = 20 * time.Millisecond
	// lendingDelay is how long after the last short Task or write the long ones may use the spare cores too.
	lendingDelay = time.Second
)

// Scheduler gives each free slot to the waiting Group that has used the least time.
type Scheduler struct {
	slotCount, coreCount int
	// maxUnslotted bounds the Tasks of one Group that run without a slot, because some never poll.
	maxUnslotted int32
	usage        *resource.Reservation
	writes       writeMeter
	// needsSpareCores is set by a short Task or a write, until countSlots notes it in spareCoresNeededAt.
	needsSpareCores atomic.Bool

	mutex              sync.Mutex
	spareCoresNeededAt time.Time
	groups             map[resource.Owner]*Group
	holders            []*Task
	waiting            []*Group
	// virtualTime follows the lowest usedTime of the waiting Groups. Idle time earns at most idleCredit.
	virtualTime  time.Duration
	overrunTimer *time.Timer // not nil while a check is scheduled
}

// NewScheduler returns a Scheduler that leaves a quarter of coreCount, rounded up, to other work, if there is any.
// It records the slots in use in pool, which may be nil.
func NewScheduler(coreCount int, pool *resource.Pool) *Scheduler {
	return &Scheduler{
		slotCount: max(1, coreCount*3/4), maxUnslotted: int32(max(2, coreCount)),
		coreCount: max(1, coreCount), spareCoresNeededAt: time.Now(),
		usage: pool.NewReservation(resource.Node), groups: map[resource.Owner]*Group{},
	}
}

// NewGroup returns a share that has no owner. A nil Scheduler returns nil, which never delays a Task.
func (s *Scheduler) NewGroup() *Group {
	if s == nil {
		return nil
	}
	return &Group{scheduler: s}
}

// OpenGroup is NewGroup, except that all callers with one owner get the same share until they Close it.
func (s *Scheduler) OpenGroup(owner resource.Owner) *Group {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groups[owner] == nil {
		s.groups[owner] = &Group{scheduler: s, owner: owner}
	}
	s.groups[owner].openCount++
	return s.groups[owner]
}

// acquireSlot releases what t has, and waits in its Group's queue. It returns false if t's context ends first.
func (s *Scheduler) acquireSlot(t *Task) bool {
	s.mutex.Lock()
	s.releaseLocked(t)
	t.group.assignClass(t)
	s.enqueue(t)
	s.dispatch()
	s.mutex.Unlock()
	select {
	case <-t.granted:
		return true
	case <-t.ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-t.granted:
		return true
	default:
		s.dequeue(t)
		t.group.resetClass(t)
		return false
	}
}

func (s *Scheduler) release(t *Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLocked(t)
	t.group.resetClass(t)
	s.dispatch()
}

func (s *Scheduler) releaseLocked(t *Task) {
	switch t.state {
	case stateReleased:
	case stateUnslotted:
		t.group.unslottedCount.Add(-1)
	case stateSlotted:
		t.group.usedTime += min(time.Since(t.grantTime), maxSliceCharge)
		if index := slices.Index(s.holders, t); index >= 0 {
			s.holders = slices.Delete(s.holders, index, index+1)
		} else {
			t.group.unslottedCount.Add(-1) // revokeOverrunSlots counted it
		}
	}
	t.state = stateReleased
}

func (s *Scheduler) enqueue(t *Task) {
	g := t.group
	if g.waitingCount.Add(1) == 1 {
		g.usedTime = max(g.usedTime, s.virtualTime-idleCredit)
		s.waiting = append(s.waiting, g)
	}
	t.enqueueTime = time.Now()
	g.queues[t.class] = append(g.queues[t.class], t)
}

func (s *Scheduler) dequeue(t *Task) {
	g := t.group
	g.queues[t.class] = removeElement(g.queues[t.class], t)
	if g.waitingCount.Add(-1) == 0 {
		s.waiting = removeElement(s.waiting, g)
	}
}

func removeElement[T comparable](elements []T, element T) []T {
	index := slices.Index(elements, element)
	return slices.Delete(elements, index, index+1)
}

// dispatch fills the free slots. It requires s.mutex.
func (s *Scheduler) dispatch() {
	for slotCount := s.countSlots(); len(s.holders) < slotCount; {
		g := s.selectGroup()
		if g == nil {
			break
		}
		t := g.selectTask()
		s.dequeue(t)
		s.virtualTime = max(s.virtualTime, g.usedTime)
		t.grantTime = time.Now()
		s.holders = append(s.holders, t)
		t.granted <- struct{}{}
	}
	s.usage.ForceResize(int64(len(s.holders)))
	if len(s.waiting) > 0 && s.overrunTimer == nil {
		s.overrunTimer = time.AfterFunc(overrunTimeout, s.revokeOverrunSlots)
	}
}

// countSlots requires s.mutex.
func (s *Scheduler) countSlots() int {
	if s.needsSpareCores.Swap(false) {
		s.spareCoresNeededAt = time.Now()
	}
	if time.Since(s.spareCoresNeededAt) < lendingDelay {
		return s.slotCount
	}
	return s.coreCount
}

// reclaimSpareCores takes effect within a time slice.
func (s *Scheduler) reclaimSpareCores() {
	if !s.needsSpareCores.Load() { // A store would move the cache line between the cores for each statement.
		s.needsSpareCores.Store(true)
	}
}

func (s *Scheduler) selectGroup() (selected *Group) {
	for _, g := range s.waiting {
		if g.unslottedCount.Load() < s.maxUnslotted && (selected == nil || g.usedTime < selected.usedTime) {
			selected = g
		}
	}
	return selected
}

// revokeOverrunSlots frees the slots of Tasks that are in one long instruction or a slow read.
// Nothing can suspend them, so they count against their own Group's maxUnslotted instead.
func (s *Scheduler) revokeOverrunSlots() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holders = slices.DeleteFunc(s.holders, func(t *Task) bool {
		isOverrun := time.Since(t.grantTime) >= overrunTimeout
		if isOverrun {
			t.group.unslottedCount.Add(1)
		}
		return isOverrun
	})
	s.overrunTimer = nil
	s.dispatch()
}
