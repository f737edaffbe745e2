package engine

import (
	"context"

	"bilberry.dev/bilberry/internal/base/timeslice"
)

// pollingContext lets a statement yield its core. The binding has no progress
// callback, but calls Err for each row and after each 1,000 instructions.
type pollingContext struct {
	context.Context
	task timeslice.Task
}

func (c *pollingContext) Err() error {
	c.task.Poll()
	return c.Context.Err()
}

// startTask begins the scheduling of a statement that ends with ctx.
func (s *Session) startTask(ctx context.Context) {
	s.running.Context = ctx
	s.running.task.Continue(ctx, s.database.cpuShare)
	if s.holdsWriterSlot {
		s.running.task.MarkLockHolder()
	}
}

// finishTask also drops the statement's context, which refers to its request.
func (s *Session) finishTask() {
	if !s.isInBatch {
		s.running.task.Finish()
	}
	s.running.Context = context.Background()
}

// ContinueBatch schedules the session's statements as one computation until EndBatch, because a long series of short
// statements would never queue for a core. The caller calls it before each step, and waits for nothing in between.
func (s *Session) ContinueBatch(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInBatch = true
	s.running.task.Continue(ctx, s.database.cpuShare)
	s.running.task.Poll()
}

// EndBatch releases the core of ContinueBatch. It works on a closed session.
func (s *Session) EndBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInBatch = false
	s.finishTask()
}

// releaseCPU must precede each wait of the running statement. It queues for a core again by itself.
func (s *Session) releaseCPU() { s.running.task.Release() }

// getContext returns the context of the running statement. Unlike SQLite's, other goroutines may use it.
func (c *connection) getContext() context.Context { return c.session.running.Context }

// getTask returns the task of the running statement, or one that never waits.
func (c *connection) getTask() *timeslice.Task {
	if c.session == nil {
		return &c.idleTask
	}
	return &c.session.running.task
}
