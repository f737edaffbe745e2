package recovery

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
)

// recordLeftovers lets the new cluster delete the packs of a copy, and the streams of a mirror, once they have expired.
// It follows retireFormerNodes, after which no node continues a former stream.
func (r *recovery) recordLeftovers(ctx context.Context) error {
	err := parallel.ForEach(ctx, r.formerStreams, concurrency, func(ctx context.Context, id chain.StreamID) error {
		leftovers := catalog.Leftovers{Stream: id, RecoveredAt: r.now}
		for tenantID := range r.remains[id].Pieces {
			if t := r.tenants[tenantID]; t != nil && t.next != nil {
				leftovers.Tenants = append(leftovers.Tenants, tenantID)
			}
		}
		return catalog.WriteLeftovers(ctx, r.store, leftovers)
	})
	if err != nil {
		return err
	}
	// The record also covers what a paused mirror process uploads later.
	mirrored := catalog.Leftovers{RecoveredAt: r.now}
	for _, t := range r.tenants {
		if entry, _ := r.describeTenant(t); entry.State == StateDamaged || entry.EndsBefore != "" {
			mirrored.Tenants = append(mirrored.Tenants, t.id)
		}
	}
	if err := catalog.WriteLeftovers(ctx, r.store, mirrored); err != nil {
		return err
	}
	return r.deleteMirroredStreams(ctx)
}

// deleteMirroredStreams keeps the objects of the pieces that the recovery could not read, and all
// objects unless the branches list those pieces completely. Every other piece is compacted.
func (r *recovery) deleteMirroredStreams(ctx context.Context) error {
	keptKeys := map[string]bool{}
	for _, t := range r.tenants {
		if t.next == nil {
			continue
		}
		if gap, _ := findLastRecoveryGap(t.next); !slices.Contains(gap.FormerStreams, r.stream) {
			continue
		}
		former, err := catalog.ReadUnreachedBranch(ctx, r.store, t.next, r.stream)
		if former == nil || len(former.Mirror.Streams) > 0 {
			return err
		}
		for _, piece := range former.Mirror.Unreached.Pieces {
			for _, key := range piece.ListKeys() {
				keptKeys[key] = true
			}
		}
	}
	replaced, err := garbage.ProveMirroredStreamsReplaced(ctx, r.store, clusterrecord.StateRecovering, keptKeys)
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, r.store, replaced)
}
