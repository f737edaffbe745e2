package api

import (
	"runtime"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	// overloadRequestCount is the number of concurrent SQL requests above which
	// a CPU backlog causes refusals of the busiest tenants. Shorter bursts are queued.
	overloadRequestCount = 1024
	maxSchedulingDelay   = 25 * time.Millisecond
)

var errOverloaded = failure.Errorf(failure.RateLimited,
	"the node is overloaded: it has over %d concurrent SQL requests and waits over %s for a CPU", overloadRequestCount, maxSchedulingDelay)

// schedulingMonitor measures how long a runnable goroutine waits. Goroutines have
// no priorities, so the log and the stream writer wait that long at every step.
type schedulingMonitor struct {
	mutex sync.Mutex
	// startTime is zero unless the probe's goroutine is waiting.
	startTime time.Time
	// delayedUntil extends an excessive delay by its own length, which covers the next probe's wait.
	delayedUntil time.Time
}

// isDelayed reports whether the wait exceeds maxSchedulingDelay. It starts a probe unless one is waiting.
func (p *schedulingMonitor) isDelayed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.startTime.IsZero() {
		p.startTime = now
		go p.runProbe()
	}
	return now.Sub(p.startTime) > maxSchedulingDelay || now.Before(p.delayedUntil)
}

func (p *schedulingMonitor) runProbe() {
	runtime.Gosched() // A new goroutine runs next; this moves it to the end of the global queue.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay := time.Since(p.startTime); delay > maxSchedulingDelay {
		p.delayedUntil = time.Now().Add(min(delay, time.Second))
	}
	p.startTime = time.Time{}
}
