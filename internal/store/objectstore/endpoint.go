package objectstore

import (
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/semaphore"
)

const (
	// outageThreshold is how long a class of requests must fail to count as an outage.
	outageThreshold = 1500 * time.Millisecond
	// An outage with no new failure ends after outageExpiry, or after
	// contradictedOutageExpiry if a request of another class has succeeded since.
	outageExpiry             = 30 * time.Second
	contradictedOutageExpiry = 3 * time.Second
)

// requestClass separates retry budgets and health, so that failing bulk uploads
// cannot starve latency-critical ones and successful reads cannot hide failing writes.
type requestClass int

const (
	classRead requestClass = iota
	classWrite
	classUrgentWrite
	classCount
)

type classState struct {
	firstFailed time.Time
	lastFailed  time.Time
	// lastErr is nil if the latest result was a success.
	lastErr error
}

// endpoint is one server, with its health. A client's endpoints share counters and retryBudgets.
type endpoint struct {
	api             *s3.Client
	counters        *counters
	retryBudgets    *[classCount]retryBudget
	progressTimeout time.Duration
	rangeReads      *semaphore.Weighted

	mutex           sync.Mutex
	classes         [classCount]classState
	lastSucceeded   time.Time
	meanReadLatency time.Duration
}

func (e *endpoint) recordSuccess(class requestClass, isLate bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.retryBudgets[class].recordSuccess(isLate)
	e.classes[class].lastErr = nil
	e.lastSucceeded = time.Now()
}

func (e *endpoint) recordFailure(class requestClass, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state, now := &e.classes[class], time.Now()
	if !e.isFailing(state) {
		state.firstFailed = now
	}
	state.lastFailed, state.lastErr = now, err
}

func (e *endpoint) isFailing(state *classState) bool {
	expiry := outageExpiry
	if e.lastSucceeded.After(state.lastFailed) {
		expiry = contradictedOutageExpiry
	}
	return state.lastErr != nil && time.Since(state.lastFailed) < expiry
}

func (e *endpoint) hasOutage() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, state := range e.classes {
		if e.isFailing(&state) && state.lastFailed.Sub(state.firstFailed) >= outageThreshold {
			return true
		}
	}
	return false
}
