package clock

import (
	"slices"
	"time"
)

const (
	// Resolution is that of the store's Date header. Smaller disagreements and jumps are not recorded.
	Resolution = time.Second
	// MaxStoreSkew is the difference from the store's clock at which S3 refuses a request.
	MaxStoreSkew = 15 * time.Minute
	// tolerance is the difference up to which a clock votes for a time.
	tolerance = 100 * time.Millisecond
	// MaxUnnoticedPause is how far the store may be ahead of a node that it has checked.
	MaxUnnoticedPause = Resolution + tolerance
	// minRemoteJumpVoteCount exceeds the two votes of a machine that runs both a node and the store.
	minRemoteJumpVoteCount = 3
)

// An offset is a wall time in nanoseconds less the node's monotonic time. It stays constant while a clock runs evenly.
type offset = time.Duration

// interval bounds the offset of a remote clock.
type interval struct{ low, high offset }

func (i interval) getMidpoint() offset { return i.low + (i.high-i.low)/2 }

func (i interval) getDistance(candidate offset) time.Duration {
	return max(i.low-candidate, candidate-i.high, 0)
}

func (i interval) contradicts(candidate offset) bool { return i.getDistance(candidate) > Resolution }

// rulesOutPause reports whether the clock is at most Resolution ahead of candidate. The wide interval of a slow answer does not.
func (i interval) rulesOutPause(candidate offset) bool {
	return i.high-candidate <= MaxUnnoticedPause
}

func (i interval) extendTo(other interval) interval {
	return interval{min(i.low, other.low), max(i.high, other.high)}
}

// confidence states what supports the offset that a node uses.
type confidence int

const (
	// unchecked is the machine's clock, before any answer of the store.
	unchecked confidence = iota
	// unconfirmed is the earlier of the machine's and the store's clocks, which differ with no third to decide.
	// It is not before the last confirmation.
	unconfirmed
	// confirmed is or was the time of two machines. From then on the monotonic clock continues it.
	confirmed
)

// decision is the result of an election.
type decision struct {
	offset     offset
	confidence confidence
}

// election holds one vote for each machine: this one, the store and every recently heard peer.
type election struct {
	previous     decision
	confirmation confirmation
	wall         offset
	store        interval
	// hasStoreStepped is set if the store's clock left the node's time in one step, and not by drifting.
	hasStoreStepped bool
	// peers is in order of arrival. The first outdatedCount precede the last step of wall or store.
	peers         []interval
	outdatedCount int
	// steppedCount is how many of the other peers left the node's time in one step.
	steppedCount int
}

// decide returns the offset with the most votes. A tie keeps a confirmed offset.
func (e election) decide() decision {
	best, bestCount := e.store.getMidpoint(), 0
	for _, candidate := range e.listCandidates() {
		if count := e.countVotes(candidate); count > bestCount && !e.isUnprovedJump(candidate, count) {
			best, bestCount = candidate, count
		}
	}
	switch {
	case bestCount >= 2 || e.previous.confidence == confirmed:
		return decision{best, confirmed}
	case !e.store.contradicts(e.wall):
		return decision{e.wall, confirmed}
	}
	// Commit times can follow a correction forwards, but not backwards.
	return decision{max(min(e.wall, e.store.getMidpoint()), e.confirmation.offset), unconfirmed}
}

// isUnprovedJump reports whether candidate is far ahead on what may be the vote of one other machine.
func (e election) isUnprovedJump(candidate offset, voteCount int) bool {
	return e.previous.confidence == confirmed && candidate-e.previous.offset > MaxStoreSkew &&
		(candidate-e.wall).Abs() > tolerance && voteCount < minRemoteJumpVoteCount
}

