package clock

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	// maxReadDuration discards a reading of the machine's clock during which the thread was descheduled.
	maxReadDuration = time.Millisecond
	// jumpDelayDivisor makes a node without peers wait for one part in this many of a jump before it follows.
	// After a wrong jump, commit times stand still for as long as the jump was.
	jumpDelayDivisor = 1000
)

// Bounded is a wall clock that one machine cannot move. Commit times never decrease and expiry is
// final, so following a wrong clock even briefly would mislabel later commits and delete history.
//
// It continues its time by the monotonic clock, and changes it only if more machines contradict
// than support it. The machine's own clock is used while it agrees. That vote can be wrong, so
// Bounded also lists the times that are uncertain. It is safe for concurrent use.
type Bounded struct {
	machine Clock
	origin  time.Time
	current atomic.Pointer[decision]
	stepped contextutil.Signal

	mutex    sync.Mutex
	readings readings
	answered contextutil.Broadcast
	// jumpProposedAt is zero unless the last election proposed a jump that has to wait.
	jumpProposedAt time.Time
	errorBound     interval
	uncertainty    uncertainty
	jumps          jumpSum
	// anchoredOffset continues the time of the previous process by the machine's uptime. It is zero after a reboot.
	anchoredOffset offset
}

// NewBounded returns a Bounded that follows machine until the store has answered.
func NewBounded(machine Clock) *Bounded {
	bounded := &Bounded{machine: machine, origin: time.Now(), stepped: contextutil.NewSignal()}
	bounded.readings.wall = offset(machine.Now())
	bounded.current.Store(&decision{bounded.readings.wall, unchecked})
	return bounded
}

// Now returns the current time. It is a Clock.
func (b *Bounded) Now() chain.Time {
	now, _ := b.readClocks()
	return now
}

// MeasureMachineError returns how far the machine's clock is ahead, or zero while it is used.
func (b *Bounded) MeasureMachineError() time.Duration {
	now, machineTime := b.readClocks()
	return time.Duration(machineTime - now)
}

func (b *Bounded) readClocks() (now, machineTime chain.Time) {
	for {
		before := time.Since(b.origin)
		machineTime = b.machine.Now()
		now = chain.Time(before + b.current.Load().offset)
		if time.Duration(machineTime-now).Abs() <= tolerance {
			return machineTime, machineTime
		}
		if time.Since(b.origin)-before <= maxReadDuration {
			return now, machineTime
		}
	}
}

// MeasureStoreError returns how far the store's clock is ahead, or zero while it is within Resolution.
func (b *Bounded) MeasureStoreError() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if store, elected := b.readings.store, b.current.Load().offset; store != nil && store.contradicts(elected) {
		return store.getMidpoint() - elected
	}
	return 0
}

// MeasureUncertainty returns how far Now may be from the true time, or zero if no plausible clock contradicts it.
func (b *Bounded) MeasureUncertainty() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(-b.errorBound.low, b.errorBound.high)
}

// ListUncertainRanges returns the ranges that hold every uncertain result of Now so far.
func (b *Bounded) ListUncertainRanges() []UncertainRange {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.uncertainty.listRanges(b.Now())
}

// GetConfirmedTime returns the last time on which the store and every plausible clock agreed, or zero.
func (b *Bounded) GetConfirmedTime() chain.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.uncertainty.confirmation.time
}

// ContinueConfirmedTime takes a result of GetConfirmedTime in the node's previous process.
// It precedes the first answer of the store.
func (b *Bounded) ContinueConfirmedTime(saved chain.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.uncertainty.confirmation = cmp.Or(b.uncertainty.confirmation, confirmation{saved, offset(saved)})
}

// CheckUndisputed returns an error while the machine's and the store's clocks differ by
// over MaxStoreSkew and there is no telling which is right.
func (b *Bounded) CheckUndisputed() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	store, wall := b.readings.store, b.readings.wall
	if b.current.Load().confidence != unconfirmed || store.getDistance(wall) <= MaxStoreSkew {
		return nil
	}
	return fmt.Errorf("this machine's clock is %s ahead of the store's, expected at most %s either way, "+
		"and no other node confirms one of them", (wall - store.getMidpoint()).Round(time.Second), MaxStoreSkew)
}

