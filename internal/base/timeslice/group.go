package timeslice

import (
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/resource"
)

const (
	// maxLongTasks is the length of classLong at which new Tasks wait. A statement
	// that has started keeps its memory, and more of them would not finish sooner.
	maxLongTasks = 32
)

// queueClass selects one of a Group's FIFO queues. They take turns, so a tenant's
// long statements delay neither its short ones nor the one that has its write lock.
type queueClass int

const (
	classNew queueClass = iota
	classLockHolder
	// classFavored has at most one long Task for each slot, which stays in it until it ends. With round robin
	// alone, an overloaded tenant's statements would all advance together, and all reach their timeout.
	classFavored
	classLong
	classCount
)

// Group is the Tasks of one owner: a tenant, and the forks that share its resources.
type Group struct {
	scheduler *Scheduler
	owner     resource.Owner
	// These are atomic so that a short Task never takes the scheduler's mutex.
	unslottedCount, waitingCount atomic.Int32

	// The scheduler's mutex guards the rest.
	openCount    int
	usedTime     time.Duration
	queues       [classCount][]*Task
	lastClass    queueClass
	favoredCount int
}

// Close undoes one call of OpenGroup.
func (g *Group) Close() {
	if g == nil {
		return
	}
	g.scheduler.mutex.Lock()
	defer g.scheduler.mutex.Unlock()
	if g.openCount--; g.openCount == 0 {
		delete(g.scheduler.groups, g.owner)
	}
}

// AcquireSlot waits for a slot for one step of a long job, which should not exceed a time slice.
func (g *Group) AcquireSlot(ctx context.Context) (release func(), err error) {
	if g == nil {
		return func() {}, nil
	}
	task := new(Task)
	task.Start(ctx, g)
	if task.waitForSlot(); task.state != stateSlotted {
		return nil, ctx.Err()
	}
	return task.Finish, nil
}

// assignClass chooses the queue in which t waits next.
func (g *Group) assignClass(t *Task) {
	switch {
	case t.class == classFavored:
	case t.isLockHolder:
		t.class = classLockHolder
	case !t.isLong():
		t.class = classNew
	case g.favoredCount < g.scheduler.slotCount:
		t.class = classFavored
		g.favoredCount++
	default:
		t.class = classLong
	}
}

// resetClass records that t no longer competes for a slot.
func (g *Group) resetClass(t *Task) {
	if t.class == classFavored {
		g.favoredCount--
	}
	t.class = classNew
}

// selectTask returns a Task of the next queue that has one to run. It requires a waiting Task.
func (g *Group) selectTask() *Task {
	for {
		g.lastClass = (g.lastClass + 1) % classCount
		queue, isNew := g.queues[g.lastClass], g.lastClass == classNew
		switch {
		case len(queue) == 0, isNew && len(g.queues[classLong]) >= maxLongTasks:
		case isNew:
			return selectNewTask(queue)
		default:
			return queue[0]
		}
	}
}

// selectNewTask returns the oldest Task that has a quarter of its time left. In a queue that
// never drains, the oldest of all would start just before its deadline, and none would finish.
func selectNewTask(queue []*Task) *Task {
	now := time.Now()
	for _, t := range queue {
		if deadline, ok := t.ctx.Deadline(); !ok || deadline.Sub(now) >= deadline.Sub(t.enqueueTime)/4 {
			return t
		}
	}
	return queue[0]
}

// mayRunUnslotted reports whether a short Task may start without a slot.
func (g *Group) mayRunUnslotted() bool {
	return g.waitingCount.Load() == 0 && g.unslottedCount.Load() < g.scheduler.maxUnslotted
}
