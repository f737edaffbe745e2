package objectstore

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Each retry, hedge or control round takes a token, and more for a large body. So does a first attempt outside
// its callWindow. During an outage tokens accrue only with time, which bounds the load on the store. Afterwards each
// such attempt that succeeds promptly adds several, so the waiting calls resume at an exponentially increasing rate.
const (
	maxRetryTokens              = 64
	retryTokensPerSecond        = 5
	retryTokensPerUsefulAttempt = 8
	bytesPerRetryToken          = 1 << 20
	maxTokensPerRetry           = retryTokensPerUsefulAttempt / 2
	// Any other success adds so little that attempts which do not help increase
	// the load by at most a quarter, and the backlog of a saturated store drains.
	retryTokensPerSuccess = 0.25
	// reservedRetryTokens are not spent on hedges, so that failed attempts are still replaced then.
	reservedRetryTokens = 8
	// Below scarceRetryTokens the classes that wait take turns, so that one failing class cannot starve another.
	scarceRetryTokens = 1 + reservedRetryTokens + maxTokensPerRetry

	// maxUsefulLatency excludes the attempts that get through the queue of an overloaded store by chance.
	maxUsefulLatency = time.Second

	minRefillInterval = time.Second / retryTokensPerSecond
	pollsPerRefill    = 5
)

// retryBudget is the token bucket of all of a client's requests. It starts full.
type retryBudget struct {
	mutex      sync.Mutex
	tokens     float64
	refilledAt time.Time
	// meanLatency is that of small requests of all classes.
	meanLatency time.Duration
	grantCount  uint64
	classes     [classCount]classTurn
}

// classTurn orders the classes that wait for a token.
type classTurn struct {
	lastGrantNumber uint64
	waitingUntil    time.Time
}

// takeTokens reports whether an attempt that transfers byteCount bytes again may start.
// It may leave a deficit, so that small requests cannot starve a large one.
// A refused caller keeps the turn of its class by asking again after drawPollDelay.
func (b *retryBudget) takeTokens(class requestClass, byteCount int64, keepsReserve bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	interval := b.getRefillInterval().Seconds()
	// The burst shrinks with the rate, so that it does not fill the queue of a store that has begun to slow down.
	capacity := max(scarceRetryTokens, maxRetryTokens*minRefillInterval.Seconds()/interval)
	b.tokens = min(capacity, b.tokens+now.Sub(b.refilledAt).Seconds()/interval)
	b.refilledAt = now
	hasToken := b.tokens >= 1 && (!keepsReserve || b.tokens >= 1+reservedRetryTokens)
	if !hasToken || b.tokens < scarceRetryTokens && !b.hasTurn(class) {
		b.classes[class].waitingUntil = now.Add(2 * b.getRefillInterval() / pollsPerRefill)
		return false
	}
	b.grantCount++
	b.classes[class].lastGrantNumber = b.grantCount
	b.tokens -= float64(min(1+byteCount/bytesPerRetryToken, maxTokensPerRetry))
	return true
}

// hasTurn reports whether no waiting class was last served before class.
func (b *retryBudget) hasTurn(class requestClass) bool {
	for _, other := range b.classes {
		if time.Now().Before(other.waitingUntil) && other.lastGrantNumber < b.classes[class].lastGrantNumber {
			return false
		}
	}
	return true
}

// recordSuccess takes isUseful for an attempt that took a token and was answered promptly.
func (b *retryBudget) recordSuccess(isUseful bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isUseful {
		b.tokens += retryTokensPerUsefulAttempt
	} else {
		b.tokens += retryTokensPerSuccess
	}
}

func (b *retryBudget) recordLatency(latency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.meanLatency = updateMeanLatency(b.meanLatency, latency)
}

// recordTimeout counts as a slow answer if the store was slow before: its queue now exceeds the timeout.
func (b *retryBudget) recordTimeout() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.meanLatency > urgentStallAfter {
		b.meanLatency = maxLatencySample
	}
}

// getRefillInterval allows one token per two round trips. Slow answers show that requests queue instead of being lost,
// so more of them would not help. A store that was fast and is now silent is probed at the full rate.
func (b *retryBudget) getRefillInterval() time.Duration {
	return max(minRefillInterval, 2*b.meanLatency)
}

func (b *retryBudget) drawPollDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	interval := b.getRefillInterval() / pollsPerRefill
	return interval/2 + rand.N(interval)
}
