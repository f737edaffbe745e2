package stream

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
)

// probeWidth is the number of slots read at once: the packs of one index
// interval, those cut during the index write, and the look-ahead.
const probeWidth = maxUnindexedPacks + 4 + maxInFlight

// probe is what the slots above an index's mark hold.
type probe struct {
	// slots start after the mark and end before the first slot that holds no
	// pack and is not proven to have held one. Damaged ones are therefore lost data.
	slots []slot
	// end is the slot after them: absent, torn or a seal.
	end slot
	// closedTime and copyOffsets are the maximums over all packs seen, void ones included.
	closedTime  chain.Time
	copyOffsets map[string]uint64
	// scannedOffset is the log offset that a published pack may have reached.
	scannedOffset uint64
}

// probeSlots reads the packs above the mark of index.
func (s storage) probeSlots(ctx context.Context, index *pack.Index) (probe, error) {
	slots, err := s.readSlots(ctx, index)
	if err != nil {
		return probe{}, err
	}
	count := countProvenSlots(slots, index.Mark)
	// A slot may have been read before it was written and its proof afterwards.
	if err := s.fillSlots(ctx, index.Epoch, index.Mark+1, slots[:count]); err != nil {
		return probe{}, err
	}
	for slotIndex, proven := range slots[:count] {
		if proven.isSeal() {
			slots[slotIndex] = slot{damage: failure.NewCorrupt(proven.directory.Key(s.id), errors.New("a seal has replaced a lost pack"))}
		}
	}
	for slots[count].directory != nil && !slots[count].isSeal() {
		count++
	}
	result := probe{slots: slots[:count], end: slots[count], copyOffsets: map[string]uint64{}}
	result.addProgress(&index.Progress, true)
	for slotIndex, current := range slots {
		if current.directory != nil {
			result.addProgress(&current.directory.Progress, slotIndex < count)
		}
	}
	return result, nil
}

// readSlots reads the slots above the mark of index until the last maxInFlight are absent.
func (s storage) readSlots(ctx context.Context, index *pack.Index) ([]slot, error) {
	var slots []slot
	for len(slots) == 0 || slices.ContainsFunc(slots[len(slots)-maxInFlight:], slot.exists) {
		knownCount := len(slots)
		slots = append(slots, make([]slot, probeWidth)...)
		if err := s.fillSlots(ctx, index.Epoch, index.Mark+1+uint64(knownCount), slots[knownCount:]); err != nil {
			return nil, err
		}
	}
	return slots, nil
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

func (p *probe) addProgress(progress *pack.Progress, published bool) {
	p.closedTime = max(p.closedTime, progress.ClosedTime)
	for node, offset := range progress.CopyOffsets {
		p.copyOffsets[node] = max(p.copyOffsets[node], offset)
	}
	if published {
		p.scannedOffset = max(p.scannedOffset, progress.ScannedOffset)
	}
}

// fillSlots reads, in parallel, those of slots that have no directory yet.
func (s storage) fillSlots(ctx context.Context, epoch, firstSequence uint64, slots []slot) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(probeWidth)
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

// applyIntactPrefix applies the packs before the first damaged one to index and returns the other slots.
func (p *probe) applyIntactPrefix(index *pack.Index) []slot {
	remaining := p.slots
	for ; len(remaining) > 0 && remaining[0].damage == nil; remaining = remaining[1:] {
		index.Apply(remaining[0].directory)
	}
	return remaining
}
