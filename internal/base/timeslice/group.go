package timeslice

import (
	"sync/atomic"
	"time"
)

// queueClass selects one of a Group's FIFO queues. They take turns, so a tenant's
// long statements delay neither its short ones nor the one that has its write lock.
type queueClass int

const (
	classLockHolder queueClass = iota
	classNew
	classLong
	classCount
)

// Group is the Tasks of one tenant.
type Group struct {
	scheduler *Scheduler
	// These are atomic so that a short Task never takes the scheduler's mutex.
	unslottedCount, waitingCount atomic.Int32

	// The scheduler's mutex guards the rest.
	usedTime  time.Duration
	queues    [classCount][]*Task
	lastClass queueClass
}

// selectTask returns the first Task of the next queue that has one. It requires a waiting Task.
func (g *Group) selectTask() (*Task, queueClass) {
	for {
		g.lastClass = (g.lastClass + 1) % classCount
		if queue := g.queues[g.lastClass]; len(queue) > 0 {
			return queue[0], g.lastClass
		}
	}
}

// mayRunUnslotted reports whether a short Task may start without a slot.
func (g *Group) mayRunUnslotted() bool {
	return g.waitingCount.Load() == 0 && g.unslottedCount.Load() < g.scheduler.maxUnslotted
}
