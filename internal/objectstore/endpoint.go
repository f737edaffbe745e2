package objectstore

import (
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Each retry or hedge takes a token. During an outage tokens accrue only with time,
// which bounds the load on the store. After it every success adds several, so the
// waiting calls resume at an exponentially increasing rate.
const (
	maxRetryTokens        = 64
	retryTokensPerSecond  = 10
	retryTokensPerSuccess = 8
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
	tokens      float64
	refilledAt  time.Time
	firstFailed time.Time
	lastFailed  time.Time
	// lastErr is nil if the latest result was a success.
	lastErr error
}

// endpoint is one server, with its retry budgets and health.
type endpoint struct {
	api             *s3.Client
	counters        *counters
	progressTimeout time.Duration

	mutex         sync.Mutex
	classes       [classCount]classState
	lastSucceeded time.Time
}

func (e *endpoint) takeRetryToken(class requestClass) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state, now := &e.classes[class], time.Now()
	state.tokens = min(maxRetryTokens, state.tokens+now.Sub(state.refilledAt).Seconds()*retryTokensPerSecond)
	state.refilledAt = now
	if state.tokens < 1 {
		return false
	}
	state.tokens--
	return true
}

func (e *endpoint) recordSuccess(class requestClass) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.classes[class].tokens += retryTokensPerSuccess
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

func (e *endpoint) getHealth() Health {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, state := range e.classes {
		if e.isFailing(&state) && state.lastFailed.Sub(state.firstFailed) >= outageThreshold {
			return Health{FailingSince: state.firstFailed, LastError: state.lastErr.Error()}
		}
	}
	return Health{Healthy: true}
}
