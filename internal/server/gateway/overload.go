package gateway

import (
	"context"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
)

// Goroutines have no priorities, so the log, the stream writer and a quiet tenant's request wait behind every runnable
// goroutine at each of their steps. Refusing the excess at once does not help: a refusal costs a third of a commit,
// and frees its connection for the next request. So the excess first waits, without being runnable.
// See journal/admission-queue.md.

const (
	// No request waits while the node runs at most burstRequestsPerCore for each core.
	burstRequestsPerCore = 32
	// Waiting requests start while fewer than runnablePerCore goroutines for each core are runnable.
	runnablePerCore = 8
	// turnLength requests of a scope start together, so that they find its database in the processor's cache.
	turnLength = 8
	// admissionTimeout is how long a request waits before it is refused.
	admissionTimeout = 2 * time.Second
	// Waiting requests hold at most 1/waitingConnectionDivisor of the connections. A refusal for lack of
	// a connection closes it, which doubles its cost.
	waitingConnectionDivisor = 3
)

var (
	errAdmissionTimeout = failure.Errorf(failure.RateLimited,
		"the node is overloaded: the request has waited %s for a CPU", admissionTimeout)
	errQueueFull = failure.Errorf(failure.RateLimited,
		"the node is overloaded: the tenant has its share of the requests that wait for a CPU")
)

// admissionQueue delays the SQL requests of the busiest scopes while the cores have a backlog. It never waits for
// a request to end, so a request that holds a write lock, or waits for a disk, cannot keep another from starting.
type admissionQueue struct {
	requests                     *Limiter
	burstCount, maxRunnableCount int64
	// Above maxWaitingCount, only a scope with less than an equal share of that may add a request.
	maxWaitingCount int
	countRunnable   func() int64
	// isDispatching is set while turns is not empty. It changes under the mutex.
	isDispatching atomic.Bool

	mutex  sync.Mutex
	queues map[Scope][]waitingRequest
	// turns has the keys of queues, in the order in which they are served.
	turns []Scope
	// turnCount is how many requests of turns[0] have started in its current turn.
	turnCount, waitingCount int
}

type waitingRequest struct {
	deadline time.Time
	outcome  chan error
}

func newAdmissionQueue(requests *Limiter, resources resource.Account) *admissionQueue {
	coreCount, connectionCount := max(resources.Machine.CPUs, 2), resources.Connections.GetUsage().Capacity
	return &admissionQueue{
		maxWaitingCount: int(min(requests.nodeLimit, connectionCount/waitingConnectionDivisor)),
		requests:        requests,
		burstCount:      burstRequestsPerCore * coreCount, maxRunnableCount: runnablePerCore * coreCount,
		countRunnable: countRunnableGoroutines, queues: map[Scope][]waitingRequest{},
	}
}

func countRunnableGoroutines() int64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// mustWait reports whether a new request of caller must call waitForTurn.
func (q *admissionQueue) mustWait(caller Scope) bool {
	if q.isDispatching.Load() && q.hasQueue(caller) {
		return true
	}
	return q.requests.exceedsFairShare(caller, q.burstCount) &&
		(q.isDispatching.Load() || q.countRunnable() >= q.maxRunnableCount)
}

func (q *admissionQueue) hasQueue(caller Scope) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queues[caller] != nil
}

// waitForTurn returns nil once the request may start.
func (q *admissionQueue) waitForTurn(ctx context.Context, caller Scope) error {
	outcome, isFirst := q.addRequest(caller)
	if outcome == nil {
		return errQueueFull
	}
	if isFirst {
		go q.dispatchRequests()
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return failure.Errorf(failure.RateLimited, "the request ended while it waited for a CPU: %w", ctx.Err())
	}
}

// addRequest returns nil if caller has its share of a full queue.
func (q *admissionQueue) addRequest(caller Scope) (outcome chan error, isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queues[caller]
	if queue == nil {
		q.turns = append(q.turns, caller)
	} else if q.waitingCount >= q.maxWaitingCount && len(queue) >= q.maxWaitingCount/len(q.turns) {
		return nil, false
	}
	outcome = make(chan error, 1)
	q.queues[caller] = append(queue, waitingRequest{time.Now().Add(admissionTimeout), outcome})
	q.waitingCount++
	return outcome, !q.isDispatching.Swap(true)
}

// dispatchRequests starts a batch whenever a core has run out of work, so the network is polled between batches.
func (q *admissionQueue) dispatchRequests() {
	idle := timeslice.NewIdleWaiter()
	defer idle.Close()
	for isWaiting := true; isWaiting; {
		idle.WaitUntilIdle()
		room := max(q.maxRunnableCount, q.burstCount-q.requests.GetUsage()) - q.countRunnable()
		isWaiting = q.startBatch(max(room, 1))
	}
}

// startBatch starts up to count requests, refuses the overdue ones before them, and reports whether others remain.
func (q *admissionQueue) startBatch(count int64) (isWaiting bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for now := time.Now(); count > 0 && len(q.turns) > 0; {
		caller := q.turns[0]
		queue := q.queues[caller]
		if now.After(queue[0].deadline) {
			queue[0].outcome <- errAdmissionTimeout
		} else {
			queue[0].outcome <- nil
			count, q.turnCount = count-1, q.turnCount+1
		}
		q.waitingCount--
		if q.queues[caller] = queue[1:]; len(queue) == 1 {
			delete(q.queues, caller)
			q.turns, q.turnCount = q.turns[1:], 0
		} else if q.turnCount == turnLength {
			q.turns, q.turnCount = append(q.turns[1:], caller), 0
		}
	}
	q.isDispatching.Store(len(q.turns) > 0)
	return len(q.turns) > 0
}
