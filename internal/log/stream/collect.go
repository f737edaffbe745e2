package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// minGrace is the shortest grace period. A reader that is faster than this
	// knows that no pack above its index's mark was collected.
	minGrace = time.Second
	// maxCollectionInterval is the time between passes, which batches deletes.
	maxCollectionInterval = time.Minute
	// sweepInterval is the time between listings that look for void packs.
	sweepInterval = time.Hour
)

// collector deletes a live stream's released packs and removes its detached tenants.
type collector struct {
	writer           *Writer
	clock            clock.Clock
	grace            time.Duration
	getCompactedTxid CompactedTxidFunc
	checkSegments    SegmentCheckFunc

	lastPassTime, lastSweepTime time.Time
	// sweptKey is where the next sweep starts, because a versioned bucket scans a delete marker for each
	// earlier pack. A write that lands before it after the grace period stays until the next epoch's first sweep.
	sweptKey string
	// unreferencedSince has the time of the first pass that found each of the stream's segment objects unreferenced.
	unreferencedSince map[string]time.Time
}

func (c *collector) run(ctx context.Context) error {
	for {
		c.lastPassTime = time.Now()
		if err := waitUntilDue(ctx, c.writer.collectorSignal, c.getDeadline); err != nil {
			return err
		}
		err := errors.Join(c.removeDetachedTenants(ctx), c.deleteReleasedPacks(ctx), c.deleteOwnSegments(ctx))
		if err != nil && ctx.Err() == nil {
			slog.Warn("pack collection failed and will be repeated", "stream", c.writer.id.String(), "error", err)
		}
	}
}

func (c *collector) getInterval() time.Duration { return min(c.grace, maxCollectionInterval) }

// getDeadline returns when the next pass is due, or the zero time.
func (c *collector) getDeadline() time.Time {
	index := c.writer.Index()
	earliest := c.lastPassTime.Add(c.getInterval())
	if len(c.unreferencedSince) > 0 {
		return earliest
	}
	for _, tenant := range index.Tenants {
		if !tenant.Attached {
			return earliest
		}
	}
	var deadline time.Time
	for _, run := range index.Runs {
		expiry := time.Now().Add(time.Duration(run.ReleasedAt-c.clock.Now()) + c.grace)
		if run.ReleasedAt != 0 && (deadline.IsZero() || expiry.Before(deadline)) {
			deadline = expiry
		}
	}
	if !deadline.IsZero() && deadline.Before(earliest) {
		return earliest
	}
	return deadline
}

func (c *collector) removeDetachedTenants(ctx context.Context) error {
	w, index := c.writer, c.writer.Index()
	// A tenant that has just left still needs its head and closed time for the handoff.
	cutoff := c.clock.Now().Add(-c.getInterval())
	maps.DeleteFunc(index.Tenants, func(_ chain.TenantID, tenant pack.Tenant) bool { return tenant.DetachedTime > cutoff })
	compactedTxids, err := readCompactedTxids(ctx, &index, c.getCompactedTxid)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if removeCompacted(&w.index, compactedTxids) {
		w.recordChange(false)
	}
	return err
}

func (c *collector) deleteReleasedPacks(ctx context.Context) error {
	c.writer.collectionLock.Lock()
	defer c.writer.collectionLock.Unlock()
	w, index := c.writer, c.writer.Index()
	cutoff := c.clock.Now().Add(-c.grace)
	expired := index.FindReleased(cutoff)
	if len(expired) == 0 || w.hasPackHolder() {
		return nil
	}
	if err := w.checkOwnReplacements(ctx, &index, expired, c.checkSegments); err != nil || w.hasPackHolder() {
		return err
	}
	if err := w.collectRuns(ctx, cutoff, &index); err != nil {
		return err
	}
	w.mutex.Lock()
	// This needs no index write of its own: a successor would only repeat the deletes.
	w.index.RemoveRuns(expired)
	w.forgetCollectedPieces()
	w.mutex.Unlock()
	if time.Since(c.lastSweepTime) < sweepInterval {
		return nil
	}
	stored := w.getStoredIndex()
	if err := w.deleteVoidPacks(ctx, &stored.Index, c.sweptKey); err != nil {
		return err
	}
	last := expired[len(expired)-1]
	c.lastSweepTime, c.sweptKey = time.Now(), pack.ID{Epoch: last.Epoch, Sequence: last.Last}.Key(w.id)
	return nil
}

// hasLeft reports whether another stream receives the tenant's transactions.
func hasLeft(index *pack.Index, tenant pack.Tenant) bool {
	return !tenant.Attached || index.State == pack.StateAbandoned
}

// readCompactedTxids returns a txid for each tenant that has left the stream,
// except those for which getCompactedTxid fails. So a detached tenant stays in the
// index while its manifest, which may still name this stream, cannot be read.
func readCompactedTxids(ctx context.Context, index *pack.Index, getCompactedTxid CompactedTxidFunc) (map[chain.TenantID]chain.Txid, error) {
	txids := map[chain.TenantID]chain.Txid{}
	var firstErr error
	for id, tenant := range index.Tenants {
		if !hasLeft(index, tenant) {
			continue
		}
		if (tenant.Attached && !tenant.HasPieces()) || getCompactedTxid == nil {
			txids[id] = 0
		} else if txid, err := getCompactedTxid(ctx, id); err == nil {
			txids[id] = txid
		} else if firstErr == nil {
			// The cause is not wrapped, because a lost manifest would then satisfy IsIndexLost.
			firstErr = fmt.Errorf("compacted txid of tenant %s: %s", id, err.Error())
		}
	}
	return txids, firstErr
}

