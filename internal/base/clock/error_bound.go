package clock

import (
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ErrorBound states that the true time may be up to Ahead before a reading of the clock, or up to Behind after it.
type ErrorBound struct{ Ahead, Behind time.Duration }

// BoundError returns the possible error of Now. Unlike the uncertain ranges, it includes a suspension
// that only the machine's clock or a log replica has shown so far.
func (b *Bounded) BoundError() ErrorBound {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bound := b.errorBound.extendTo(interval{0, b.measureUncheckedStep()})
	// The last jump added at most two ranges.
	for _, ended := range b.uncertainty.ended[max(0, len(b.uncertainty.ended)-2):] {
		if b.Now() <= ended.Last {
			bound = bound.extendTo(interval{ended.Offset, ended.Offset})
		}
	}
	// If a jump back was wrong, true time has moved on while commit times stand still.
	if backwardStep := b.measureBackwardStep(); backwardStep != 0 {
		bound = bound.extendTo(interval{0, time.Duration(b.Now()-b.uncertainty.lastJump.from) + backwardStep + Resolution})
	}
	return ErrorBound{Ahead: -bound.low, Behind: bound.high}
}

// MeasureBackwardStep returns the size of the last jump if it was backwards, and Now has not made it up yet.
func (b *Bounded) MeasureBackwardStep() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.measureBackwardStep()
}

func (b *Bounded) measureBackwardStep() time.Duration {
	if last := b.uncertainty.lastJump; last.size < 0 && b.Now() <= last.from {
		return -last.size
	}
	return 0
}

// ObserveReplica records that the time of a log replica has reached replicaTime. Every commit
// waits for a replica, so that shows a pause of this machine's clocks before a commit is acknowledged.
func (b *Bounded) ObserveReplica(replicaTime chain.Time) {
	if replicaTime <= b.Now().Add(Resolution) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	replica, readings := offset(replicaTime)-time.Since(b.origin), &b.readings
	// A delayed message shows too little of a step, so it replaces only one that the store has checked.
	change := replica - readings.replica
	if change > tolerance || change < -Resolution && readings.replicaSteppedAt.Before(readings.checkedAt) {
		readings.replica, readings.replicaSteppedAt = replica, time.Now()
	}
}

// WatchAnswers returns when the last request that the store has answered was sent, and a channel that the next answer closes.
func (b *Bounded) WatchAnswers() (answeredAt time.Time, nextAnswer <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readings.answeredAt, b.answered.GetChannel()
}

// BoundTrueTime returns the latest true time that the last answer of the store allows, however slow it was.
func (b *Bounded) BoundTrueTime() chain.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return chain.Time(time.Since(b.origin) + b.readings.answeredHigh)
}

// IsCheckedSince reports whether the answer to a request that was sent at or after startTime has shown a pause, or ruled one out.
func (b *Bounded) IsCheckedSince(startTime time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.readings.checkedAt.Before(startTime)
}

// HasUncheckedStep reports whether only an answer of the store can tell a suspension from a wrong clock.
func (b *Bounded) HasUncheckedStep() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.measureUncheckedStep() != 0
}

// measureUncheckedStep is called with the mutex held.
func (b *Bounded) measureUncheckedStep() time.Duration {
	return max(b.measureWallStep(), b.measureReplicaStep())
}

// measureReplicaStep returns how far a replica is ahead, or zero once the store has checked that or the error bound covers it.
func (b *Bounded) measureReplicaStep() time.Duration {
	step := b.readings.replica - b.current.Load().offset
	if step <= max(Resolution, b.errorBound.high) || b.readings.store == nil || b.readings.replicaSteppedAt.Before(b.readings.checkedAt) {
		return 0
	}
	return step
}

// measureWallStep returns how far the machine's clock has stepped ahead, or zero once
// the store has checked or a peer has refuted the step.
func (b *Bounded) measureWallStep() time.Duration {
	b.readWall()
	readings, elected := &b.readings, b.current.Load().offset
	refutesStep := func(peer reading) bool {
		return !peer.sentAt.Before(readings.wallSteppedAt) && !peer.contradicts(elected)
	}
	step := readings.wall - elected
	if step <= Resolution || readings.store == nil || !readings.checkedAt.Before(readings.wallSteppedAt) ||
		slices.ContainsFunc(readings.peers, refutesStep) {
		return 0
	}
	return step
}
