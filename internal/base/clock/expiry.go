package clock

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// catchUpDivisor lets expiry make up a jump by one part in this many of the elapsed time.
const catchUpDivisor = 10

// jumpSum is the part of the node's jumps that expiry has not followed yet.
type jumpSum struct {
	size      time.Duration
	changedAt time.Time
}

func (s jumpSum) getRemainder() time.Duration {
	followed := time.Since(s.changedAt) / catchUpDivisor
	return s.size - min(max(s.size, -followed), followed)
}

func (s *jumpSum) addJump(size time.Duration) { *s = jumpSum{s.getRemainder() + size, time.Now()} }

// GetExpiryTime is the Clock of decisions that destroy something. They are final, so it advances
// with the monotonic clock, follows a jump slowly, and passes neither Now nor any other plausible clock.
func (b *Bounded) GetExpiryTime() chain.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.Now().Add(-max(b.jumps.getRemainder(), -b.errorBound.low))
}

// ContinueExpiry takes an expiry time of the node's previous process, or zero. No monotonic
// clock has measured the time since then, so what exceeds MaxStoreSkew counts as a jump.
func (b *Bounded) ContinueExpiry(saved chain.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if skipped := time.Duration(b.Now()-saved) - MaxStoreSkew; saved != 0 && skipped > 0 {
		b.jumps.addJump(skipped)
	}
}
