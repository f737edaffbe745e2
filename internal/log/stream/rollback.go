package stream

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadRepairedIndex is ReadIndex, but first advances an index that the store has rolled back to an earlier epoch.
// If the packs in between are gone, the error satisfies IsIndexLost.
func ReadRepairedIndex(ctx context.Context, store objectstore.Store, id chain.StreamID) (pack.Index, error) {
	objects := storage{store, id}
	index, err := ReadIndex(ctx, store, id)
	if err != nil {
		return index, err
	}
	if isOutdated, err := objects.hasLaterEpoch(ctx, index.Epoch); err != nil || !isOutdated {
		return index, err
	}
	stored, err := objects.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		storedEpoch := index.Epoch
		isAdvanced, err := objects.advanceToLastEpoch(ctx, index)
		if isAdvanced && err == nil {
			slog.Error("the index of a stream was rolled back and is advanced from its packs",
				"stream", id.String(), "stored_epoch", storedEpoch, "epoch", index.Epoch)
		}
		return isAdvanced, err
	})
	return stored.Index, err
}

// hasLaterEpoch reports whether a pack of a later epoch exists. An owner stores the first
// one before it acknowledges a commit. The listing covers a first pack that is lost or collected.
func (s storage) hasLaterEpoch(ctx context.Context, epoch uint64) (bool, error) {
	var isFirstStored, isAnyListed bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		first, _, err := s.readSlot(ctx, pack.ID{Epoch: epoch + 1, Sequence: 1})
		isFirstStored = first.exists()
		return err
	})
	group.Go(func() error {
		for _, err := range s.listPacks(ctx, pack.ID{Epoch: epoch + 1}.Key(s.id)) {
			isAnyListed = true
			return err
		}
		return nil
	})
	err := group.Wait()
	return err == nil && (isFirstStored || isAnyListed), err
}

// UnknownWriterID is the writer id of an epoch whose opening a rollback has removed from the index.
const UnknownWriterID = 1

// GetWriterID returns the random id with which w opened its epoch.
func (w *Writer) GetWriterID() uint64 { return w.getStoredIndex().WriterID }

// advanceToLastEpoch changes index to the start of the stream's last epoch, in the recovering state,
// unless it already is in that epoch. The slots above its mark then supply the rest.
func (s storage) advanceToLastEpoch(ctx context.Context, index *pack.Index) (isAdvanced bool, err error) {
	// The tenants of an abandoned stream have continued from this index, whatever it lacks.
	for ; index.State != pack.StateAbandoned; isAdvanced = true {
		if isOutdated, err := s.hasLaterEpoch(ctx, index.Epoch); err != nil {
			return false, err
		} else if !isOutdated {
			break
		}
		if !index.IsSealed(index.Epoch) {
			found, err := s.readThroughListedPacks(ctx, index)
			if err != nil {
				return false, err
			}
			if !found.getEnd().isIntactSeal() {
				return false, s.newRollbackError(index)
			}
			if err := s.adoptSeal(index, found.getEnd().directory); err != nil {
				return false, err
			}
		}
		index.OpenEpoch(UnknownWriterID, nil)
		index.State = pack.StateRecovering
	}
	if !isAdvanced {
		return false, nil
	}
	return true, s.restoreReplicas(ctx, index)
}

// restoreAbandonment abandons a stream that has its marker again, after a rollback of its index. The owner cannot
// reopen it, and does not read it once it has begun its next stream. An epoch without a seal stays as it is.
func (s storage) restoreAbandonment(ctx context.Context) (storedIndex, error) {
	return s.updateIndex(ctx, func(index *pack.Index) (bool, error) {
		isAdvanced, err := s.advanceToLastEpoch(ctx, index)
		if err != nil || index.State == pack.StateAbandoned {
			return false, err
		}
		if !index.IsSealed(index.Epoch) {
			found, err := s.readThroughListedPacks(ctx, index)
			if err != nil || !found.getEnd().isIntactSeal() {
				return isAdvanced, err
			}
			if err := s.adoptSeal(index, found.getEnd().directory); err != nil {
				return false, err
			}
		}
		slog.Error("the index of an abandoned stream was rolled back and is abandoned again", "stream", s.id.String())
		index.State = pack.StateAbandoned
		return true, nil
	})
}

// restoreReplicas takes the replica set of index, which is at the start of an epoch, from that epoch's slots.
func (s storage) restoreReplicas(ctx context.Context, index *pack.Index) error {
	found, err := s.readThroughListedPacks(ctx, index)
	switch {
	case err != nil:
		return err
	case found.getEnd().isIntactSeal():
		return s.adoptSeal(index, found.getEnd().directory)
	case found.findLastPack() == nil:
		return s.newRollbackError(index)
	}
	index.Replicas = found.listReplicas(index, s.id.Node)
	return nil
}

func (s storage) newRollbackError(index *pack.Index) error {
	next := pack.ID{Epoch: index.Epoch, Sequence: index.Mark + 1}
	return failure.NewCorrupt(s.getIndexKeys()[0],
		fmt.Errorf("it is older than the stream's last epoch, and the packs from %s on are incomplete", next.Key(s.id)))
}

// findLastPack returns the last readable directory of a pack, or nil.
func (u *unindexedSlots) findLastPack() *pack.Pack {
	for _, current := range slices.Backward(u.all) {
		if current.directory != nil && !current.isSeal() {
			return current.directory
		}
	}
	return nil
}

// listReplicas returns the replicas of index, and those that a later version of it may have added.
// A pack names each new replica before the index does, so a rollback of the index hides none.
func (u *unindexedSlots) listReplicas(index *pack.Index, owner string) []string {
	replicas := slices.Clone(index.Replicas)
	if last := u.findLastPack(); last != nil {
		for _, node := range slices.Sorted(maps.Keys(last.CopyOffsets)) {
			if node != owner && !slices.Contains(replicas, node) && u.wasOmitted(index, node) {
				replicas = append(replicas, node)
			}
		}
	}
	return replicas
}

// wasOmitted reports whether index or a later pack does not name node. It tells a node that has joined,
// or left and joined again, from one that index has just removed.
func (u *unindexedSlots) wasOmitted(index *pack.Index, node string) bool {
	omitsNode := func(progress *pack.Progress) bool {
		_, isNamed := progress.CopyOffsets[node]
		return !isNamed
	}
	return omitsNode(&index.Progress) || slices.ContainsFunc(u.all, func(current slot) bool {
		return current.directory != nil && !current.isSeal() && omitsNode(&current.directory.Progress)
	})
}
