package gateway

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
	// minBacklogDuration is how long excessive delays must have lasted. The requests that queued
	// during a disk stall or a restart all become runnable at once, but a node with spare cores drains them.
	minBacklogDuration = time.Second
	// backlogDecayDivisor makes a backlog last while the delay is excessive for a third of the time.
	backlogDecayDivisor = 2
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
	// backlogDuration is the sum of the excessive delays up to backlogTime, less its decay.
	backlogDuration time.Duration
	backlogTime     time.Time
}

// isDelayed reports whether the wait exceeds maxSchedulingDelay, and has for minBacklogDuration.
// It starts a probe unless one is waiting.
func (p *schedulingMonitor) isDelayed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.startTime.IsZero() {
		p.startTime = now
		go p.runProbe()
	}
	delay := now.Sub(p.startTime)
	return (delay > maxSchedulingDelay || now.Before(p.delayedUntil)) && p.computeBacklog(delay) >= minBacklogDuration
}

// computeBacklog returns backlogDuration after a wait of delay since startTime.
func (p *schedulingMonitor) computeBacklog(delay time.Duration) time.Duration {
	decay := p.startTime.Sub(p.backlogTime) / backlogDecayDivisor
	return min(max(0, p.backlogDuration-decay)+delay, 2*minBacklogDuration)
}

func (p *schedulingMonitor) runProbe() {
	runtime.Gosched() // A new goroutine runs next; this moves it to the end of the global queue.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay := time.Since(p.startTime); delay > maxSchedulingDelay {
		p.delayedUntil = time.Now().Add(min(delay, time.Second))
		p.backlogDuration, p.backlogTime = p.computeBacklog(delay), time.Now()
	}
	p.startTime = time.Time{}
}
