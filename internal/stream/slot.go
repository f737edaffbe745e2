package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/chain"
	"bilberry.dev/bilberry/internal/failure"
	"bilberry.dev/bilberry/internal/objectstore"
	"bilberry.dev/bilberry/internal/pack"
)

const (
	defaultHedgeAfter = 150 * time.Millisecond
	// transferTimePerByte corresponds to 40 MB/s, the upload rate of one connection.
	transferTimePerByte = 25 * time.Nanosecond
	// probeWidth is the number of slots read at once: the packs of one index
	// interval, those cut during the index write, and the look-ahead.
	probeWidth = maxUnindexedPacks + 4 + maxInFlight
)

// errSlotTaken reports that a slot holds another valid pack or seal.
var errSlotTaken = errors.New("slot holds another pack")

// slot is the content of one pack key.
type slot struct {
	// directory is nil unless the slot holds a pack with an intact directory.
	directory *pack.Pack
	// damage is nil if the whole pack is intact, else failure.ObjectMissing or failure.ObjectCorrupt.
	damage error
}

func (s slot) exists() bool { return failure.CodeOf(s.damage) != failure.ObjectMissing }

func (s slot) isSeal() bool { return s.directory != nil && s.directory.SealedIndex != nil }

func (s storage) readSlot(ctx context.Context, id pack.ID) (slot, objectstore.Object, error) {
	var directory *pack.Pack
	object, err := objectstore.GetValidated(ctx, s.store, id.Key(s.id), func(encoded []byte) error {
		decoded, err := pack.Decode(encoded)
		if decoded != nil && (decoded.Stream != s.id || decoded.ID != id) {
			decoded, err = nil, fmt.Errorf("content belongs to %s", decoded.Key(decoded.Stream))
		}
		directory = decoded
		return err
	})
	switch {
	case err == nil || errors.Is(err, pack.ErrDataChecksum):
		return slot{directory: directory, damage: err}, object, nil
	case failure.IsDamage(err) && !errors.Is(err, pack.ErrUnsupportedVersion):
		return slot{damage: err}, object, nil
	}
	return slot{}, object, err
}

// writeSlot stores encoded in slot id, or returns errSlotTaken. It replaces a
// torn object, but only if the index is still in state afterwards: otherwise
// that object could be a recorded seal that was damaged.
func (s storage) writeSlot(ctx context.Context, id pack.ID, encoded []byte, state pack.State, hedgeAfter time.Duration) error {
	hedgeAfter += time.Duration(len(encoded)) * transferTimePerByte
	_, err := s.store.Put(ctx, id.Key(s.id), encoded, objectstore.PutOptions{IfAbsent: true, HedgeAfter: hedgeAfter})
	if !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	occupant, object, err := s.readSlot(ctx, id)
	switch {
	case err != nil:
		return err
	case !occupant.exists():
		return failure.Errorf(failure.Unavailable, "%s was deleted after it failed a create-only PUT", id.Key(s.id))
	case occupant.damage == nil && bytes.Equal(object.Data, encoded):
		return nil
	case occupant.damage == nil:
		return errSlotTaken
	}
	index, err := ReadIndex(ctx, s.store, s.id)
	if err != nil {
		return err
	}
	if index.Epoch != id.Epoch || index.State != state {
		return errSlotTaken
	}
	_, err = s.store.Put(ctx, id.Key(s.id), encoded, objectstore.PutOptions{IfMatch: object.ETag, HedgeAfter: hedgeAfter})
	return err
}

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
	var slots []slot
	for len(slots) == 0 || !slices.ContainsFunc(slots, slot.isSeal) && slices.ContainsFunc(slots[len(slots)-maxInFlight:], slot.exists) {
		known := len(slots)
		slots = append(slots, make([]slot, probeWidth)...)
		if err := s.fillSlots(ctx, index.Epoch, index.Mark+1+uint64(known), slots[known:]); err != nil {
			return probe{}, err
		}
	}
	provenCount := 0
	for _, current := range slots {
		if current.directory != nil && current.directory.ConfirmedSequence > index.Mark {
			provenCount = max(provenCount, int(current.directory.ConfirmedSequence-index.Mark))
		}
	}
	// A slot may have been read before it was written and its proof afterwards.
	if err := s.fillSlots(ctx, index.Epoch, index.Mark+1, slots[:provenCount]); err != nil {
		return probe{}, err
	}
	count := provenCount
	for slots[count].directory != nil && !slots[count].isSeal() {
		count++
	}
	result := probe{slots: slots[:count], end: slots[count], copyOffsets: map[string]uint64{}}
	result.addProgress(&index.Progress, true)
	for position, current := range slots {
		if current.directory != nil {
			result.addProgress(&current.directory.Progress, position < count)
		}
	}
	return result, nil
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
	for position := range slots {
		if slots[position].directory == nil {
			group.Go(func() (err error) {
				slots[position], _, err = s.readSlot(ctx, pack.ID{Epoch: epoch, Sequence: firstSequence + uint64(position)})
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
