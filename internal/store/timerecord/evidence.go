package timerecord

import (
	"math"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// ClockEvidence is what the processes that survive a log's writer know of its clock. The zero value is no evidence.
type ClockEvidence struct {
	// CheckedTime is a commit time through which the writer's clock was not behind, or has stored ranges.
	CheckedTime chain.Time
	// MembersSince, if not zero, is the time since which every member has run with a clock that was not behind.
	// Each later write has waited for the time of one of them, so the log has the bound of any pause before it.
	MembersSince chain.Time
}

// findFirstUnchecked returns the first time in span at which e allows a commit after an unnoticed pause.
func (e ClockEvidence) findFirstUnchecked(span timeSpan) (first chain.Time, isFound bool) {
	if e.CheckedTime >= span.last {
		return 0, false
	}
	first = max(span.first, e.CheckedTime+1)
	return first, e.MembersSince == 0 || first < e.MembersSince
}

// Moment is one reading of the node's time and of the monotonic clock.
type Moment struct {
	time      chain.Time
	monotonic time.Time
}

// GetComparableTime returns the time that a log replica compares with its own, or zero. It leaves out the forward
// jumps whose ranges are not stored, which would hide that earlier commits were behind. It takes no lock.
func (r *Recorder) GetComparableTime() chain.Time {
	last := r.lastComplete.Load()
	if last == nil {
		return 0
	}
	return min(r.Now(), last.time.Add(time.Since(last.monotonic)))
}

// FindLastLagTime returns a time after which the node's clock is not known to have been behind.
func (r *Recorder) FindLastLagTime() (last chain.Time) {
	if r.BoundError().Behind > 0 {
		return math.MaxInt64
	}
	for _, uncertain := range r.ListUncertainRanges() {
		if uncertain.Offset > 0 {
			last = max(last, uncertain.Last.Add(clock.Resolution))
		}
	}
	return last
}
