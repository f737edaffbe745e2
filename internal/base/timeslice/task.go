package timeslice

import (
	"context"
	"time"
)

const (
	// shortDuration is the run time after which a Task is long.
	shortDuration = 300 * time.Microsecond
	// A short Task reads the clock once in pollsPerSample polls, so most never do.
	pollsPerSample = 8
	// maxSampleDuration keeps one disk read or preemption from making a Task long.
	maxSampleDuration = shortDuration / 2
)

type taskState int

const (
	stateReleased taskState = iota
	stateUnslotted
	// stateSlotted lasts until the Task's next call, even if the scheduler has revoked the slot.
	stateSlotted
)

// Observer is told when a Task starts and ends a wait for a slot.
type Observer interface{ SetWaiting(isWaiting bool) }

// Task is a computation on one goroutine. It may be started again after Finish. The zero Task never waits.
type Task struct {
	group        *Group // nil unless started
	ctx          context.Context
	observer     Observer
	isLockHolder bool
	state        taskState

	pollCount  int
	sampleTime time.Time
	runTime    time.Duration // measured only up to shortDuration

	class       queueClass
	granted     chan struct{}
	enqueueTime time.Time
	grantTime   time.Time
}

// Start begins a computation in group, without waiting. The end of ctx ends every wait.
func (t *Task) Start(ctx context.Context, group *Group) {
	*t = Task{group: group, ctx: ctx, granted: t.granted}
}

// Continue is Start for a Task that has finished. Any other only gets ctx.
func (t *Task) Continue(ctx context.Context, group *Group) {
	if t.group == nil {
		t.Start(ctx, group)
	} else {
		t.ctx = ctx
	}
}

// MarkLong makes the Task run only in a slot.
func (t *Task) MarkLong() { t.runTime = shortDuration }

// SetObserver applies until Finish.
func (t *Task) SetObserver(observer Observer) { t.observer = observer }

// MarkLockHolder records that other Tasks of the Group wait for a lock that only this one holds.
func (t *Task) MarkLockHolder() { t.isLockHolder = true }

// Poll waits until the Task may run, or its context ends. The Task calls it before it computes, and often meanwhile.
func (t *Task) Poll() {
	if t.group == nil {
		return
	}
	switch t.state {
	case stateReleased:
		if t.isLong() || !t.isLockHolder && !t.group.mayRunUnslotted() {
			t.waitForSlot()
		} else {
			t.runUnslotted()
		}
	case stateUnslotted:
		if t.sampleRunTime(); t.isLong() {
			t.waitForSlot()
		}
	case stateSlotted:
		if time.Since(t.grantTime) >= sliceDuration {
			t.runTime = shortDuration
			t.waitForSlot()
		}
	}
}

// Release must precede a wait for anything but the disk. The next Poll resumes the Task.
func (t *Task) Release() {
	if t.state == stateUnslotted && t.group.waitingCount.Load() == 0 {
		// If a Task starts to wait at this moment, the overrun timer dispatches it at the latest.
		t.group.unslottedCount.Add(-1)
		t.state = stateReleased
	} else if t.state != stateReleased {
		t.group.scheduler.release(t)
	}
}

// Finish releases the Task, and makes Poll return at once until the next Start.
func (t *Task) Finish() {
	if t.group != nil && (!t.isLong() || t.isLockHolder) {
		t.group.scheduler.reclaimSpareCores()
	}
	t.Release()
	t.group, t.ctx, t.observer = nil, nil, nil
}

// BeginRead must be followed by EndRead. In between, a short Task does not count against
// its Group, so that the lookups of a database that is not cached overlap on the disk.
func (t *Task) BeginRead() {
	if t.Poll(); t.state == stateUnslotted {
		t.group.unslottedCount.Add(-1)
	}
}

// EndRead ends the read of BeginRead.
func (t *Task) EndRead() {
	if t.state == stateUnslotted {
		t.group.unslottedCount.Add(1)
	}
}

func (t *Task) isLong() bool { return t.runTime >= shortDuration }

func (t *Task) sampleRunTime() {
	if t.pollCount++; t.pollCount%pollsPerSample != 0 {
		return
	}
	now := time.Now()
	if t.pollCount > pollsPerSample {
		t.runTime += min(now.Sub(t.sampleTime), maxSampleDuration)
	}
	t.sampleTime = now
}

func (t *Task) runUnslotted() {
	t.group.unslottedCount.Add(1)
	t.state = stateUnslotted
}

func (t *Task) waitForSlot() {
	if t.granted == nil {
		t.granted = make(chan struct{}, 1)
	}
	if t.observer != nil {
		t.observer.SetWaiting(true)
		defer t.observer.SetWaiting(false)
	}
	if t.group.scheduler.acquireSlot(t) {
		t.state = stateSlotted
	} else {
		t.Finish() // It only has to notice the end of its context and roll back.
	}
}