// WaitForStep waits until the machine's or the store's clock steps, or ctx ends. It returns the peers whose
// readings precede the step. Only a new reading tells whether the monotonic clock stopped instead.
func (b *Bounded) WaitForStep(ctx context.Context) (outdatedPeers []string) {
	if !contextutil.WaitForEvent(ctx, b.stepped) {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readings.listOutdatedPeers()
}

// ObserveStore records that the store's clock read storeTime, rounded down to a second,
// between the time.Now values sent and received.
func (b *Bounded) ObserveStore(sent, received, storeTime time.Time) {
	next := b.newReading(sent, received, chain.TimeOf(storeTime), Resolution)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readWall()
	if hasChanged, hasStepped := b.readings.setStore(next, b.current.Load()); hasChanged {
		b.stepped.Notify()
		if hasStepped && !next.contradicts(b.current.Load().offset) {
			b.uncertainty.recordReturn(b.Now())
		}
	}
	b.runElection()
	elected := b.current.Load().offset
	b.readings.recordAnswer(next, elected)
	b.answered.NotifyAll()
	if next.contradicts(elected) || b.errorBound != (interval{}) {
		return
	}
	sentTime := chain.Time(sent.Sub(b.origin) + elected)
	b.uncertainty.confirmation = confirmation{min(sentTime, chain.TimeOf(storeTime).Add(Resolution)), elected}
	if next.rulesOutPause(elected) {
		b.uncertainty.agreedAt = sentTime
	}
}

// ObservePeer is ObserveStore for the clock of another node's machine. A zero peerTime is no reading.
func (b *Bounded) ObservePeer(node string, sent, received time.Time, peerTime chain.Time) {
	if peerTime == 0 {
		return
	}
	next := b.newReading(sent, received, peerTime, 0)
	next.node = node
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readWall()
	current := b.current.Load()
	hasReturned := b.readings.addPeer(next, current)
	if b.readings.store == nil {
		return
	}
	if hasReturned && !b.readings.store.contradicts(current.offset) {
		b.uncertainty.recordReturn(b.Now())
	}
	b.runElection()
}

func (b *Bounded) newReading(sent, received time.Time, remoteTime chain.Time, resolution time.Duration) reading {
	remote := offset(remoteTime)
	bounds := interval{remote - received.Sub(b.origin), remote + resolution - sent.Sub(b.origin)}
	return reading{interval: bounds, sentAt: sent, receivedAt: received}
}

// readWall is called with the mutex held.
func (b *Bounded) readWall() {
	before := time.Since(b.origin)
	wall := offset(b.machine.Now()) - before
	if time.Since(b.origin)-before <= maxReadDuration && b.readings.setWall(wall) {
		b.stepped.Notify()
	}
}

// runElection is called with the mutex held.
func (b *Bounded) runElection() {
	previous := *b.current.Load()
	votes := b.readings.newElection(previous)
	if !b.uncertainty.confirmation.isRefutedBy(votes) {
		votes.confirmation = b.uncertainty.confirmation
	}
	next := votes.decide()
	if b.uncertainty.confirmation = votes.confirmation; votes.confirmation.excludes(interval{next.offset, next.offset}) {
		b.uncertainty.confirmation = confirmation{}
	}
	size := next.offset - previous.offset
	isJump := previous.confidence == confirmed && size.Abs() > Resolution
	if isJump && len(votes.peers) == 0 && b.delayJump(size) {
		next, isJump = previous, false
	} else {
		b.jumpProposedAt = time.Time{}
	}
	// A concurrent call of Now may use either offset between these two readings.
	startTime := time.Since(b.origin)
	b.current.Store(&next)
	endTime := time.Since(b.origin)

	if previous.confidence == unchecked {
		b.uncertainty.agreedAt = chain.Time(startTime + next.offset)
	}
	if isJump {
		// The monotonic clock does not support the new time, so the store's step no longer proves the store wrong.
		b.readings.hasStoreStepped, votes.hasStoreStepped = false, false
	}
	lastOld, firstNew := chain.Time(endTime+previous.offset), chain.Time(startTime+next.offset)
	if previous.confidence == unconfirmed && next.confidence == confirmed && size > Resolution {
		// A peer has replaced the provisional time, whose error bound does not apply to later commits.
		b.uncertainty.recordError(lastOld, firstNew, interval{})
		b.uncertainty.agreedAt = firstNew
	}
	disputedBound := votes.boundError(next)
	b.errorBound = b.uncertainty.debounceError(disputedBound.extendTo(votes.boundPause(next.offset)))
	b.uncertainty.recordError(lastOld, firstNew, b.errorBound)
	b.uncertainty.recordSupport(max(lastOld, firstNew), disputedBound == interval{} && !isJump)
	if previous.confidence == unchecked {
		b.recordStepSinceAnchor(firstNew, next.offset)
	}
	if isJump {
		// Now returns the machine's time, which is up to tolerance away from the elected one.
		b.uncertainty.recordJump(lastOld.Add(tolerance), firstNew.Add(-tolerance), size)
		b.jumps.addJump(size)
	}
}

// delayJump reports whether a jump by size has not been proposed for long enough.
func (b *Bounded) delayJump(size time.Duration) bool {
	if b.jumpProposedAt.IsZero() {
		b.jumpProposedAt = time.Now()
	}
	return time.Since(b.jumpProposedAt) < (size.Abs() / jumpDelayDivisor).Truncate(time.Second)
}
