package clock

import (
	"slices"
	"time"
)

const (
	// driftDivisor bounds the rate at which two clocks diverge to one part in this many.
	driftDivisor = 10_000
	// SlewDivisor bounds the rate at which a time daemon slews both clocks of a machine. chrony's default is one part in 12.
	SlewDivisor = 10
	// peerLifetime is how long a peer's reading votes, and maxPeerCount how many do.
	peerLifetime = time.Minute
	maxPeerCount = 8
	// outdatedLifetime is how long after a step an earlier reading votes, while the peer is asked again.
	outdatedLifetime = 2 * time.Second
)

// reading is what one answer showed of a remote clock.
type reading struct {
	interval
	node               string
	sentAt, receivedAt time.Time
	// outdatedAt is the time of the first step after a peer's reading, or zero.
	outdatedAt time.Time
	// hasStepped is set while a peer's clock contradicts the node's time, which it has left in one step.
	hasStepped bool
}

// getAgedInterval widens the interval by what the clocks may have drifted since.
func (r reading) getAgedInterval() interval {
	drift := time.Since(r.receivedAt) / driftDivisor
	return interval{r.low - drift, r.high + drift}
}

// isStepFrom reports whether no slew of this machine explains the change since previous, an earlier reading of the
// same clock. A step back proves that clock wrong, so it counts only if the remote time itself has decreased, which
// no rate of this machine's clock can cause. After a step forward, a pause of this machine stays suspected anyway.
func (r reading) isStepFrom(previous reading) bool {
	aged, elapsed := previous.getAgedInterval(), r.receivedAt.Sub(previous.sentAt)
	return aged.low-r.high > max(elapsed, Resolution) || r.low-aged.high > max(elapsed/SlewDivisor, Resolution)
}

func (r reading) isOutdated() bool { return !r.outdatedAt.IsZero() }

func (r reading) hasExpired() bool {
	return time.Since(r.receivedAt) > peerLifetime || (r.isOutdated() && time.Since(r.outdatedAt) > outdatedLifetime)
}

// readings holds what a node last saw of each clock.
type readings struct {
	wall offset
	// wallSteppedAt is when the last step of wall was noticed.
	wallSteppedAt time.Time
	// replica is the time of a log replica that was ahead of this node's, since replicaSteppedAt.
	replica          offset
	replicaSteppedAt time.Time
	// answeredAt is when the last request that the store answered was sent.
	// checkedAt is the same for an answer that showed a pause, or ruled one out.
	answeredAt, checkedAt time.Time
	// answeredHigh is the upper bound of the store's offset that the answer at answeredAt gives by itself.
	answeredHigh offset
	// store is nil until the store has answered.
	store           *reading
	hasStoreStepped bool
	// peers is in order of arrival.
	peers []reading
}

// setWall reports whether the machine's clock has stepped.
func (r *readings) setWall(wall offset) (hasStepped bool) {
	if hasStepped = (wall - r.wall).Abs() > tolerance; hasStepped {
		r.wallSteppedAt = time.Now()
		r.markPeersOutdated()
	}
	r.wall = wall
	return hasStepped
}

// setStore reports whether the offset of the store's clock has changed by over Resolution,
// and whether that is a step. See isStepFrom.
func (r *readings) setStore(next reading, current *decision) (hasChanged, hasStepped bool) {
	if r.store == nil {
		r.store = &next
		return false, false
	}
	previous := r.store.getAgedInterval()
	common := interval{max(previous.low, next.low), min(previous.high, next.high)}
	if common.low <= common.high {
		// Answers on both sides of a full second locate it to within a round trip.
		next.interval = common
	} else if next.sentAt.Before(r.store.sentAt) {
		return false, false // A slow answer from before the change.
	}
	if hasChanged = common.low-common.high > Resolution; hasChanged {
		hasStepped = next.isStepFrom(*r.store)
		r.markPeersOutdated()
	}
	if !previous.contradicts(current.offset) {
		r.hasStoreStepped = hasStepped && current.confidence == confirmed
	}
	r.store = &next
	return hasChanged, hasStepped
}

// recordAnswer follows setStore and the election.
func (r *readings) recordAnswer(answer reading, elected offset) {
	if answer.sentAt.After(r.answeredAt) {
		r.answeredAt, r.answeredHigh = answer.sentAt, answer.high
	}
	if answer.sentAt.After(r.checkedAt) && (answer.rulesOutPause(elected) || r.store.contradicts(elected)) {
		r.checkedAt = answer.sentAt
	}
}

// addPeer reports whether the peer's clock has returned to the node's time in one step, after it had left that in one.
func (r *readings) addPeer(next reading, current *decision) (hasReturned bool) {
	index := slices.IndexFunc(r.peers, func(peer reading) bool { return peer.node == next.node })
	if index >= 0 && current.confidence == confirmed {
		previous := r.peers[index]
		if next.contradicts(current.offset) {
			next.hasStepped = previous.hasStepped || !previous.contradicts(current.offset) && next.isStepFrom(previous)
		} else {
			hasReturned = previous.hasStepped && next.isStepFrom(previous)
		}
	}
	r.peers = append(slices.DeleteFunc(r.peers, func(peer reading) bool { return peer.node == next.node }), next)
	r.peers = r.peers[max(0, len(r.peers)-maxPeerCount):]
	return hasReturned
}

// markPeersOutdated follows a step. If the monotonic clock stopped instead, every earlier reading is wrong.
func (r *readings) markPeersOutdated() {
	for index := range r.peers {
		if peer := &r.peers[index]; !peer.isOutdated() {
			peer.outdatedAt = time.Now()
		}
	}
}

func (r *readings) listOutdatedPeers() (nodes []string) {
	for _, peer := range r.peers {
		if peer.isOutdated() {
			nodes = append(nodes, peer.node)
		}
	}
	return nodes
}

func (r *readings) newElection(previous decision) election {
	r.peers = slices.DeleteFunc(r.peers, reading.hasExpired)
	votes := election{previous: previous, wall: r.wall, store: r.store.getAgedInterval(), hasStoreStepped: r.hasStoreStepped}
	for _, peer := range r.peers {
		votes.peers = append(votes.peers, peer.getAgedInterval())
		if peer.isOutdated() {
			votes.outdatedCount++
		} else if peer.hasStepped {
			votes.steppedCount++
		}
	}
	return votes
}
