package stream

import (
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// RecreateEndedIndex replaces a lost index after Run has returned, and leaves the epoch recovering. The caller
// has established that no later epoch exists. isAbandoned states that the lost index recorded an abandonment.
// With hasUnknownSuccessor, whoever seals the epoch records a loss, so that every tenant continues after a gap.
func (w *Writer) RecreateEndedIndex(ctx context.Context, isAbandoned, hasUnknownSuccessor bool) error {
	stored, index := w.getStoredIndex(), w.Index()
	index.State, index.Replicas = pack.StateRecovering, stored.Replicas
	if hasUnknownSuccessor {
		index.Losses = append(slices.Clip(index.Losses), newSuccessorLoss(&index, index.ClosedTime))
	}
	if isAbandoned {
		marker := pack.Index{State: pack.StateAbandoned, Epoch: index.Epoch}
		if _, err := w.store.Put(ctx, pack.AbandonmentKey(w.id), marker.Encode(), objectstore.PutOptions{}); err != nil {
			return err
		}
	}
	_, err := register.Recreate(ctx, w.store, pack.IndexKey(w.id), stored.value, index.Encode())
	if errors.Is(err, register.ErrConflict) {
		return nil
	}
	return err
}

// newSuccessorLoss stands for what another node may have committed to the tenants of index until endTime.
func newSuccessorLoss(index *pack.Index, endTime chain.Time) pack.Loss {
	return pack.Loss{Slot: pack.ID{Epoch: index.Epoch, Sequence: index.Mark + 1}, EndOffset: index.ShippedOffset, EndTime: endTime}
}

// AddSuccessorLoss returns a copy of the abandoned index whose tenants continue after a gap that lasts until now.
func AddSuccessorLoss(abandoned *pack.Index, now chain.Time) *pack.Index {
	index := abandoned.Clone()
	index.RecordLoss(newSuccessorLoss(&index, max(now, index.ClosedTime)), nil)
	return &index
}

// RecreateAbandonedIndex stores index, which was read after the abandonment of the stream id, unless the store has one.
func RecreateAbandonedIndex(ctx context.Context, store objectstore.Store, id chain.StreamID, index *pack.Index) error {
	if _, err := register.Recreate(ctx, store, pack.IndexKey(id), register.Value{}, index.Encode()); !errors.Is(err, register.ErrConflict) {
		return err
	}
	return nil
}
