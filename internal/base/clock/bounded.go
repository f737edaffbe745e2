package clock

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// storeResolution is that of the HTTP Date header.
	storeResolution = time.Second
	// driftDivisor bounds the rate at which two clocks diverge to one part in this many.
	driftDivisor = 10_000
	// peerLifetime is how long a peer's reading votes, and maxPeerCount how many do.
	peerLifetime = time.Minute
	maxPeerCount = 8
	// maxReadDuration discards a reading of the machine's clock during which the thread was descheduled.
	maxReadDuration = time.Millisecond
)

// Bounded is a wall clock that one machine cannot move. Commit times never decrease and expiry is
// final, so following a wrong clock even briefly would mislabel later commits and delete history.
//
// It continues its time by the monotonic clock, and changes it only if more machines contradict
// than support it. The machine's own clock is used while it agrees. It is safe for concurrent use.
type Bounded struct {
	machine Clock
	origin  time.Time
	current atomic.Pointer[decision]

	mutex sync.Mutex
	wall  offset
	// store is nil until the store has answered.
	store *reading
	// peers is in order of arrival.
	peers []reading
}

// reading is what one answer showed of a remote clock.
type reading struct {
	interval
	node       string
	receivedAt time.Time
}

// getAgedInterval widens the interval by what the clocks may have drifted since.
func (r reading) getAgedInterval() interval {
	drift := time.Since(r.receivedAt) / driftDivisor
	return interval{r.low - drift, r.high + drift}
}

// NewBounded returns a Bounded that follows machine until the store has answered.
func NewBounded(machine Clock) *Bounded {
	bounded := &Bounded{machine: machine, origin: time.Now(), wall: offset(machine.Now())}
	bounded.current.Store(&decision{bounded.wall, unchecked})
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

// CheckUndisputed returns an error while there is no telling whether the machine's or the store's clock is right.
func (b *Bounded) CheckUndisputed() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.current.Load().confidence != disputed {
		return nil
	}
	return fmt.Errorf("this machine's clock is %s ahead of the store's, expected at most %s either way, and no other node confirms one of them",
		(b.wall - b.store.getMidpoint()).Round(time.Second), maxStoreSkew)
}

// ObserveStore records that the store's clock read storeTime, rounded down to a second,
// between the time.Now values sent and received.
func (b *Bounded) ObserveStore(sent, received, storeTime time.Time) {
	next := b.newReading(sent, received, chain.TimeOf(storeTime), storeResolution)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.store != nil {
		// Answers on both sides of a full second locate it to within a round trip.
		previous := b.store.getAgedInterval()
		if common := (interval{max(previous.low, next.low), min(previous.high, next.high)}); common.low <= common.high {
			next.interval = common
		}
	}
	b.store = &next
	b.runElection()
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
	b.peers = append(slices.DeleteFunc(b.peers, func(peer reading) bool { return peer.node == node }), next)
	b.peers = b.peers[max(0, len(b.peers)-maxPeerCount):]
	if b.store != nil {
		b.runElection()
	}
}

func (b *Bounded) newReading(sent, received time.Time, remoteTime chain.Time, resolution time.Duration) reading {
	remote := offset(remoteTime)
	return reading{interval: interval{remote - received.Sub(b.origin), remote + resolution - sent.Sub(b.origin)}, receivedAt: received}
}

// runElection is called with the mutex held.
func (b *Bounded) runElection() {
	before := time.Since(b.origin)
	if wall := offset(b.machine.Now()) - before; time.Since(b.origin)-before <= maxReadDuration {
		b.wall = wall
	}
	votes := election{previous: *b.current.Load(), wall: b.wall, store: b.store.getAgedInterval()}
	for _, peer := range b.peers {
		if time.Since(peer.receivedAt) <= peerLifetime {
			votes.peers = append(votes.peers, peer.getAgedInterval())
		}
	}
	b.current.Store(new(votes.decide()))
}
