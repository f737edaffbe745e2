package cluster

import (
	"context"
	"sync"
)

// gate is closed for as long as any caller of close has not released it. The zero gate is open.
type gate struct {
	mutex      sync.Mutex
	closeCount int
	opened     chan struct{}
}

func (g *gate) close() (release func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.closeCount++; g.closeCount == 1 {
		g.opened = make(chan struct{})
	}
	return sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.closeCount--; g.closeCount == 0 {
			close(g.opened)
			g.opened = nil
		}
	})
}

func (g *gate) getOpenedChannel() chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.opened
}

func (g *gate) isClosed() bool { return g.getOpenedChannel() != nil }

func (g *gate) waitUntilOpen(ctx context.Context) error {
	if opened := g.getOpenedChannel(); opened != nil {
		select {
		case <-opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
