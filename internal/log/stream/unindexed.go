package stream

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// slotBatchSize is the number of slots read at once: the packs of one index
// interval, those cut during the index write, and the look-ahead.
const slotBatchSize = maxUnindexedPacks + 4 + maxInFlight

// unindexedSlots is what the slots above an index's mark hold.
type unindexedSlots struct {
	// all starts after the mark and ends with at least maxInFlight absent slots.
	all []slot
	// publishedCount is the number of slots before the first one that is absent, torn or a seal,
	// and not proven to have held a pack. A damaged slot among them is therefore lost data.
	publishedCount int
	// closedTime, scannedOffset and copyOffsets are the maximums over the index and all packs, void ones included.
	closedTime    chain.Time
	scannedOffset uint64
	copyOffsets   map[string]uint64
}

// readUnindexedSlots reads the slots above the mark of index, at least up to the sequence minSequence.
func (s storage) readUnindexedSlots(ctx context.Context, index *pack.Index, minSequence uint64) (unindexedSlots, error) {
	slots, err := s.readSlots(ctx, index, minSequence)
	if err != nil {
		return unindexedSlots{}, err
	}
	count := countProvenSlots(slots, index.Mark)
	// A slot may have been read before it was written and its proof afterwards.
	if err := s.fillSlots(ctx, index.Epoch, index.Mark+1, slots[:count]); err != nil {
		return unindexedSlots{}, err
	}
	for slotIndex, proven := range slots[:count] {
		if proven.isSeal() {
			cause := errors.New("a seal has replaced a lost pack")
			slots[slotIndex] = slot{damage: failure.NewCorrupt(proven.directory.Key(s.id), cause)}
		}
	}
	for slots[count].mayHoldPack() {
		count++
	}
	result := unindexedSlots{all: slots, publishedCount: count, copyOffsets: map[string]uint64{}}
	result.addProgress(&index.Progress)
	for _, current := range slots {
		if current.directory != nil {
			result.addProgress(&current.directory.Progress)
		}
	}
	return result, nil
}

// readThroughListedPacks is readUnindexedSlots that also finds the packs after more than maxInFlight absent
// ones, which are lost, or were collected before index was rolled back. The listing is concurrent with the reads.
func (s storage) readThroughListedPacks(ctx context.Context, index *pack.Index) (found unindexedSlots, err error) {
	var lastSequence uint64
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		found, err = s.readUnindexedSlots(groupCtx, index, 0)
		return err
	})
	group.Go(func() error {
		for id, err := range s.listPacks(groupCtx, pack.ID{Epoch: index.Epoch, Sequence: index.Mark}.Key(s.id)) {
			if err != nil {
				return err
			}
			if id.Epoch == index.Epoch {
				lastSequence = max(lastSequence, id.Sequence)
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil || lastSequence <= index.Mark+uint64(len(found.all)) {
		return found, err
	}
	return s.readUnindexedSlots(ctx, index, lastSequence)
}

// readCurrentSlots is readThroughListedPacks for a reader. It lists only if index may have been rolled back.
func (s storage) readCurrentSlots(ctx context.Context, index *pack.Index) (unindexedSlots, error) {
	var mayLackPacks bool
	var check sync.WaitGroup
	check.Go(func() { mayLackPacks = s.mayLackPacksAbove(ctx, index) })
	found, err := s.readUnindexedSlots(ctx, index, 0)
	if check.Wait(); err != nil || !mayLackPacks && (index.Mark > 0 || found.all[0].exists()) {
		return found, err
	}
	return s.readThroughListedPacks(ctx, index)
}

// readSlots reads the slots above the mark of index until the last maxInFlight are absent and above minSequence.
func (s storage) readSlots(ctx context.Context, index *pack.Index, minSequence uint64) ([]slot, error) {
	var slots []slot
	for {
		knownCount := len(slots)
		slots = append(slots, make([]slot, slotBatchSize)...)
		batch := slots[knownCount:]
		if err := s.fillSlots(ctx, index.Epoch, index.Mark+1+uint64(knownCount), batch); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(batch, func(current slot) bool { return !current.isUnreadable }) {
			return nil, batch[0].damage // A store that fails every slot would never show the end.
		}
		checkedCount := len(slots) - maxInFlight
		if index.Mark+uint64(checkedCount) >= minSequence && !slices.ContainsFunc(slots[checkedCount:], slot.exists) {
			return slots, nil
		}
	}
}

func countProvenSlots(slots []slot, mark uint64) int {
	confirmedSequence := mark
	for _, current := range slots {
		if current.directory != nil {
			confirmedSequence = max(confirmedSequence, current.directory.ConfirmedSequence)
		}
	}
	return int(confirmedSequence - mark)
}

// fillSlots reads, in parallel, those of slots that have no directory yet.
func (s storage) fillSlots(ctx context.Context, epoch, firstSequence uint64, slots []slot) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(slotBatchSize)
	for slotIndex := range slots {
		if slots[slotIndex].directory == nil {
			group.Go(func() (err error) {
				slots[slotIndex], _, err = s.readSlot(ctx, pack.ID{Epoch: epoch, Sequence: firstSequence + uint64(slotIndex)})
				return err
			})
		}
	}
	return group.Wait()
}

func (u *unindexedSlots) addProgress(progress *pack.Progress) {
	u.closedTime, u.scannedOffset = max(u.closedTime, progress.ClosedTime), max(u.scannedOffset, progress.ScannedOffset)
	for node, offset := range progress.CopyOffsets {
		u.copyOffsets[node] = max(u.copyOffsets[node], offset)
	}
}

func (u *unindexedSlots) getPublished() []slot { return u.all[:u.publishedCount] }

// getEnd returns the slot after the published ones.
func (u *unindexedSlots) getEnd() slot { return u.all[u.publishedCount] }

func (u *unindexedSlots) endsWithSeal() bool { return len(u.all) > 0 && u.getEnd().isSeal() }

// countThroughLastPack returns the number of slots up to the last one that may hold a pack. It exceeds
// publishedCount if an upload is unfinished, or if a pack was lost before a later one could confirm it.
// An object without an intact directory counts, so that a seal with a loss does not overwrite it.
func (u *unindexedSlots) countThroughLastPack() int {
	count := len(u.all)
	for count > u.publishedCount && !u.all[count-1].mayHoldPack() && !u.all[count-1].hasUnknownContent() {
		count--
	}
	return count
}

// applyIntactPrefix applies the packs before the first damaged one to index and returns their number.
func (u *unindexedSlots) applyIntactPrefix(index *pack.Index) (count int) {
	for ; count < u.publishedCount && u.all[count].damage == nil; count++ {
		index.Apply(u.all[count].directory)
	}
	return count
}

// HasSlotFrom reports whether the store has a pack or seal of the epoch of first, at or after that slot.
// If isPack is set, first is known to have held a pack, so a seal in it does not count.
func HasSlotFrom(ctx context.Context, store objectstore.Store, id chain.StreamID, first pack.ID, isPack bool) (bool, error) {
	objects := storage{store, id}
	for listed, err := range objects.listPacks(ctx, pack.ID{Epoch: first.Epoch, Sequence: max(first.Sequence, 1) - 1}.Key(id)) {
		if err != nil || listed.Epoch != first.Epoch {
			return false, err
		}
		if content, _, err := objects.readSlot(ctx, listed); err != nil || content.directory != nil {
			return err == nil && (!isPack || listed != first || !content.isSeal()), err
		}
	}
	return false, nil
}
