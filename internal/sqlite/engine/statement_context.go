package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// statementContext is the context of a request with the timeout of one statement. Most statements take
// microseconds, so it has no timer and no registration with its parent: a monitor polls it instead.
type statementContext struct {
	context.Context
	// monitorIndex is guarded by the monitor's mutex.
	monitorIndex int
	watchdog     atomic.Pointer[watchdog] // nil until the statement has a connection
	hasEnded     atomic.Bool
	endTime      atomic.Pointer[time.Time] // of the first sample after the end

	mutex    sync.Mutex
	deadline time.Time // zero if the statement has none
	done     chan struct{}
	err      error // does not change once hasEnded is set
}

func (c *statementContext) Deadline() (time.Time, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deadline, !c.deadline.IsZero()
}

func (c *statementContext) Done() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.done == nil {
		if c.done = make(chan struct{}); c.err != nil {
			close(c.done)
		}
	}
	return c.done
}

func (c *statementContext) Err() error {
	if err := c.Context.Err(); err != nil {
		c.endWithError(err)
	}
	if !c.hasEnded.Load() {
		return nil
	}
	return c.err
}

func (c *statementContext) endWithError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return
	}
	c.err = err
	if c.hasEnded.Store(true); c.done != nil {
		close(c.done)
	}
}

func (c *statementContext) removeDeadline() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deadline = time.Time{}
}

// suspendTimeout removes the deadline. resume restores it, postponed by the time in between.
func (c *statementContext) suspendTimeout() (resume func()) {
	deadline, hasDeadline := c.Deadline()
	remaining := time.Until(deadline)
	c.removeDeadline()
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if hasDeadline {
			c.deadline = time.Now().Add(remaining)
		}
	}
}

// checkLimits ends the context if that is due, and passes a sample to the statement's watchdog.
func (c *statementContext) checkLimits(now time.Time) {
	if deadline, ok := c.Deadline(); ok && !now.Before(deadline) {
		c.endWithError(context.DeadlineExceeded)
	}
	isOverdue := false
	if c.Err() != nil {
		c.endTime.CompareAndSwap(nil, new(now))
		isOverdue = now.Sub(*c.endTime.Load()) >= abortGracePeriod
	}
	if w := c.watchdog.Load(); w != nil {
		w.sampleStatement(c, isOverdue)
	}
}
