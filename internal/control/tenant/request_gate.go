package tenant

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

// resumeTimeout is how long a request waits for a paused tenant.
const resumeTimeout = 5 * time.Second

// requestGate makes a tenant's requests wait while it is detached, and fails them once it is unloaded.
type requestGate struct {
	name string

	mutex sync.Mutex
	// resumed is not nil while requests are paused, and is closed to resume them.
	resumed   chan struct{}
	closedErr error
}

func (g *requestGate) pause() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.resumed == nil {
		g.resumed = make(chan struct{})
	}
}

func (g *requestGate) resume() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.resumed != nil {
		close(g.resumed)
		g.resumed = nil
	}
}

func (g *requestGate) close(cause error) {
	g.mutex.Lock()
	g.closedErr = cause
	g.mutex.Unlock()
	g.resume()
}

func (g *requestGate) getState() (resumed <-chan struct{}, closedErr error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.resumed, g.closedErr
}

func (g *requestGate) getClosedError() error {
	_, err := g.getState()
	return err
}

func (g *requestGate) isOpen() bool {
	resumed, err := g.getState()
	return resumed == nil && err == nil
}

// waitUntilOpen returns nil at a moment when no handoff of the tenant has started.
func (g *requestGate) waitUntilOpen(ctx context.Context) error {
	for {
		resumed, err := g.getState()
		if resumed == nil || err != nil {
			return err
		}
		select {
		case <-resumed:
			continue
		case <-time.After(resumeTimeout):
		case <-ctx.Done():
		}
		return failure.Errorf(failure.Unavailable, "tenant %q is being moved or deleted", g.name)
	}
}
