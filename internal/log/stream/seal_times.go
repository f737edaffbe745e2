package stream

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// storeUncertainTimes stores the uncertain ranges of the commits in found and seal. The answer to a pack's upload
// may be the first evidence of a pause, so only the stored index proves that the ranges of a commit are stored.
func (s sealer) storeUncertainTimes(
	ctx context.Context, recovered timerecord.RecoveredCommits, found unindexedSlots, seal *pack.Pack, hasLaggingTenants bool,
) error {
	if s.TimeRecorder == nil {
		return nil
	}
	if hasLaggingTenants {
		if err := s.TimeRecorder.ReadWriterRanges(ctx, &recovered, s.id.Node); err != nil {
			return err
		}
	}
	attachTimes := map[chain.TenantID]chain.Time{}
	for _, current := range append(slices.Clip(found.all), slot{directory: seal}) {
		if current.directory == nil {
			continue
		}
		for _, event := range current.directory.Events {
			switch event.Kind {
			case pack.EventAttach:
				attachTimes[event.Tenant] = event.Head.Time
			case pack.EventPiece:
				previousTime := max(s.indexedTenants[event.Tenant].Head.Time, attachTimes[event.Tenant])
				recovered.AddCommits(event.Tenant, min(previousTime+1, event.Head.Time), event.Head.Time)
			}
		}
	}
	recovered.Log = &timerecord.RecoveringLog{Stream: s.id, IsUnsealed: s.isUnsealed}
	s.TimeRecorder.StoreRecovered(ctx, recovered)
	return ctx.Err()
}

func (s sealer) isUnsealed(ctx context.Context) bool {
	index, err := ReadIndex(ctx, s.store, s.id)
	return err == nil && !index.IsSealed(s.epoch)
}
