package contextutil

import (
	"context"
	"sync"
)

// Mutex is a lock that may be held across a wait for time, the network or the store. Its waiters block
// on a channel, so they do not stop the clock of testing/synctest as those of a sync.Mutex do.
// The zero value is unlocked.
type Mutex struct {
	initialize sync.Once
	held       chan struct{}
}

// Lock waits until the mutex is free and takes it.
func (m *Mutex) Lock() { m.getChannel() <- struct{}{} }

// LockUnlessCancelled is Lock, but returns false without the mutex if ctx ends first.
func (m *Mutex) LockUnlessCancelled(ctx context.Context) bool {
	select {
	case m.getChannel() <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// IsLocked reports whether the mutex is held at this instant.
func (m *Mutex) IsLocked() bool { return len(m.getChannel()) > 0 }

func (m *Mutex) getChannel() chan struct{} {
	m.initialize.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Unlock frees the mutex.
func (m *Mutex) Unlock() { <-m.held }
