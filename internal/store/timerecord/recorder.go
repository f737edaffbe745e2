package timerecord

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	writeConcurrency = 64
	// writeGracePeriod is for how long other tenants wait for the write of a record.
	writeGracePeriod = 500 * time.Millisecond
	// failureRetryDelay applies to a record that cannot be read, and outageRetryDelay after any other error.
	outageRetryDelay  = 250 * time.Millisecond
	failureRetryDelay = time.Minute
	// tenantLifetime is for how long after its last commit a tenant is remembered, in case a jump is reverted.
	tenantLifetime = 30 * 24 * time.Hour
	// fullScanInterval is how often tenants are examined although no range has changed.
	fullScanInterval = time.Hour
)

// Clock is what a Recorder needs of a clock.Bounded.
type Clock interface {
	Now() chain.Time
	BoundError() clock.ErrorBound
	HasUncheckedStep() bool
	ObserveReplica(replicaTime chain.Time)
	WatchAnswers() (answeredAt time.Time, nextAnswer <-chan struct{})
	MeasureSetback() time.Duration
	ListUncertainRanges() []clock.UncertainRange
}

// Recorder writes a node's uncertain ranges to the records of the tenants that
// committed in them, wherever those are owned by then. It is safe for concurrent use.
type Recorder struct {
	Clock
	// Node, if set, gets a record of its own, and FormatGate is that of its cluster. Both are set before the first use.
	Node       string
	FormatGate *formatgate.Gate
	// OnStored, if set, is called after each write of a record. The ranges count as stored only once it has succeeded.
	OnStored atomic.Pointer[CopyFunc]

	store      objectstore.Store
	writeLimit *semaphore.Weighted
	copyLimit  *semaphore.Weighted

	mutex   sync.Mutex
	tenants map[chain.TenantID]*tenantTimes
	// changed lists the tenants whose isChanged is set.
	changed []*tenantTimes
	// scanCount counts the calls of startWrites. The last that examined every tenant saw scannedRanges at scannedAt.
	scanCount     uint64
	scannedRanges []clock.UncertainRange
	scannedAt     time.Time
}

// tenantTimes is what the node's clock has to do with one tenant.
type tenantTimes struct {
	id chain.TenantID
	// first and last bound the commit times that this process assigned.
	first, last chain.Time
	// held covers the commits whose times are ahead of the clock, since commit times never decrease.
	held      []clock.UncertainRange
	stored    []clock.UncertainRange
	isChanged bool
	changedAt time.Time
	// storedScanCount is the Recorder's scanCount through which readers find every range.
	storedScanCount uint64
	// unstoredSince is zero while the record has every range.
	unstoredSince time.Time
	// writeDone is closed at the end of the write in progress, and is nil without one.
	writeDone chan struct{}
	// unreadableAt is when a write last found that every reader of the record fails.
	unreadableAt time.Time
	// inFallback has the ranges that were written to the fallback, or by a sealer to the manifest.
	inFallback []clock.UncertainRange
}

// NewRecorder returns a Recorder of the ranges of nodeClock.
func NewRecorder(store objectstore.Store, nodeClock Clock) *Recorder {
	return &Recorder{
		store: store, Clock: nodeClock, writeLimit: semaphore.NewWeighted(writeConcurrency), tenants: map[chain.TenantID]*tenantTimes{},
		copyLimit: semaphore.NewWeighted(writeConcurrency),
	}
}

// ListUncertainRanges returns the ranges of the Clock, without the fields that a node of the cluster would refuse.
func (r *Recorder) ListUncertainRanges() []clock.UncertainRange {
	ranges := r.Clock.ListUncertainRanges()
	if !r.FormatGate.Allows(formatgate.SafeguardFormat) {
		for index := range ranges {
			ranges[index].Since = 0
		}
	}
	return ranges
}

// ObserveCommit notes that a commit of tenant got commitTime when the node's clock read now.
func (r *Recorder) ObserveCommit(tenant chain.TenantID, commitTime, now chain.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.markChanged(tenant, commitTime)
	lead := time.Duration(commitTime - now)
	if lead <= clock.Resolution {
		return
	}
	times.addHeld(commitTime, commitTime, -lead)
	// If the jump back was wrong, true time has passed commitTime. Doubling keeps the writes few.
	if lag := r.MeasureSetback() - lead; lag > clock.Resolution {
		times.addHeld(commitTime, commitTime, clock.Resolution<<bits.Len64(uint64(lag/clock.Resolution)))
	}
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

// addHeld leaves room for the commit times that follow last, a nanosecond apart.
func (t *tenantTimes) addHeld(first, last chain.Time, offset time.Duration) {
	held := clock.UncertainRange{First: first, Last: last, Offset: offset, Until: last.Add(max(offset, 0))}
	if !isCovered(t.held, held) {
		held.Last, held.Until = held.Last.Add(clock.Resolution), held.Until.Add(clock.Resolution)
		t.held = mergeRanges(t.held, []clock.UncertainRange{held})
	}
}

// listUnstored returns the ranges that contain a commit of the tenant which its record does not cover.
func (t *tenantTimes) listUnstored(nodeRanges []clock.UncertainRange) []clock.UncertainRange {
	return slices.DeleteFunc(slices.Concat(nodeRanges, t.held), func(uncertain clock.UncertainRange) bool {
		if (timeSpan{t.first, t.last}).excludesRange(uncertain) {
			return true
		}
		uncertain.Last = min(uncertain.Last, t.last)
		return isCovered(t.stored, uncertain)
	})
}

// NeedsFlush reports whether the stored ranges may not cover the commits of tenant so far.
// Like FlushRanges, it passes over a record that no reader can use.
func (r *Recorder) NeedsFlush(tenant chain.TenantID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	times := r.tenants[tenant]
	return times != nil && !times.isUnreadable() &&
		(r.HasUncheckedStep() || len(times.listUnstored(r.ListUncertainRanges())) > 0)
}

func (t *tenantTimes) isUnreadable() bool { return time.Since(t.unreadableAt) < failureRetryDelay }
