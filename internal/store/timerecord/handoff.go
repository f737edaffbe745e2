package timerecord

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

// Slow answers of the store can hide a pause until a tenant has moved. Readers follow only the new owner's stream,
// so that owner publishes a provisional range for the unchecked commits, and replaces it once its own clock is checked.

// UncheckedCommits is a span of commit times before which no answer of the store has shown or ruled out a pause.
// A range replaces the provisional one with the same First, so every copy of a span with that First has the same Last.
type UncheckedCommits struct {
	First, Last chain.Time
	// MaxLag bounds how far those times are behind true time.
	MaxLag time.Duration
	// ClockTime is a reading of the clock that assigned them, taken before the span was sent.
	ClockTime chain.Time
}

// uncheckedSpan is an UncheckedCommits in the recorder of one node.
type uncheckedSpan struct {
	UncheckedCommits
	// since is when the node read ClockTime or received it.
	since Moment
	// isInherited is set for the commits of a former owner, and for those of HoldUnchecked. They have a provisional range.
	isInherited bool
}

// ReadMoment returns the current Moment.
func (r *Recorder) ReadMoment() Moment { return Moment{r.Now(), time.Now()} }

// ListUnchecked returns what the next owner of tenant must check. The tenant has been detached since detachedAt,
// its last commit has headTime, and uncheckedAfter is pack.Times.UncheckedAfter of the pack that published the detachment.
func (r *Recorder) ListUnchecked(
	tenant chain.TenantID, detachedAt time.Time, headTime, uncheckedAfter chain.Time,
) (unchecked []UncheckedCommits) {
	now := Moment{cmp.Or(r.GetComparableTime(), r.Now()), time.Now()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.tenants[tenant]
	if times == nil {
		return nil
	}
	times.unchecked = slices.DeleteFunc(times.unchecked, func(span uncheckedSpan) bool {
		return !span.isInherited && (uncheckedAfter == 0 || span.Last <= uncheckedAfter)
	})
	// The check is read first, because the answer that passes it may add a range.
	if r.IsCheckedSince(detachedAt) && len(r.listUnstored(times, r.ListUncertainRanges())) == 0 {
		return nil
	}
	if first := max(uncheckedAfter, times.uncheckedEnd) + 1; uncheckedAfter != 0 && first <= headTime {
		maxLag := max(time.Duration(r.BoundTrueTime()-now.time), clock.Resolution)
		times.addUnchecked(uncheckedSpan{UncheckedCommits: UncheckedCommits{first, headTime, maxLag, now.time}, since: now})
	}
	for _, span := range times.unchecked {
		span.ClockTime = span.ClockTime.Add(now.monotonic.Sub(span.since.monotonic))
		unchecked = append(unchecked, span.UncheckedCommits)
	}
	return unchecked
}

// InheritUnchecked takes a result of ListUnchecked on the former owner of tenant, which arrived before received.
func (r *Recorder) InheritUnchecked(tenant chain.TenantID, unchecked []UncheckedCommits, received Moment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, commits := range unchecked {
		span := uncheckedSpan{UncheckedCommits: commits, since: received, isInherited: true}
		r.markChanged(tenant, received.time).addUnchecked(span)
	}
}

// HoldUnchecked gives the commits of tenant after uncheckedAfter and through headTime a provisional range
// until the store has checked the clock. It serves packs before format 5, which cannot state an unchecked lag.
func (r *Recorder) HoldUnchecked(tenant chain.TenantID, uncheckedAfter, headTime chain.Time, maxLag time.Duration) {
	now := r.ReadMoment()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.markChanged(tenant, headTime)
	if first := max(uncheckedAfter, times.uncheckedEnd) + 1; first <= headTime {
		commits := UncheckedCommits{first, headTime, maxLag, now.time}
		times.addUnchecked(uncheckedSpan{UncheckedCommits: commits, since: now, isInherited: true})
	}
}

func (t *tenantTimes) addUnchecked(added uncheckedSpan) {
	t.uncheckedEnd = max(t.uncheckedEnd, added.Last)
	t.unchecked = append(slices.DeleteFunc(t.unchecked, func(span uncheckedSpan) bool { return span.First == added.First }), added)
}

func (t *tenantTimes) hasInheritedSpan() bool {
	return slices.ContainsFunc(t.unchecked, func(span uncheckedSpan) bool { return span.isInherited })
}

// settleInherited moves each inherited span that the store has checked to times.held, and
// returns the provisional ranges of the others. It requires the mutex.
func (r *Recorder) settleInherited(times *tenantTimes) (provisional []clock.UncertainRange) {
	times.unchecked = slices.DeleteFunc(times.unchecked, func(span uncheckedSpan) bool {
		if !span.isInherited {
			return false
		}
		uncertain := clock.UncertainRange{First: span.First, Last: span.Last, Offset: span.MaxLag}
		if !r.IsCheckedSince(span.since.monotonic) {
			provisional = append(provisional, uncertain)
			return false
		}
		// Without a pause, the range affects no timestamp.
		if uncertain.Until = span.First; span.measureLag(r.ListUncertainRanges()) > clock.Resolution {
			uncertain.Until = span.Last.Add(span.MaxLag)
		}
		times.held = clock.MergeRanges(times.held, []clock.UncertainRange{uncertain})
		return true
	})
	return provisional
}

// measureLag returns how far the former owner's clock may have been behind at the handoff, given this node's ranges.
func (s uncheckedSpan) measureLag(nodeRanges []clock.UncertainRange) time.Duration {
	var ownLag time.Duration
	for _, uncertain := range nodeRanges {
		if !(timeSpan{s.since.time, s.since.time}).excludesRange(uncertain) {
			ownLag = max(ownLag, uncertain.Offset)
		}
	}
	return time.Duration(s.since.time-s.ClockTime) + ownLag
}
