package clock

import (
	"slices"
	"time"
)

const (
	// tolerance is the difference up to which two clocks agree.
	tolerance = 100 * time.Millisecond
	// maxStoreSkew is the difference from the store's clock at which S3 refuses a request.
	// No majority moves a node further from the store, since a fleet shares its time servers.
	maxStoreSkew = 15 * time.Minute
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

// confidence states what supports the offset that a node uses.
type confidence int

const (
	// unchecked is the machine's clock, before any answer of the store.
	unchecked confidence = iota
	// disputed is the earlier of two clocks that differ by over maxStoreSkew, with no third to decide.
	disputed
	// storeOnly is the store's clock, which no other confirms.
	storeOnly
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
	previous decision
	wall     offset
	store    interval
	peers    []interval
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
	case e.store.getDistance(e.wall) > maxStoreSkew:
		// A late time expires history for good, and an early one does not.
		return decision{min(e.wall, e.store.getMidpoint()), disputed}
	}
	return decision{e.store.getMidpoint(), storeOnly}
}

// isUnprovedJump reports whether candidate would expire history on what may be the word of one other machine.
func (e election) isUnprovedJump(candidate offset, voteCount int) bool {
	return e.previous.confidence == confirmed && candidate-e.previous.offset > maxStoreSkew &&
		(candidate-e.wall).Abs() > tolerance && voteCount < minRemoteJumpVoteCount
}

// listCandidates returns the eligible offsets in order of preference.
func (e election) listCandidates() []offset {
	others := []offset{e.wall}
	for _, peer := range e.peers {
		others = append(others, peer.getMidpoint())
	}
	others = append(others, e.store.getMidpoint())
	others = slices.DeleteFunc(others, func(candidate offset) bool { return e.store.getDistance(candidate) > maxStoreSkew })
	if e.previous.confidence != confirmed {
		return others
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
