package stream

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A purge deletes packs by the usual proof, that every tenant in them is compacted. It only shortens the grace period,
// and starts that again for a release that a clock has put in the future.

const compactionConcurrency = 16

// Eraser removes the objects of purged tenants from streams.
type Eraser struct {
	Store objectstore.Store
	Clock clock.Clock
	// CompactedTxid is that of Options.
	CompactedTxid CompactedTxidFunc
	// Writer is this node's, and CompactTail compacts what it has published of an attached tenant.
	Writer      *Writer
	CompactTail func(context.Context, chain.TenantID) error

	compactionLock contextutil.Mutex
}

// CompactStream returns once the stored index has no piece of what the log held before the call, so that the packs and
// the log's replicas can discard that. The error of one tenant leaves only its own pieces.
func (e *Eraser) CompactStream(ctx context.Context) error {
	e.compactionLock.Lock()
	defer e.compactionLock.Unlock()
	if _, err := e.Writer.flushPack(ctx); err != nil {
		return err
	}
	tenants := e.Writer.Index().Tenants
	maps.DeleteFunc(tenants, func(_ chain.TenantID, tenant pack.Tenant) bool { return !tenant.HasPieces() })
	var tenantErr error
	var firstFailure sync.Once
	err := parallel.ForEach(ctx, pack.SortTenants(tenants), compactionConcurrency, func(ctx context.Context, id chain.TenantID) error {
		if err := e.compactTenant(ctx, id, tenants[id].Attached); err != nil {
			firstFailure.Do(func() { tenantErr = err })
		}
		return nil
	})
	return errors.Join(err, e.Writer.AdvanceStoredMark(ctx), tenantErr)
}

func (e *Eraser) compactTenant(ctx context.Context, id chain.TenantID, isAttached bool) error {
	if isAttached {
		return e.CompactTail(ctx, id)
	}
	txid, err := e.CompactedTxid(ctx, id)
	if err == nil {
		e.Writer.SetCompacted(id, txid)
	}
	return err
}

// EraseFromOwnStream makes one attempt for a tenant whose manifest is a tombstone. It fails if an object remains.
func (e *Eraser) EraseFromOwnStream(ctx context.Context, tenant chain.TenantID) error {
	w := e.Writer
	w.mutex.Lock()
	lastSequence := w.lastPieceSequences[tenant]
	w.mutex.Unlock()
	lastCandidate := pack.ID{Epoch: w.epoch, Sequence: lastSequence}
	w.SetCompacted(tenant, math.MaxUint64)

	var compactionErr error
	if runs := w.Index().Runs; len(runs) > 0 && (pack.ID{Epoch: runs[0].Epoch, Sequence: runs[0].First}).Compare(lastCandidate) <= 0 {
		compactionErr = e.CompactStream(ctx)
		now := e.Clock.Now()
		w.mutex.Lock()
		w.index.LimitReleaseTimes(now)
		w.mutex.Unlock()
		contextutil.Sleep(ctx, minGrace)
		if err := (&collector{writer: w, clock: e.Clock, grace: minGrace}).deleteReleasedPacks(ctx); err != nil {
			return err
		}
		// The stored index then shows a later purge that those packs are void.
		if err := w.AdvanceStoredMark(ctx); err != nil {
			return err
		}
	}
	if err := e.deleteOwnSegments(ctx, tenant); err != nil {
		return err
	}
	// The store may have applied a timed-out write of a pack after an earlier purge deleted that.
	if stored := w.getStoredIndex(); !w.hasPackHolder() {
		if err := w.deleteVoidPacks(ctx, &stored.Index, ""); err != nil {
			return err
		}
	}
	if err := w.checkPacksLack(ctx, tenant, lastCandidate); err != nil {
		return errors.Join(err, compactionErr)
	}
	return nil
}

// deleteOwnSegments deletes the unreferenced segment objects under the stream's prefix, whose keys name no tenant.
// It fails if one of tenant remains.
func (e *Eraser) deleteOwnSegments(ctx context.Context, tenant chain.TenantID) error {
	w := e.Writer
	keys, err := w.listSegmentKeys(ctx)
	if err != nil || len(keys) == 0 {
		return err
	}
	if err := w.AdvanceStoredMark(ctx); err != nil {
		return err
	}
	stored := w.getStoredIndex()
	unreferenced := garbage.ProveStreamSegmentsUnreferenced(w.id, &stored.Index, keys)
	if contextutil.Sleep(ctx, minGrace); w.hasPackHolder() {
		return failure.Errorf(failure.Unavailable, "the repair of another tenant holds the objects of stream %s", w.id)
	}
	if err := deletion.Delete(ctx, w.store, unreferenced); err != nil {
		return err
	}
	return CheckObjectsLack(ctx, w.store, w.getSegmentsPrefix(), tenant)
}

