package objectstore

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Each retry, hedge or control round takes a token, and more for a large body. So does a first attempt while
// the endpoint is down. Then tokens accrue only with time, which bounds the load on the store. Afterwards each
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

	tokenPollInterval = 40 * time.Millisecond
)

// retryBudget is the token bucket of all of a client's requests. It starts full.
type retryBudget struct {
	mutex      sync.Mutex
	tokens     float64
	refilledAt time.Time
	grantCount uint64
	classes    [classCount]classTurn
}

// classTurn orders the classes that wait for a token.
type classTurn struct {
	lastGrantNumber uint64
	refusedAt       time.Time
}

// takeTokens reports whether an attempt that transfers byteCount bytes again may start.
// It may leave a deficit, so that small requests cannot starve a large one.
// A refused caller keeps the turn of its class by asking again after drawTokenPollDelay.
func (b *retryBudget) takeTokens(class requestClass, byteCount int64, isHedge bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.tokens = min(maxRetryTokens, b.tokens+now.Sub(b.refilledAt).Seconds()*retryTokensPerSecond)
	b.refilledAt = now
	if b.tokens < 1 || isHedge && b.tokens < 1+reservedRetryTokens || b.tokens < scarceRetryTokens && !b.hasTurn(class) {
		b.classes[class].refusedAt = now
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
		if time.Since(other.refusedAt) < 2*tokenPollInterval && other.lastGrantNumber < b.classes[class].lastGrantNumber {
			return false
		}
	}
	return true
}

// recordSuccess takes isUseful for an attempt that took a token and was answered before its own hedge was due.
func (b *retryBudget) recordSuccess(isUseful bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isUseful {
		b.tokens += retryTokensPerUsefulAttempt
	} else {
		b.tokens += retryTokensPerSuccess
	}
}

func drawTokenPollDelay() time.Duration { return tokenPollInterval/2 + rand.N(tokenPollInterval) }
