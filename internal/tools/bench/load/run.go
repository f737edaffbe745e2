// Package load offers transactions in an open or a closed loop, and records what happens to each.
package load

import (
	"context"
	"iter"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// publicationTimeout is how long after the last response an unpublished commit counts as never published.
const publicationTimeout = time.Minute

// PollInterval is how often a Target reads the published positions.
const PollInterval = 20 * time.Millisecond

// Target is the system under load.
type Target interface {
	// Commit runs statements as one transaction and returns its position in the tenant's commit order.
	Commit(ctx context.Context, tenant string, statements []workload.Statement) (txid uint64, err error)
	// WatchPositions calls ObservePosition on the tenants of run until ctx ends.
	WatchPositions(ctx context.Context, run *Run)
	// GetOwner returns the last known owner of tenant.
	GetOwner(tenant string) string
}

// Run is one period of load. It is safe for concurrent use.
type Run struct {
	// Start is the origin of all recorded times.
	Start time.Time

	target       Target
	senders      sync.WaitGroup
	stopWatching func()
	loggedCodes  sync.Map
	mutex        sync.Mutex
	tenants      []*Tenant
}

// NewRun starts to watch positions. The caller must call Finish.
func NewRun(ctx context.Context, target Target, start time.Time) *Run {
	now := time.Now()
	run := &Run{Start: now.Add(start.Sub(now)), target: target} // The sum has a monotonic clock reading.
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	run.stopWatching = func() { cancel(); watcher.Wait() }
	watcher.Go(func() { target.WatchPositions(ctx, run) })
	return run
}

// GetElapsed returns the time since Start.
func (r *Run) GetElapsed() time.Duration { return time.Since(r.Start) }

// SleepUntil reports whether offset was reached before ctx ended.
func (r *Run) SleepUntil(ctx context.Context, offset time.Duration) bool {
	if remaining := offset - r.GetElapsed(); remaining > 0 {
		return contextutil.Sleep(ctx, remaining)
	}
	return ctx.Err() == nil
}

// AddTenant offers a transaction of definition at each of arrivals, in the background.
func (r *Run) AddTenant(ctx context.Context, definition workload.Tenant, arrivals iter.Seq[time.Duration]) {
	tenant := r.newTenant(definition, 0)
	r.senders.Go(func() { tenant.dispatchArrivals(ctx, arrivals) })
}

func (r *Run) newTenant(definition workload.Tenant, sequenceOffset int64) *Tenant {
	tenant := &Tenant{Tenant: definition, run: r, history: measure.History{
		Tenant: definition.Name, Class: definition.Class, InitialOwner: r.target.GetOwner(definition.Name),
		// This exceeds the sequence numbers of earlier runs and of a fork's source.
		FirstSequence: time.Now().UnixMicro() + sequenceOffset,
	}}
	r.mutex.Lock()
	r.tenants = append(r.tenants, tenant)
	r.mutex.Unlock()
	return tenant
}

// ListTenants returns the tenants in the order of their addition. The caller must not modify the slice.
func (r *Run) ListTenants() []*Tenant {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.tenants
}

// WaitPublished waits for every response and then, for a limited time, for the publication of every commit.
func (r *Run) WaitPublished(ctx context.Context) {
	r.senders.Wait()
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	for _, tenant := range r.ListTenants() {
		for tenant.HasUnpublishedCommit() && ctx.Err() == nil {
			contextutil.Sleep(ctx, 10*time.Millisecond)
		}
	}
}

// Finish calls WaitPublished and returns the record of each tenant.
func (r *Run) Finish(ctx context.Context) []measure.History {
	r.WaitPublished(ctx)
	r.stopWatching()
	var histories []measure.History
	for _, tenant := range r.ListTenants() {
		histories = append(histories, tenant.history)
	}
	return histories
}