// EraseFromOtherStream is EraseFromOwnStream for a stream without a writer that has done so.
// It deletes only from an abandoned one.
func (e *Eraser) EraseFromOtherStream(ctx context.Context, id chain.StreamID, tenant chain.TenantID) error {
	index, err := ReadIndex(ctx, e.Store, id)
	if err != nil && !IsIndexLost(err) {
		return err
	}
	var collectionErr error
	// Epoch 0 is the index by which `cluster recover` has replaced the one that referenced the objects.
	if err == nil && index.State == pack.StateAbandoned && index.Epoch > 0 {
		collectionErr = e.collectAbandonedStream(ctx, id)
	}
	objects := storage{e.Store, id}
	if err = objects.checkPacksLack(ctx, tenant, pack.ID{Epoch: math.MaxUint64}); err == nil {
		err = CheckObjectsLack(ctx, e.Store, objects.getSegmentsPrefix(), tenant)
	}
	if err != nil {
		return errors.Join(err, collectionErr)
	}
	return nil
}

// collectAbandonedStream makes one pass that releases packs, and one that deletes them.
func (e *Eraser) collectAbandonedStream(ctx context.Context, id chain.StreamID) error {
	isDone, err := CollectAbandoned(ctx, e.Store, id, e.Clock, minGrace, e.CompactedTxid, nil)
	if isDone {
		return err
	}
	_, err = storage{e.Store, id}.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		return index.State == pack.StateAbandoned && index.LimitReleaseTimes(e.Clock.Now()), nil
	})
	if err != nil || !contextutil.Sleep(ctx, minGrace) {
		return err
	}
	_, err = CollectAbandoned(ctx, e.Store, id, e.Clock, minGrace, e.CompactedTxid, nil)
	return err
}

// checkPacksLack reads the listed packs up to last, and fails at the first one that holds a piece of tenant.
func (s storage) checkPacksLack(ctx context.Context, tenant chain.TenantID, last pack.ID) error {
	candidates := func(yield func(pack.ID, error) bool) {
		for id, err := range s.listPacks(ctx, "") {
			if err == nil && id.Compare(last) > 0 || !yield(id, err) {
				return
			}
		}
	}
	checkPack := func(ctx context.Context, id pack.ID) (struct{}, error) {
		content, _, err := s.readSlot(ctx, id)
		if err == nil && content.hasUnknownContent() {
			err = CheckObjectsLack(ctx, s.store, id.Key(s.id), tenant)
		} else if err == nil && content.exists() && slices.ContainsFunc(content.directory.Events, func(event pack.Event) bool {
			return event.Tenant == tenant && event.Kind == pack.EventPiece
		}) {
			err = newSharedObjectError(id.Key(s.id))
		}
		return struct{}{}, err
	}
	for _, err := range parallel.Map(ctx, candidates, parallel.Window[pack.ID]{Capacity: maxInFlight}, checkPack) {
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckObjectsLack reads the objects under prefix, and fails at the first one with the id of tenant, which every block states.
func CheckObjectsLack(ctx context.Context, store objectstore.Store, prefix string, tenant chain.TenantID) error {
	for listed, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		switch object, err := store.Get(ctx, listed.Key); {
		case err != nil && !errors.Is(err, objectstore.ErrNotFound):
			return err
		case bytes.Contains(object.Data, tenant[:]):
			return newSharedObjectError(listed.Key)
		}
	}
	return nil
}

func newSharedObjectError(key string) error {
	return failure.Errorf(failure.Unavailable, "object %s holds its data, and may be another tenant's only copy of a commit", key).WithKey(key)
}

// recordPieces requires the mutex.
func (w *Writer) recordPieces(directory *pack.Pack) {
	for _, event := range directory.Events {
		if event.Kind == pack.EventPiece {
			w.lastPieceSequences[event.Tenant] = directory.Sequence
		}
	}
}

// forgetCollectedPieces requires the mutex.
func (w *Writer) forgetCollectedPieces() {
	if index := slices.IndexFunc(w.index.Runs, func(run pack.Run) bool { return run.Epoch == w.epoch }); index >= 0 {
		maps.DeleteFunc(w.lastPieceSequences, func(_ chain.TenantID, sequence uint64) bool { return sequence < w.index.Runs[index].First })
	}
}
