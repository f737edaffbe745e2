package clock

import (
	"slices"
	"time"
)

// ErrorBound states that the true time may be up to Ahead before a reading of the clock, or up to Behind after it.
type ErrorBound struct{ Ahead, Behind time.Duration }

// BoundError returns the possible error of Now. Unlike the uncertain ranges, it includes a suspension
// that only the machine's clock has shown so far.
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
	if setback := b.measureSetback(); setback != 0 {
		bound = bound.extendTo(interval{0, time.Duration(b.Now()-b.uncertainty.lastJump.from) + setback + Resolution})
	}
	return ErrorBound{Ahead: -bound.low, Behind: bound.high}
}

// MeasureSetback returns the size of the last jump if it was backwards, and Now has not made it up yet.
func (b *Bounded) MeasureSetback() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.measureSetback()
}

func (b *Bounded) measureSetback() time.Duration {
	if last := b.uncertainty.lastJump; last.size < 0 && b.Now() <= last.from {
		return -last.size
	}
	return 0
}

// HasUncheckedStep reports whether only an answer of the store can tell a suspension from a wrong machine clock.
func (b *Bounded) HasUncheckedStep() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.measureUncheckedStep() != 0
}

// measureUncheckedStep returns how far the machine's clock has stepped ahead, or zero once
// the store has answered or a peer has refuted the step. It is called with the mutex held.
func (b *Bounded) measureUncheckedStep() time.Duration {
	b.readWall()
	readings, elected := &b.readings, b.current.Load().offset
	followsStep := func(remote reading) bool { return !remote.sentAt.Before(readings.wallSteppedAt) }
	refutesStep := func(peer reading) bool { return followsStep(peer) && !peer.contradicts(elected) }
	step := readings.wall - elected
	if step <= Resolution || readings.store == nil || followsStep(*readings.store) ||
		slices.ContainsFunc(readings.peers, refutesStep) {
		return 0
	}
	return step
}
