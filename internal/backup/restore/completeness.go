package restore

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

// sealedTimeMargin covers the skew between nodes and the one-second resolution of the store's times.
const sealedTimeMargin = 5 * time.Second

// Clocks lets a Reader resolve the times that have passed since the tenant's stream was sealed.
type Clocks struct {
	Local clock.Clock
	// Store returns a time that the store's clock has reached, or zero.
	Store clock.Clock
}

// UseClocks must precede every other call on r.
func (r *Reader) UseClocks(clocks Clocks) { r.view.Load().clocks = &clocks }

// Completeness is what the store proves about the end of a tenant's history.
type Completeness struct {
	// Through is a time at or before which every commit is in the store.
	Through chain.Time
	// IsSealed is set if the owner's stream has ended without a loss, so that no later commit exists.
	IsSealed bool
}

// FindCompleteness describes the stream as the last restore of the latest point saw it, or else reads it.
func (r *Reader) FindCompleteness(ctx context.Context) (result Completeness, err error) {
	err = r.runWithReload(ctx, &damageSet{}, func(current *view) error {
		loaded, err := current.loadTail(ctx)
		if err == nil {
			result.IsSealed = loaded.isSealed && !current.manifest.IsFollowing()
			result.Through, err = current.limitToSource(ctx, loaded.head, loaded.closedTime)
		}
		return err
	})
	return result, r.describeError("read the end of the stream", err)
}

// readClocks returns zero times if the view has no clocks.
func (v *view) readClocks() (localTime, storeTime chain.Time) {
	if v.clocks == nil {
		return 0, 0
	}
	return v.clocks.Local.Now(), v.clocks.Store.Now()
}

// isSealFinal reports whether every txid after the seal of streamTail will follow a later change of the manifest in this bucket.
func (v *view) isSealFinal(ctx context.Context, streamTail stream.Tail) (bool, error) {
	if !streamTail.Attached && !v.manifest.IsDeleted() {
		// The write of a rewind may still arrive, and its txid has the time of the detachment.
		return false, nil
	}
	if v.ownerTail != nil {
		return true, nil
	}
	record, err := clusterrecord.Read(ctx, v.store)
	if errors.Is(err, objectstore.ErrNotFound) {
		return true, nil // Releases before format 5 store no record.
	} else if err != nil {
		return false, ctx.Err() // That only leaves later times open.
	}
	// A promotion retires its source before it activates its target. In any other state the cluster uses another bucket.
	return record.State == clusterrecord.StateActive || record.State == clusterrecord.StateFrozen, nil
}

// findSealedTime returns a time through which nobody can have committed, given that the stream
// ended with seal after the clocks showed localTime and storeTime. It returns zero without a proof.
func (v *view) findSealedTime(ctx context.Context, seal *stream.SealInfo, localTime, storeTime chain.Time) (chain.Time, error) {
	now := min(localTime, storeTime)
	// A dormant tenant has no sealer. If the clock of the node that claims it is behind the store's, that node records the range.
	if !v.manifest.IsDormant() {
		sealerTime, isKnown := v.readSealerTime(ctx, seal, now, storeTime)
		if !isKnown {
			return 0, ctx.Err()
		}
		now = min(now, sealerTime)
	}
	// A node that takes the tenant over changes the manifest before its first commit.
	if err := v.checkManifestCurrent(ctx); err != nil {
		return 0, err
	}
	return now.Add(-sealedTimeMargin), ctx.Err()
}

// readSealerTime returns what the clock of the writer of seal showed when the store's showed storeTime.
// The next owner's clock may continue that one, which may differ from the store's by minutes.
func (v *view) readSealerTime(ctx context.Context, seal *stream.SealInfo, now, storeTime chain.Time) (_ chain.Time, isKnown bool) {
	object, err := v.store.Head(ctx, seal.Key)
	if err != nil || object.LastModified.IsZero() {
		return 0, false
	}
	sealerTime := seal.ClosedTime + storeTime - chain.TimeOf(object.LastModified)
	if sealerTime < now.Add(-clock.Resolution) {
		// A copy of the bucket has the time of the copy as LastModified.
		owner := v.manifest.Owner.Stream
		marker, err := stopmarker.Read(ctx, v.store, owner.Node)
		if err == nil && marker.Number == owner.Number && marker.Epoch == seal.Epoch {
			sealerTime = storeTime.Add(-marker.StoreLead)
		}
	}
	return sealerTime, true
}
