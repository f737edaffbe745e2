package transfer

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// SwapAsOwner is catalog.SwapManifest for a tenant that is not loaded yet, and whose manifest next names this node's stream.
func (s *Service) SwapAsOwner(ctx context.Context, previous *catalog.Verified, next *manifest.Manifest) (*catalog.Verified, error) {
	streamEpoch := s.Stream.Epoch()
	if previous.Manifest.Owner.Stream == s.Stream.ID() && previous.Manifest.IsWrittenAfter(streamEpoch) {
		return nil, action.NewNotOwnerError(s.Config.NodeID, next.Tenant)
	}
	writer := manifest.Incarnation{OwnershipEpoch: next.Owner.Epoch, StreamEpoch: streamEpoch}
	next.SetWriter(writer)
	return catalog.SwapManifest(ctx, s.Store, previous, next)
}

// SetOwner sets next.Owner, keeping the previous owner's uncompacted transactions reachable.
func SetOwner(next *manifest.Manifest, owner manifest.Ownership) {
	if next.Compacted.Txid < owner.Start.Txid && next.Owner.Start.Txid < owner.Start.Txid {
		next.FormerOwners = append(next.FormerOwners, next.Owner)
	}
	if next.Owner, next.DormantAt = owner, 0; next.Standby == owner.Stream.Node {
		next.Standby = ""
	}
}

// ownerChange is what a claim, a move or a promotion changes in a manifest.
type ownerChange struct {
	owner manifest.Ownership
	// placedUntil, if not zero, keeps rebalancing from moving the tenant on.
	placedUntil chain.Time
	// uncertainTimes has the ranges that the former stream holds for the manifest.
	uncertainTimes []clock.UncertainRange
}

func (c ownerChange) applyTo(next *manifest.Manifest) {
	SetOwner(next, c.owner)
	next.PlacedUntil = c.placedUntil
	next.AddUncertainTimes(c.uncertainTimes)
}