// listCandidates returns the eligible offsets in order of preference.
func (e election) listCandidates() []offset {
	others := []offset{e.wall}
	for _, peer := range e.peers {
		others = append(others, peer.getMidpoint())
	}
	others = append(others, e.store.getMidpoint())
	maxDistance := MaxStoreSkew
	if e.previous.confidence == confirmed && !e.store.contradicts(e.previous.offset) {
		// The store and the monotonic clock are independent, whereas all nodes may share a time server.
		maxDistance = Resolution
	}
	others = slices.DeleteFunc(others, func(candidate offset) bool { return e.store.getDistance(candidate) > maxDistance })
	if e.previous.confidence != confirmed {
		return slices.DeleteFunc(others, func(candidate offset) bool { return e.confirmation.excludes(interval{candidate, candidate}) })
	}
	if (e.wall - e.previous.offset).Abs() <= tolerance {
		return append([]offset{e.wall}, others...)
	}
	return append([]offset{e.previous.offset}, others...)
}

func (e election) countVotes(candidate offset) (count int) {
	// This machine has one vote, for its wall clock and for its monotonic clock alike.
	continuesPrevious := e.previous.confidence == confirmed && (candidate-e.previous.offset).Abs() <= tolerance
	if continuesPrevious || (candidate-e.wall).Abs() <= tolerance {
		count++
	}
	for _, remote := range append([]interval{e.store}, e.peers...) {
		if remote.getDistance(candidate) <= tolerance {
			count++
		}
	}
	return count
}

// boundPause returns how far the true time is after elected if every node was paused with its wall
// clock. That looks like a forward step of the store, which the other nodes then seem to refute.
// If the store was paused with this machine, it looks like a forward step of every other node.
func (e election) boundPause(elected offset) interval {
	bound := interval{0, e.boundPeerError(elected).high}
	if e.store.contradicts(elected) {
		bound.high = max(bound.high, e.store.high-elected)
	}
	return bound
}

// boundError returns how far the true time may be from next.offset, according to the clocks that contradict
// it and are not known to be wrong. The result includes zero, and is zero if there is no such clock.
func (e election) boundError(next decision) interval {
	elected := next.offset
	agrees := func(remote interval) bool { return !remote.contradicts(elected) }
	wall, hasPeerSupport := interval{e.wall, e.wall}, slices.ContainsFunc(e.peers, agrees)
	if !agrees(wall) {
		// After a suspension, the earlier readings are as late as the monotonic clock.
		hasPeerSupport = slices.ContainsFunc(e.peers[e.outdatedCount:], agrees)
	}
	// A pause of this machine looks like a forward step of every other clock. It explains no other step.
	isStoreWrong := e.hasStoreStepped && (hasPeerSupport || (agrees(wall) && e.store.high < elected))
	plausible := interval{elected, elected}
	isStorePlausible := !agrees(e.store) && !isStoreWrong
	if isStorePlausible {
		plausible = plausible.extendTo(e.store)
	}
	// An unconfirmed time may be the store's alone, which refutes no other clock.
	if !agrees(wall) && (isStorePlausible || next.confidence == unconfirmed) {
		plausible = plausible.extendTo(wall)
	}
	bound := interval{plausible.low - elected, plausible.high - elected}
	if !e.haveAllPeersStepped() {
		bound = bound.extendTo(e.boundPeerError(elected))
	}
	return bound
}

// boundPeerError is boundError for the other nodes, if all of them contradict this machine.
// The store may run on this machine, so its agreement does not refute them.
func (e election) boundPeerError(elected offset) (bound interval) {
	agrees := func(remote interval) bool { return !remote.contradicts(elected) }
	if recent := e.peers[e.outdatedCount:]; len(recent) >= 2 && !slices.ContainsFunc(e.peers, agrees) && agrees(interval{e.wall, e.wall}) {
		for _, peer := range recent {
			bound = bound.extendTo(interval{peer.low - elected, peer.high - elected})
		}
	}
	return bound
}

// haveAllPeersStepped reports whether only a pause of this machine could make the recent peers right.
func (e election) haveAllPeersStepped() bool { return e.steppedCount == len(e.peers)-e.outdatedCount }
