package clock

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// catchUpDivisor lets GetExpiryTime make up a jump by one part in this many of the elapsed time.
	catchUpDivisor = 10
	// maxJumpCount bounds a jumpSum. Beyond it the two oldest jumps are merged.
	maxJumpCount = 256
)

// CutoffFinder returns the latest time of which it is certain that period has passed since.
type CutoffFinder func(period time.Duration) chain.Time

// jumpSum holds the node's forward jumps that were not reverted, oldest first. No monotonic clock confirms them.
type jumpSum []forwardJump

type forwardJump struct {
	size     time.Duration
	jumpedAt time.Time
	// isDowntime is set for the time between two processes, which is a jump only if every clock was stepped meanwhile.
	isDowntime bool
}

// addJump lets a jump back revert only earlier jumps. It may be a correction, which justifies no later jump forward.
func (s *jumpSum) addJump(size time.Duration) {
	jumps := append(*s, forwardJump{size: size, jumpedAt: time.Now()})
	for len(jumps) > 0 && jumps[len(jumps)-1].size <= 0 {
		last := len(jumps) - 1
		if last > 0 {
			jumps[last-1].size += jumps[last].size
		}
		jumps = jumps[:last]
	}
	if len(jumps) > maxJumpCount {
		jumps[1].size += jumps[0].size
		jumps = jumps[1:]
	}
	*s = jumps
}

// FindCutoff is a CutoffFinder. Expiry is final, so it takes the earliest plausible clock, and
// counts no jump as elapsed time. A jump older than period does not matter: what precedes it is old enough.
func (b *Bounded) FindCutoff(period time.Duration) chain.Time {
	return b.findCutoff(period, true)
}

// FindLifetimeCutoff is FindCutoff for the deletion of a fork. That can be undone, so the node's downtime counts as elapsed.
func (b *Bounded) FindLifetimeCutoff(period time.Duration) chain.Time {
	return b.findCutoff(period, false)
}

func (b *Bounded) findCutoff(period time.Duration, subtractsDowntime bool) chain.Time {
	return b.subtractJumps(func(jump forwardJump) time.Duration {
		if time.Since(jump.jumpedAt) >= period || jump.isDowntime && !subtractsDowntime {
			return 0
		}
		return jump.size
	}).Add(-period)
}

// GetExpiryTime is the Clock of final decisions whose period is unknown, so it follows a jump slowly.
func (b *Bounded) GetExpiryTime() chain.Time {
	return b.subtractJumps(func(jump forwardJump) time.Duration {
		return max(jump.size-time.Since(jump.jumpedAt)/catchUpDivisor, 0)
	})
}

// subtractJumps returns Now less the remainder of each jump, or any earlier plausible time.
func (b *Bounded) subtractJumps(getRemainder func(forwardJump) time.Duration) chain.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var lag time.Duration
	for _, forward := range b.jumps {
		lag += getRemainder(forward)
	}
	return b.Now().Add(-max(lag, -b.errorBound.low))
}

// ContinueExpiry takes an expiry time of the node's previous process, or zero.
// No monotonic clock has measured the time since then, so all of it counts as a jump.
func (b *Bounded) ContinueExpiry(saved chain.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if skipped := time.Duration(b.Now() - saved); saved != 0 && skipped > 0 {
		b.jumps = append(b.jumps, forwardJump{size: skipped, jumpedAt: time.Now(), isDowntime: true})
	}
}
