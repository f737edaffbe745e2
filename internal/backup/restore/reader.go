// Package restore rebuilds any retained state of a tenant from the object store alone.
package restore

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// maxPlanCount bounds how often one call plans again after it lost an object.
const maxPlanCount = 256

// Reader reads one tenant's backup and never writes to the store. It is safe for
// concurrent use. It keeps the manifest and tail that it read first, unless
// they turn out to be stale, so open a new Reader to see later transactions.
type Reader struct {
	store objectstore.Store
	view  atomic.Pointer[view]
	// pinnedTxid, if not nil, selects the history of each manifest that is read.
	pinnedTxid *chain.Txid
}

// Open reads the manifest of tenant.
func Open(ctx context.Context, store objectstore.Store, tenant chain.TenantID) (*Reader, error) {
	current, err := catalog.ReadManifest(ctx, store, tenant)
	if err != nil {
		return nil, UseBucketKey(store, fmt.Errorf("tenant %s: %w", tenant, err))
	}
	return NewReader(store, current.Manifest, nil), nil
}

// OpenVerified is Open for a caller that deletes data because of what the Reader shows. It may heal the manifest.
// A fence counts as a missing manifest, and a manifest of a later release is refused.
func OpenVerified(ctx context.Context, store objectstore.Store, tenant chain.TenantID) (*Reader, error) {
	current, err := catalog.ReadVerified(ctx, store, tenant)
	if err == nil {
		err = current.Manifest.CheckNoUnknownFields()
	}
	if err == nil && current.Manifest.GetState() == manifest.Fence {
		err = failure.NewMissing(register.CopyKeys(catalog.ManifestKey(tenant))[0])
	}
	if err != nil {
		return nil, UseBucketKey(store, fmt.Errorf("tenant %s: %w", tenant, err))
	}
	return NewReader(store, current.Manifest, nil), nil
}

// NewReader returns a Reader of m, which must not be modified afterwards. tail is
// the tenant's tail in the stream of m.Owner. If it is nil, it is read when needed.
func NewReader(store objectstore.Store, m *manifest.Manifest, tail *stream.Tail) *Reader {
	reader := &Reader{store: store}
	reader.view.Store(newView(store, m, tail))
	return reader
}

// SelectHistoryOf returns r or, if txid has expired, a Reader of the generations that are held for forks.
func (r *Reader) SelectHistoryOf(txid chain.Txid) *Reader {
	selected := r.Manifest().SelectHistoryOf(txid)
	if selected == r.Manifest() {
		return r
	}
	reader := NewReader(r.store, selected, nil)
	reader.pinnedTxid = &txid
	return reader
}

// Manifest returns the manifest in use. Callers must not modify it.
func (r *Reader) Manifest() *manifest.Manifest { return r.view.Load().manifest }

// UseCache lets the resolution of points share the indexes of layers with Pages. It must precede every other call on r.
func (r *Reader) UseCache(cache *blockcache.Cache) { r.view.Load().cache = cache }

// AddPositions states published positions of the tenant's chain, which saves the
// reads that would resolve them. Pages are still checked against their checksums.
func (r *Reader) AddPositions(positions ...chain.Position) { r.view.Load().addPositions(positions...) }

// Head returns the latest position that the metadata proves, even if its data is
// damaged, and a time at or before which every commit is in the store.
func (r *Reader) Head(ctx context.Context) (head chain.Position, closed chain.Time, err error) {
	err = r.runWithReload(ctx, &damageSet{}, func(current *view) error {
		loaded, err := current.loadTail(ctx)
		if err != nil {
			return err
		}
		head, closed = loaded.head, loaded.closedTime
		return loaded.indexErr
	})
	return head, closed, r.describeError("read the latest position", err)
}

// Resolve returns the position of point. It waits for no upload: a point that the store
// does not prove yet is failure.NotBackedUp. One before the tenant's first
// position or its retention horizon is failure.PointExpired.
func (r *Reader) Resolve(ctx context.Context, point chain.Point) (position chain.Position, err error) {
	err = r.runWithReload(ctx, &damageSet{}, func(current *view) (err error) {
		position, err = current.resolvePoint(ctx, point, false)
		return err
	})
	return position, r.describeError("resolve "+point.String(), err)
}

// runWithReload repeats attempt while it fails on damage that it had not met
// before, or on a manifest that has since been replaced.
func (r *Reader) runWithReload(ctx context.Context, damage *damageSet, attempt func(*view) error) (err error) {
	checkDeadline := time.Now().Add(ClockCheckTimeout)
	for range maxPlanCount {
		current := r.view.Load()
		if err = attempt(current); current.awaitsClockCheck(ctx, err) && time.Now().Before(checkDeadline) {
			if stored := current.readManifestAfterDelay(ctx); stored != nil {
				r.replaceView(current, stored)
				continue
			}
		}
		if !failure.IsDamage(err) && !errors.Is(err, errStaleManifest) {
			return err
		}
		isNewDamage := damage.recordError(err)
		newer, reloadErr := current.readNewerManifest(ctx)
		if newer != nil && r.pinnedTxid != nil {
			if newer = newer.SelectHistoryOf(*r.pinnedTxid); hasSameReferences(newer, current.manifest) {
				newer = nil
			}
		}
		switch {
		case reloadErr != nil:
			return reloadErr
		case newer != nil:
			r.replaceView(current, newer)
		case !isNewDamage:
			return current.attributeMissingObject(ctx, err)
		}
	}
	return err
}

func (r *Reader) replaceView(current *view, m *manifest.Manifest) {
	next := newView(r.store, m, nil)
	next.clocks, next.cache, next.unpublishedRanges = current.clocks, current.cache, current.unpublishedRanges
	r.view.CompareAndSwap(current, next)
}

// attributeMissingObject names the stored manifest instead of err's object if that manifest is damaged, since
// a later revision than v's may have replaced the object. An owner's view is the latest one.
func (v *view) attributeMissingObject(ctx context.Context, err error) error {
	// The manifest of a new fork may not exist yet.
	if v.ownerTail != nil || v.source != nil || failure.CodeOf(err) != failure.ObjectMissing {
		return err
	}
	_, manifestErr := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if !failure.IsDamage(manifestErr) {
		return err
	}
	return fmt.Errorf("%w; with an earlier revision of it: %s", manifestErr, err.Error())
}

func (r *Reader) describeError(operation string, err error) error {
	if err == nil {
		return nil
	}
	m := r.Manifest()
	return UseBucketKey(r.store, fmt.Errorf("tenant %q (%s): %s: %w", m.Name, m.Tenant, operation, err))
}
