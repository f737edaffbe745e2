package tenant

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

// restoreExclusion gives deletions and moves precedence over in-place restores, a series of which would refuse them for ever.
type restoreExclusion struct {
	mutex                        sync.Mutex
	restoreCount, exclusionCount int
	restoresEnded                contextutil.Broadcast
}

// tryBeginRestore reports whether a restore may start its task. If so, endRestore must follow.
func (e *restoreExclusion) tryBeginRestore() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.exclusionCount > 0 {
		return false
	}
	e.restoreCount++
	return true
}

func (e *restoreExclusion) endRestore() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.restoreCount--; e.restoreCount == 0 {
		e.restoresEnded.NotifyAll()
	}
}

// excludeRestores refuses new restores until release, and waits for a running one for as long as
// that may wait for and hold the write lock. A longer restore then refuses the caller's task.
func (t *Tenant) excludeRestores(ctx context.Context) (release func()) {
	e := &t.restores
	e.mutex.Lock()
	e.exclusionCount++
	isRestoring, ended := e.restoreCount > 0, e.restoresEnded.GetChannel()
	e.mutex.Unlock()
	if isRestoring {
		ctx, cancel := context.WithTimeout(ctx, t.getRestoreLockTimeout()+generationTimeout)
		defer cancel()
		contextutil.WaitForEvent(ctx, ended)
	}
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.exclusionCount--
	}
}