// removeCompacted drops compacted pieces, and detached tenants that have none left. The attached
// tenants of an abandoned stream stay, because claiming one needs its head and closed time.
// A tenant with an unchecked commit stays too, because a seal must give that commit a range.
func removeCompacted(index *pack.Index, compactedTxids map[chain.TenantID]chain.Txid) (changed bool) {
	for id, txid := range compactedTxids {
		changed = index.DropCompacted(id, txid) || changed
		if tenant, ok := index.Tenants[id]; ok && !tenant.Attached && !tenant.HasPieces() && !index.Times.IsUnchecked(tenant.Head.Time) {
			delete(index.Tenants, id)
			changed = true
		}
	}
	return changed
}

// CollectAbandoned makes one collection pass over an abandoned stream. It
// reports done once only the index and empty seals remain. Any node may call it at any time.
func CollectAbandoned(
	ctx context.Context, store objectstore.Store, id chain.StreamID,
	wallClock clock.Clock, grace time.Duration, getCompactedTxid CompactedTxidFunc, checkSegments SegmentCheckFunc,
) (done bool, err error) {
	objects := storage{store, id}
	stored, err := objects.healIndex(ctx)
	if err == nil && stored.State != pack.StateAbandoned {
		stored.Index, err = ReadAbandonedIndex(ctx, store, id) // It repairs a rollback.
	}
	if err != nil {
		return false, err
	}
	if stored.State != pack.StateAbandoned {
		return false, objects.newStateError(errors.New("only an abandoned stream is collected by other nodes"), &stored.Index)
	}
	cutoff := wallClock.Now().Add(-max(grace, minGrace))
	expired := stored.FindReleased(cutoff)
	if err := objects.checkReplacements(ctx, &stored.Index, expired, checkSegments); err != nil {
		return false, err
	}
	if err := objects.collectRuns(ctx, cutoff, &stored.Index); err != nil {
		return false, err
	}
	compactedTxids, tenantErr := readCompactedTxids(ctx, &stored.Index, getCompactedTxid)
	stored, err = objects.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		changed := removeCompacted(index, compactedTxids)
		unreferenced := index.FindUnreferenced()
		index.RemoveRuns(expired)
		index.Release(unreferenced, wallClock.Now())
		return changed || len(expired) > 0 || len(unreferenced) > 0, nil
	})
	if err != nil || len(stored.Runs) > 0 {
		return false, errors.Join(err, tenantErr)
	}
	err = errors.Join(objects.deleteVoidPacks(ctx, &stored.Index, ""), objects.deleteAbandonedSegments(ctx, &stored.Index))
	return err == nil, err
}

// collectRuns deletes the packs that index has released by cutoff, and empties the seals among them.
func (s storage) collectRuns(ctx context.Context, cutoff chain.Time, index *pack.Index) error {
	runs := index.FindReleased(cutoff)
	if err := s.recordUnorderedCollection(ctx, runs, index); err != nil {
		return err
	}
	var ids []pack.ID
	for _, run := range runs {
		for sequence := run.First; sequence <= run.Last; sequence++ {
			if id := (pack.ID{Epoch: run.Epoch, Sequence: sequence}); !slices.Contains(index.Seals, id) {
				ids = append(ids, id)
			} else if err := s.emptySeal(ctx, id, index.FindLoss(id.Epoch)); err != nil {
				return err
			}
		}
	}
	return s.deletePacks(ctx, ids, index, cutoff)
}

// deletePacks deletes ids, except the objects without an intact directory in an epoch with a loss. No piece
// refers to their transactions and no log has replaced them, so their intact blocks may be the last copy.
func (s storage) deletePacks(ctx context.Context, ids []pack.ID, index *pack.Index, cutoff chain.Time) error {
	var selected []pack.ID
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(slotBatchSize)
	isKept := make([]bool, len(ids))
	for idIndex, id := range ids {
		if index.FindLoss(id.Epoch) != nil {
			group.Go(func() error {
				content, _, err := s.readSlot(groupCtx, id)
				isKept[idIndex] = content.hasUnknownContent()
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for idIndex, id := range ids {
		if !isKept[idIndex] {
			selected = append(selected, id)
		}
	}
	return deletion.Delete(ctx, s.store, garbage.ProvePacksReleased(s.id, index, cutoff, selected))
}

// emptySeal overwrites a recorded seal with one that has no transactions and no
// tenants. The slot is never free, so it still fences the epoch's writer.
// It keeps the epoch's loss, if there is one, for RebuildIndex.
func (s storage) emptySeal(ctx context.Context, id pack.ID, loss *pack.Loss) error {
	emptied := pack.Index{State: pack.StateSealed, Epoch: id.Epoch, Mark: id.Sequence}
	if loss != nil {
		emptied.Losses = []pack.Loss{*loss}
	}
	seal := pack.Pack{Stream: s.id, ID: id, SealedIndex: &emptied}
	_, err := s.store.Put(ctx, id.Key(s.id), seal.Encode(pack.NewBody()), objectstore.PutOptions{})
	return err
}

// isEmptiedSeal relies on the index of every other seal listing that seal.
func isEmptiedSeal(seal *pack.Pack) bool { return len(seal.SealedIndex.Seals) == 0 }

// deleteVoidPacks deletes the packs listed after startAfter that the stored index does not account for.
func (s storage) deleteVoidPacks(ctx context.Context, stored *pack.Index, startAfter string) error {
	var ids []pack.ID
	for id, err := range s.listPacks(ctx, startAfter) {
		if err != nil {
			return err
		}
		if stored.IsVoid(id) {
			ids = append(ids, id)
		}
	}
	return s.deletePacks(ctx, ids, stored, 0)
}
