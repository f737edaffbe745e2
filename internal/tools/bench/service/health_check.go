package service

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// stallDuration is how long a request may wait before its entry node is checked.
	stallDuration      = time.Second
	healthCheckTimeout = 2 * time.Second
)

// checkEntryNodes does the health checks of a load balancer until ctx ends. Polls alone would not find a
// silent entry node that owns none of this generator's tenants. Only nodes that stall or refuse are checked.
func (s *Service) checkEntryNodes(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	for contextutil.Sleep(ctx, healthCheckInterval) {
		for _, node := range s.Nodes {
			if (node.isUnreachable() || node.pool.isSuspect()) && node.isBeingChecked.CompareAndSwap(false, true) {
				checks.Go(func() {
					defer node.isBeingChecked.Store(false)
					s.checkEntryNode(ctx, node)
					contextutil.Sleep(ctx, stallDuration)
				})
			}
		}
	}
}

func (s *Service) checkEntryNode(ctx context.Context, node *Node) {
	checkCtx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	_, err := s.fetchPath(checkCtx, node, "/readyz")
	if ctx.Err() != nil {
		return
	}
	node.lastCheckFailed.Store(err != nil)
	switch {
	case err == nil:
		node.lastPollFailed.Store(false)
		node.pool.lastDialFailed.Store(false)
	case checkCtx.Err() != nil:
		node.pool.abortRequests()
	}
}

func (n *Node) isUnreachable() bool { return n.lastPollFailed.Load() || n.lastCheckFailed.Load() }
