package cluster

import (
	"sync"

	"golang.org/x/time/rate"
)

const (
	// maxClusterReadRate is per second, for each kind of read that a ReadLimiter bounds.
	maxClusterReadRate = 200
	minReadBurst       = 5
)

// ReadLimiter bounds, over all nodes, an optional store read that each of them may want for each failed node.
// After the loss of a zone those would grow with the square of the node count. The zero value is ready for use.
type ReadLimiter struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
}

// Allow reports whether this node, which is one of nodeCount, may read now.
func (l *ReadLimiter) Allow(nodeCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := maxClusterReadRate / rate.Limit(nodeCount)
	if l.limiter == nil || l.limiter.Limit() != limit {
		l.limiter = rate.NewLimiter(limit, max(minReadBurst, int(limit)))
	}
	return l.limiter.Allow()
}
