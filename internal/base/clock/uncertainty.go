package clock

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

const (
	// maxLease bounds how far a provisional range reaches into the future. Each extension is a write to the store.
	maxLease = 30 * time.Second
	// maxEndedCount bounds the ended ranges in memory. They are stored with the next pack.
	maxEndedCount = 256
)

// UncertainRange states that a commit with a time from First through Last may
// really have been made at any time up to Offset away from its commit time.
type UncertainRange struct {
	First chain.Time `json:"first"`
	Last  chain.Time `json:"last"`
	// Offset is positive if the commit times may be early, and negative if they may be late.
	Offset time.Duration `json:"offset"`
	// Until is the first timestamp that the range no longer affects. It is zero in a provisional range.
	Until chain.Time `json:"until,omitempty"`
	// Since is the first timestamp that the range affects, or zero. Its commits were really made after that time.
	Since chain.Time `json:"since,omitempty"`
}

// Affects reports whether r may change the last commit at or before timestamp.
func (r UncertainRange) Affects(timestamp chain.Time) bool {
	return timestamp >= r.Since && (r.IsProvisional() || timestamp < r.Until)
}

// IsProvisional reports whether the clocks still disagreed, so that a later version of r may replace it.
func (r UncertainRange) IsProvisional() bool { return r.Until == 0 }

// HasSameDirection reports whether the offsets of r and other have the same sign.
func (r UncertainRange) HasSameDirection(other UncertainRange) bool {
	return (r.Offset < 0) == (other.Offset < 0)
}

// Covers reports whether other adds nothing to r.
func (r UncertainRange) Covers(other UncertainRange) bool {
	if r.Until == r.First && other == (UncertainRange{First: r.First, Last: r.Last, Offset: r.Offset}) {
		return true // Several owners may state the range of a handoff, and one of them has withdrawn it.
	}
	return r.First <= other.First && r.Last >= other.Last &&
		r.HasSameDirection(other) && r.Offset.Abs() >= other.Offset.Abs() &&
		r.IsProvisional() == other.IsProvisional() && r.Until >= other.Until && r.Since <= other.Since
}

// uncertainty turns a node's disputes and jumps into ranges of its commit times.
type uncertainty struct {
	// agreedAt is the node's time at the last reading of the store that ruled out a pause.
	agreedAt     chain.Time
	confirmation confirmation
	// dispute is nil while no plausible clock contradicts the node's time.
	dispute  *dispute
	flapping flapping
	lastJump jump
	ended    []UncertainRange
}

type dispute struct {
	first, leaseEnd chain.Time
	errorBound      interval
	// supportedSince is since when the other nodes have supported this node's time against a store
	// that stepped forward, or the store against such peers, so that only a pause is suspected. It is zero otherwise.
	supportedSince chain.Time
}

type jump struct {
	// first is the earliest commit time that the jump may have falsified. After a jump back,
	// commits keep the last closed time, which may precede the last agreement of the clocks.
	first, from chain.Time
	size        time.Duration
}

// recordError starts, widens or ends the dispute. An election has moved the node's time from before to now.
func (u *uncertainty) recordError(before, now chain.Time, errorBound interval) {
	if errorBound == (interval{}) {
		if end := max(before, now); u.dispute != nil {
			u.addEnded(u.listDisputeRanges(end, end)...)
		}
		u.dispute = nil
		return
	}
	if u.dispute == nil {
		u.dispute = &dispute{first: u.agreedAt, supportedSince: u.agreedAt}
	}
	u.dispute.first = min(u.dispute.first, now)
	// Rounding keeps a drifting clock from changing the range with every reading.
	roundUp := func(size time.Duration) time.Duration { return (size + Resolution - 1).Truncate(Resolution) }
	u.dispute.errorBound = u.dispute.errorBound.extendTo(interval{-roundUp(-errorBound.low), roundUp(errorBound.high)})
}

// recordSupport follows recordError. isSupported states that only a pause of every node would make now wrong.
func (u *uncertainty) recordSupport(now chain.Time, isSupported bool) {
	if current := u.dispute; current != nil && isSupported {
		current.supportedSince = cmp.Or(current.supportedSince, now)
	} else if current != nil {
		current.supportedSince = 0
	}
}

// recordReturn follows a step of the store or a peer back to the node's time, now. It replaces the provisional ranges
// by ones that do not affect the timestamps at which only a pause was suspected.
func (u *uncertainty) recordReturn(now chain.Time) {
	if u.dispute == nil || u.flapping.isActive() {
		return
	}
	u.addEnded(u.listDisputeRanges(now, cmp.Or(u.dispute.supportedSince, now))...)
	u.dispute = nil
}

// recordJump notes that the node's time moved by size, between the times from and to.
// No clock tells whether it was wrong before or after.
func (u *uncertainty) recordJump(from, to chain.Time, size time.Duration) {
	previous := u.lastJump
	before := u.newRange(min(u.agreedAt, to), from, size, max(from, to))
	u.lastJump, u.agreedAt = jump{first: before.First, from: from, size: size}, to
	switch {
	case (previous.size + size).Abs() <= Resolution:
		// This reverts the previous jump, so every time in between was wrong.
		before.First, before.Last = previous.first, max(from, previous.from.Add(Resolution))
		u.lastJump = jump{}
	case size > 0:
		// If the jump is wrong, the skipped timestamps belong to the commits that follow it.
		u.addEnded(UncertainRange{First: to, Last: to.Add(size), Offset: -size, Until: to})
	}
	u.addEnded(before)
}

func (u *uncertainty) addEnded(ranges ...UncertainRange) {
	u.ended = append(u.ended, ranges...)
	u.ended = u.ended[max(0, len(u.ended)-maxEndedCount):]
}

// listRanges returns ranges that cover every uncertain commit time through now.
func (u *uncertainty) listRanges(now chain.Time) []UncertainRange {
	current := u.dispute
	if current == nil {
		return slices.Clone(u.ended)
	}
	if now > current.leaseEnd {
		current.leaseEnd = now.Add(min(max(time.Duration(now-current.first), Resolution), maxLease))
	}
	return slices.Concat(u.ended, u.listDisputeRanges(current.leaseEnd, 0))
}

func (u *uncertainty) listDisputeRanges(last, until chain.Time) (ranges []UncertainRange) {
	for _, bound := range []time.Duration{u.dispute.errorBound.low, u.dispute.errorBound.high} {
		if bound != 0 {
			ranges = append(ranges, u.newRange(u.dispute.first, last, bound, until))
		}
	}
	return ranges
}

// newRange returns a range of commits that followed the last confirmation.
func (u *uncertainty) newRange(first, last chain.Time, bound time.Duration, until chain.Time) UncertainRange {
	uncertain := UncertainRange{First: first, Last: last, Offset: bound, Until: until}
	if bound < 0 {
		uncertain.Since = u.confirmation.time
	}
	return uncertain
}
