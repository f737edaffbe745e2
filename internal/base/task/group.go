// Package task admits work until its owner closes, and then waits for that work.
package task

import (
	"context"
	"sync"
)

// Group is a set of tasks with one lifetime. Unlike a sync.WaitGroup, it may be
// closed while other goroutines still try to add tasks.
type Group struct {
	lifetime context.Context
	cancel   context.CancelFunc
	// mutex orders every admission before or after Cancel.
	mutex   sync.RWMutex
	running sync.WaitGroup
}

// NewGroup returns a Group whose lifetime also ends with parent.
func NewGroup(parent context.Context) *Group {
	group := &Group{}
	group.lifetime, group.cancel = context.WithCancel(parent)
	return group
}

// Context returns the group's lifetime.
func (g *Group) Context() context.Context { return g.lifetime }

// Begin admits a task that runs on the caller's goroutine. taskCtx ends with ctx or
// with the group. The caller calls end once. ok is false if the lifetime has ended.
func (g *Group) Begin(ctx context.Context) (taskCtx context.Context, end func(), ok bool) {
	if !g.tryAdd() {
		return nil, nil, false
	}
	taskCtx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(g.lifetime, cancel)
	return taskCtx, func() {
		stop()
		cancel()
		g.running.Done()
	}, true
}

// Admit is Begin for a task that the end of the lifetime does not cancel.
func (g *Group) Admit() (end func(), ok bool) { return g.running.Done, g.tryAdd() }

// Go runs task on a new goroutine. It does nothing if the lifetime has ended.
func (g *Group) Go(task func(context.Context)) {
	if g.tryAdd() {
		go func() {
			defer g.running.Done()
			task(g.lifetime)
		}()
	}
}

func (g *Group) tryAdd() bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	if g.lifetime.Err() != nil {
		return false
	}
	g.running.Add(1)
	return true
}

// Cancel ends the lifetime without waiting, so a task may call it.
func (g *Group) Cancel() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cancel()
}

// Close ends the lifetime and waits for every admitted task. It is idempotent.
func (g *Group) Close() {
	g.Cancel()
	g.running.Wait()
}
