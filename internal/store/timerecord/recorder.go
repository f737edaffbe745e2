package timerecord

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// tenantLifetime is for how long after its last commit a tenant is remembered, in case a jump is reverted.
	tenantLifetime = 30 * 24 * time.Hour
	// fullScanInterval is how often tenants are examined although no range has changed.
	fullScanInterval = time.Hour
)

// Clock is what a Recorder needs of a clock.Bounded.
type Clock interface {
	Now() chain.Time
	BoundError() clock.ErrorBound
	BoundTrueTime() chain.Time
	HasUncheckedStep() bool
	IsCheckedSince(startTime time.Time) bool
	ObserveReplica(replicaTime chain.Time)
	WatchAnswers() (answeredAt time.Time, nextAnswer <-chan struct{})
	MeasureBackwardStep() time.Duration
	ListUncertainRanges() []clock.UncertainRange
}

// Recorder assigns a node's uncertain ranges to the tenants that committed in them,
// wherever those are owned by then. It is safe for concurrent use.
type Recorder struct {
	Clock
	// Node is the node's id, and FormatGate is that of its cluster. Both are set before the first use.
	Node       string
	FormatGate *formatgate.Gate

	store objectstore.Store
	// lastComplete is the last moment at which every range was stored.
	lastComplete atomic.Pointer[Moment]

	mutex   sync.Mutex
	tenants map[chain.TenantID]*tenantTimes
	// changed lists the tenants whose isChanged is set.
	changed []*tenantTimes
	// The last call of ListUnstored that examined every tenant saw scannedRanges at scannedAt.
	scannedRanges []clock.UncertainRange
	scannedAt     time.Time
	// recordedWriterRanges is what WriteRecords has last added to the node's record.
	recordedWriterRanges []clock.UncertainRange
}

// tenantTimes is what the node's clock has to do with one tenant.
type tenantTimes struct {
	id chain.TenantID
	// first and last bound the commit times that this process assigned.
	first, last chain.Time
	// held has the ranges that are not the node's: of commits whose times are ahead of the clock, since
	// commit times never decrease, of commits after a jump back, and of a former owner's commits.
	held []clock.UncertainRange
	// unchecked has the spans that a handoff has sent or received. They end at or before uncheckedEnd.
	unchecked    []uncheckedSpan
	uncheckedEnd chain.Time
	// stored has the ranges that a published pack has had.
	stored    []clock.UncertainRange
	isChanged bool
	changedAt time.Time
}

// NewRecorder returns a Recorder of the ranges of nodeClock.
func NewRecorder(store objectstore.Store, nodeClock Clock) *Recorder {
	return &Recorder{store: store, Clock: nodeClock, tenants: map[chain.TenantID]*tenantTimes{}}
}

// ObserveCommit notes that a commit of tenant got commitTime when the node's clock read now.
func (r *Recorder) ObserveCommit(tenant chain.TenantID, commitTime, now chain.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.markChanged(tenant, commitTime)
	lead := time.Duration(commitTime - now)
	// If a jump back was wrong, true time has passed commitTime. Doubling keeps the writes few.
	if lag := r.MeasureBackwardStep() - lead; lag > clock.Resolution {
		times.addHeld(commitTime, commitTime, clock.Resolution<<bits.Len64(uint64(lag/clock.Resolution)))
	}
	if lead <= clock.Resolution {
		return
	}
	times.addHeld(commitTime, commitTime, -lead)
	for _, uncertain := range r.ListUncertainRanges() {
		// The clock may be behind, and its range does not reach this commit time.
		if uncertain.IsProvisional() && uncertain.Offset > 0 {
			times.addHeld(commitTime, commitTime, uncertain.Offset)
		}
	}
}

// ObserveAttach notes that tenant, whose last commit has headTime, joined the node's stream at now.
func (r *Recorder) ObserveAttach(tenant chain.TenantID, headTime, now chain.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markChanged(tenant, now) // A new tenant's creation time is from this clock, even if it never commits.
	lead := time.Duration(headTime - now)
	if lead <= clock.Resolution {
		return
	}
	// The former owner may not have known that it was ahead. It was by lead plus the unknown age of that commit.
	age := min(lead, clock.MaxStoreSkew)
	r.markChanged(tenant, headTime).addHeld(now, headTime, -lead-age)
}

func (r *Recorder) markChanged(tenant chain.TenantID, commitTime chain.Time) *tenantTimes {
	times := r.tenants[tenant]
	if times == nil {
		times = &tenantTimes{id: tenant, first: commitTime}
		r.tenants[tenant] = times
	}
	times.last = max(times.last, commitTime)
	if !times.isChanged {
		times.isChanged, times.changedAt, r.changed = true, time.Now(), append(r.changed, times)
	}
	return times
}

