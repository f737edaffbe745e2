package timerecord

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// manifestStepTimeout bounds the reads, and then the writes, of manifests, for which every tenant of a log waits.
const manifestStepTimeout = 2 * time.Second

// CopyFunc adds ranges to the manifest of tenant, if this node owns it. After an error it is called again.
type CopyFunc = func(ctx context.Context, tenant chain.TenantID, ranges []clock.UncertainRange) error

// RecoveringLog is a stream whose writer is fenced and has no successor yet, so that its sealer may write manifests.
type RecoveringLog struct {
	Stream chain.StreamID
	// IsUnsealed reports whether the store shows, after the call has begun, that the recovery has not ended.
	IsUnsealed func(context.Context) bool
}

// manifestCopy is ranges that a sealer adds to the manifest of a tenant.
type manifestCopy struct {
	times  *tenantTimes
	ranges []clock.UncertainRange
	// stored is nil unless the last read succeeded and found the recovering stream as the owner.
	stored *catalog.Versioned
	isDone bool
}

// copyUntilFlushed attempts copies once, and then again until flushCtx ends.
func (r *Recorder) copyUntilFlushed(ctx, flushCtx context.Context, log RecoveringLog, copies []*manifestCopy) {
	for len(copies) > 0 {
		r.copyToManifests(ctx, log, copies)
		copies = slices.DeleteFunc(copies, func(pending *manifestCopy) bool { return pending.isDone })
		if !contextutil.Sleep(flushCtx, outageRetryDelay) {
			return
		}
	}
}

// copyToManifests swaps only manifests that it has read before the seal. To a successor, a delayed swap is
// therefore like one of the fenced writer. A failed copy keeps isDone unset.
func (r *Recorder) copyToManifests(ctx context.Context, log RecoveringLog, copies []*manifestCopy) {
	runManifestStep(ctx, copies, func(ctx context.Context, pending *manifestCopy) {
		stored, err := catalog.HealManifest(ctx, r.store, pending.times.id)
		if err == nil {
			err = catalog.CheckVersionBounds(ctx, r.store, stored) // A swap would raise the revision of a rolled-back manifest.
		}
		if pending.stored = nil; err == nil && stored.Manifest.Owner.Stream == log.Stream && !stored.Manifest.IsExpired() {
			pending.stored = stored
		}
	})
	if !log.IsUnsealed(ctx) {
		return
	}
	runManifestStep(ctx, copies, func(ctx context.Context, pending *manifestCopy) {
		if pending.isDone = pending.stored != nil && r.addToManifest(ctx, pending.stored, pending.ranges) == nil; pending.isDone {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			pending.times.inFallback = mergeRanges(pending.times.inFallback, pending.ranges)
		}
	})
}

func runManifestStep(ctx context.Context, copies []*manifestCopy, step func(context.Context, *manifestCopy)) {
	ctx, cancel := context.WithTimeout(ctx, manifestStepTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, pending := range copies {
		group.Go(func() error {
			step(ctx, pending)
			return nil
		})
	}
	_ = group.Wait() // No step returns an error.
}

func (r *Recorder) addToManifest(ctx context.Context, stored *catalog.Versioned, ranges []clock.UncertainRange) error {
	if err := stored.Manifest.CheckUnderstood(); err != nil || AreCovered(stored.Manifest.UncertainTimes, ranges) {
		return err
	}
	next := stored.Manifest.Clone()
	next.UncertainTimes = MergeCopies(next.UncertainTimes, ranges)
	_, err := catalog.SwapManifest(ctx, r.store, stored, next)
	return err
}
