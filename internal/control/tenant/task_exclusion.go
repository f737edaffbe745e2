package tenant

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// rebalancingWaitTimeout is how long a requested move or deletion waits for a move that the node began by itself.
const rebalancingWaitTimeout = 30 * time.Second

// taskExclusion gives deletions and moves precedence over one kind of task, which would otherwise refuse them.
type taskExclusion struct {
	mutex                     sync.Mutex
	taskCount, exclusionCount int
	tasksEnded                contextutil.Broadcast
}

// tryBeginTask reports whether a task may start. If so, endTask must follow.
func (e *taskExclusion) tryBeginTask() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.exclusionCount > 0 {
		return false
	}
	e.taskCount++
	return true
}

func (e *taskExclusion) endTask() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.taskCount--; e.taskCount == 0 {
		e.tasksEnded.NotifyAll()
	}
}

// excludeTasks refuses new tasks until release, and waits up to timeout for the running ones.
// A longer task then refuses the caller's.
func (e *taskExclusion) excludeTasks(ctx context.Context, timeout time.Duration) (release func()) {
	e.mutex.Lock()
	e.exclusionCount++
	isRunning, ended := e.taskCount > 0, e.tasksEnded.GetChannel()
	e.mutex.Unlock()
	if isRunning {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		contextutil.WaitForEvent(ctx, ended)
	}
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.exclusionCount--
	}
}

// excludeRestores waits for a running in-place restore for as long as that may wait for and hold the write lock.
func (t *Tenant) excludeRestores(ctx context.Context) (release func()) {
	return t.restores.excludeTasks(ctx, t.getRestoreLockTimeout()+generationTimeout)
}

func (t *Tenant) excludeRebalancing(ctx context.Context) (release func()) {
	return t.rebalancing.excludeTasks(ctx, rebalancingWaitTimeout)
}
