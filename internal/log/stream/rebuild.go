package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// rebuildConcurrency bounds the packs that RebuildIndex holds in memory.
const rebuildConcurrency = 16

// OwnedTenant is what the manifest of a tenant that names the stream states by itself.
type OwnedTenant struct {
	OwnershipEpoch uint64
	Head           chain.Position
}

// RebuildIndex replaces an index that ReadRepairedIndex finds lost with one made from the listed packs,
// and leaves its last epoch recovering. It does nothing to any other index.
//
// A pack that was collected cannot be told from one that was lost, and a listing proves nothing.
// So the result records a loss, and only an operator's acceptance of one may lead to this call.
func RebuildIndex(ctx context.Context, store objectstore.Store, id chain.StreamID, owned map[chain.TenantID]OwnedTenant) error {
	objects := storage{store, id}
	stored, err := objects.healIndex(ctx)
	if err == nil {
		_, err = objects.advanceToLastEpoch(ctx, &stored.Index)
	}
	if !IsIndexLost(err) {
		return err
	}
	writeValue := register.Recreate
	if stored.value.Revision > 0 {
		writeValue = register.Swap
	}
	rebuilt := indexBuilder{owner: id.Node}
	rebuilt.OpenEpoch(0, nil)
	window := parallel.Window[pack.ID]{Capacity: rebuildConcurrency}
	for listed, err := range parallel.Map(ctx, objects.listPacks(ctx, ""), window, objects.readListedSlot) {
		if err != nil {
			return fmt.Errorf("read the packs of stream %s: %w", id, err)
		}
		rebuilt.addSlot(listed)
	}
	encoded := rebuilt.finish(owned)
	if _, err := pack.DecodeIndex(encoded); err != nil {
		return fmt.Errorf("the packs of stream %s do not form a valid index: %w", id, err)
	}
	_, err = writeValue(ctx, store, pack.IndexKey(id), stored.value, encoded)
	if errors.Is(err, register.ErrConflict) {
		return nil
	}
	return err
}

type listedSlot struct {
	id pack.ID
	slot
}

func (s storage) readListedSlot(ctx context.Context, id pack.ID) (listedSlot, error) {
	content, _, err := s.readSlot(ctx, id)
	return listedSlot{id, content}, err
}

// indexBuilder applies the slots of a stream in order.
type indexBuilder struct {
	pack.Index
	owner string
}

func (b *indexBuilder) addSlot(listed listedSlot) {
	for b.Epoch < listed.id.Epoch {
		if !b.IsSealed(b.Epoch) {
			// The missing seal may have recorded a loss, so no late copy of this epoch is known to be redundant.
			slot := pack.ID{Epoch: b.Epoch, Sequence: b.Mark + 1}
			b.Losses = append(b.Losses, pack.Loss{Slot: slot, EndOffset: b.ShippedOffset, EndTime: b.ClosedTime})
		}
		b.OpenEpoch(0, b.Replicas)
	}
	if b.IsSealed(listed.id.Epoch) {
		return // A fenced writer created it.
	}
	// Millions of earlier slots may be collected, and must not become a run again. One stands for them.
	b.Mark = max(b.Mark+2, listed.id.Sequence) - 2
	switch directory := listed.directory; {
	case directory == nil:
		// Its content is lost, but the seal must follow it.
		b.Apply(&pack.Pack{ID: listed.id, Progress: b.Progress})
	case !listed.isSeal():
		b.Apply(directory)
		nodes := slices.Sorted(maps.Keys(directory.CopyOffsets))
		b.Replicas = slices.DeleteFunc(nodes, func(node string) bool { return node == b.owner })
	case isEmptiedSeal(directory):
		b.ApplySeal(directory, maxInFlight)
		b.Losses = append(b.Losses, directory.SealedIndex.Losses...)
	default:
		b.Index = *directory.SealedIndex
	}
}

// finish returns the encoded index. A tenant that has been idle since its packs were collected is only in owned.
func (b *indexBuilder) finish(owned map[chain.TenantID]OwnedTenant) []byte {
	// The next epoch may have acknowledged commits without storing a pack.
	if b.IsSealed(b.Epoch) {
		b.OpenEpoch(0, b.Replicas)
	}
	b.State = pack.StateRecovering
	for id, tenant := range owned {
		known := b.Tenants[id]
		if cmp.Or(cmp.Compare(known.OwnershipEpoch, tenant.OwnershipEpoch), cmp.Compare(known.Head.Txid, tenant.Head.Txid)) < 0 {
			b.Attach(id, tenant.OwnershipEpoch, tenant.Head)
		}
	}
	closedTimeLimits := map[chain.TenantID]chain.Time{}
	for id, tenant := range b.Tenants {
		closedTimeLimits[id] = tenant.Head.Time
	}
	b.RecordLoss(pack.Loss{Slot: pack.ID{Epoch: b.Epoch, Sequence: b.Mark + 1}, EndTime: b.ClosedTime}, closedTimeLimits)
	return b.Encode()
}
