package objectstore

import (
	"sync"
	"sync/atomic"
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

// requestClass separates latency, health and turns at the retry budget, so that failing bulk
// uploads cannot starve latency-critical ones and successful reads cannot hide failing writes.
type requestClass int

const (
	classRead requestClass = iota
	classWrite
	classUrgentWrite
	// classControl is the control rounds of a readDiagnosis.
	classControl
	classCount
)

type classState struct {
	firstFailed time.Time
	lastFailed  time.Time
	// lastErr is nil if the latest result was a success.
	lastErr     error
	meanLatency time.Duration
}

// endpoint is one server, with its health. A client's endpoints share counters and retryBudget.
type endpoint struct {
	api             *s3.Client
	counters        *counters
	retryBudget     *retryBudget
	progressTimeout time.Duration
	windows         [classCount]callWindow
	rangeReads      *semaphore.Weighted
	// validatesChecksums is set once the server has refused a wrong checksum. Until then its echo of one proves nothing.
	validatesChecksums atomic.Bool

	mutex         sync.Mutex
	classes       [classCount]classState
	lastSucceeded time.Time
}

func (e *endpoint) recordSuccess(class requestClass, isUseful bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.retryBudget.recordSuccess(isUseful)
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

func (e *endpoint) isInOutage(state *classState) bool {
	return e.isFailing(state) && state.lastFailed.Sub(state.firstFailed) >= outageThreshold
}

// recordTimeout slows the calls of class, unless other requests show that the store works.
func (e *endpoint) recordTimeout(class requestClass) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.lastSucceeded) >= outageThreshold {
		e.windows[class].recordTimeout()
		e.retryBudget.recordTimeout()
	}
}

func (e *endpoint) hasOutage() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, state := range e.classes {
		if e.isInOutage(&state) {
			return true
		}
	}
	return false
}