func (t *tenantTimes) addHeld(first, last chain.Time, offset time.Duration) {
	t.held = addBoundedRange(t.held, first, last, offset)
}

// addBoundedRange adds a final range to ranges. It leaves room for the commit times that follow last, a nanosecond apart.
func addBoundedRange(ranges []clock.UncertainRange, first, last chain.Time, offset time.Duration) []clock.UncertainRange {
	added := clock.UncertainRange{First: first, Last: last, Offset: offset, Until: last.Add(max(offset, 0))}
	if offset == 0 || added.IsCoveredBy(ranges) {
		return ranges
	}
	added.Last, added.Until = added.Last.Add(clock.Resolution), added.Until.Add(clock.Resolution)
	return clock.MergeRanges(ranges, []clock.UncertainRange{added})
}

// listUnstored returns the ranges that contain a commit of the tenant which the stored ones do not cover.
// It requires the mutex.
func (r *Recorder) listUnstored(times *tenantTimes, nodeRanges []clock.UncertainRange) []clock.UncertainRange {
	provisional := r.settleInherited(times)
	ranges := slices.DeleteFunc(slices.Clone(nodeRanges), timeSpan{times.first, times.last}.excludesRange)
	return slices.DeleteFunc(slices.Concat(provisional, times.held, ranges), func(uncertain clock.UncertainRange) bool {
		uncertain.Last = min(uncertain.Last, times.last)
		return uncertain.IsCoveredBy(times.stored)
	})
}

// ListUnstoredOf is ListUnstored for one tenant. isComplete is false while an answer of the store may add a range.
func (r *Recorder) ListUnstoredOf(tenant chain.TenantID) (ranges []clock.UncertainRange, isComplete bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.tenants[tenant]
	if times == nil {
		return nil, true
	}
	isComplete = !r.HasUncheckedStep()
	return r.listUnstored(times, r.ListUncertainRanges()), isComplete
}

// ListUnstored returns the ranges of every commit so far, except those that MarkStored has got.
func (r *Recorder) ListUnstored() pack.TenantRanges {
	start := r.ReadMoment()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unstored, nodeRanges := pack.TenantRanges{}, r.ListUncertainRanges()
	for _, times := range r.takeCandidates(nodeRanges) {
		times.isChanged = false
		ranges := r.listUnstored(times, nodeRanges)
		if len(ranges) > 0 {
			unstored[times.id] = ranges
		}
		if len(ranges) > 0 || times.hasInheritedSpan() {
			r.markChanged(times.id, times.last)
		}
	}
	if len(unstored) > 0 {
		return unstored
	}
	r.lastComplete.Store(&start)
	return nil
}

// takeCandidates returns the tenants that may have unstored ranges. It requires the mutex.
func (r *Recorder) takeCandidates(nodeRanges []clock.UncertainRange) []*tenantTimes {
	candidates := r.changed
	r.changed = nil
	if !slices.Equal(nodeRanges, r.scannedRanges) || time.Since(r.scannedAt) > fullScanInterval {
		r.scannedRanges, r.scannedAt, candidates = nodeRanges, time.Now(), nil
		for id, times := range r.tenants {
			if candidates = append(candidates, times); time.Since(times.changedAt) > tenantLifetime {
				delete(r.tenants, id)
			}
		}
	}
	return candidates
}

// MarkStored states that the store has stored, a result of ListUnstored.
func (r *Recorder) MarkStored(stored pack.TenantRanges) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, ranges := range stored {
		if times := r.tenants[id]; times != nil {
			times.stored = clock.MergeRanges(times.stored, ranges)
		}
	}
}

// ListWriterRanges returns pack.Times.Writer for a pack that leaves the times after closedTime open.
func (r *Recorder) ListWriterRanges(closedTime chain.Time) []clock.UncertainRange {
	return slices.DeleteFunc(r.ListUncertainRanges(), func(uncertain clock.UncertainRange) bool {
		return uncertain.Offset > 0 || uncertain.Last <= closedTime
	})
}

// ListUncheckedRanges returns the element of pack.Times.Writer that bounds the lag of the commits after uncheckedAfter,
// if it needs one. It follows an answer of the store to a request that was sent after those commits.
func (r *Recorder) ListUncheckedRanges(uncheckedAfter chain.Time) []clock.UncertainRange {
	lag := r.BoundUncheckedLag()
	if lag == 0 {
		return nil
	}
	return []clock.UncertainRange{{First: uncheckedAfter + 1, Last: math.MaxInt64, Offset: lag}}
}

// BoundUncheckedLag returns how far the last answer of the store allows the node's clock to be behind,
// or zero if that is within the tolerance.
func (r *Recorder) BoundUncheckedLag() time.Duration {
	now := r.Now()
	if lag := time.Duration(r.BoundTrueTime() - now); lag > clock.MaxUnnoticedPause {
		return lag
	}
	return 0
}
