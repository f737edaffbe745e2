package recovery

import (
	"context"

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
	// The mirrored pieces of every other tenant are compacted.
	if err := catalog.WriteLeftovers(ctx, r.store, mirrored); err != nil || len(mirrored.Tenants) > 0 {
		return err
	}
	replaced, err := garbage.ProveMirroredStreamsReplaced(ctx, r.store, clusterrecord.StateRecovering)
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, r.store, replaced)
}
