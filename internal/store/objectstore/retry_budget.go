package objectstore

import (
	"sync"
	"time"
)

// Each retry or hedge takes a token, and more for a large body. During an outage tokens accrue
// only with time, which bounds the load on the store. After it every success adds several, so
// the waiting calls resume at an exponentially increasing rate.
const (
	maxRetryTokens        = 64
	retryTokensPerSecond  = 5
	retryTokensPerSuccess = 8
	bytesPerRetryToken    = 1 << 20
	maxTokensPerRetry     = retryTokensPerSuccess / 2
	// A saturated store answers every request late. Such a success adds so little
	// that hedges increase the load by at most a quarter, and the backlog drains.
	retryTokensPerLateSuccess = 0.25
	// reservedRetryTokens are not spent on hedges, so that failed attempts are still replaced then.
	reservedRetryTokens = 8
)

// retryBudget is a token bucket that starts full.
type retryBudget struct {
	mutex      sync.Mutex
	tokens     float64
	refilledAt time.Time
}

// takeTokens reports whether an attempt that transfers byteCount bytes again may start.
// It may leave a deficit, so that small requests cannot starve a large one.
func (b *retryBudget) takeTokens(byteCount int64, isHedge bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.tokens = min(maxRetryTokens, b.tokens+now.Sub(b.refilledAt).Seconds()*retryTokensPerSecond)
	b.refilledAt = now
	if b.tokens < 1 || isHedge && b.tokens < 1+reservedRetryTokens {
		return false
	}
	b.tokens -= float64(min(1+byteCount/bytesPerRetryToken, maxTokensPerRetry))
	return true
}

func (b *retryBudget) recordSuccess(isLate bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isLate {
		b.tokens += retryTokensPerLateSuccess
	} else {
		b.tokens += retryTokensPerSuccess
	}
}
