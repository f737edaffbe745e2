package mirror

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// errManifestAbsent is the state of a mirrored tenant of which the source has no manifest.
var errManifestAbsent = newStateError(StateSourceBehind, "the source has no manifest")

// expireLostTenant ends the retention of a deleted tenant that the source has lost, since
// no owner will. It returns errManifestAbsent until then. A mark or a fork keeps the tenant.
func (s *tenantSync) expireLostTenant(ctx context.Context) error {
	stored := s.stored.Manifest
	if stored.IsTombstone() {
		return s.collectGarbage(ctx)
	}
	expiresAt := stored.DeletedAt.Add(stored.Retention.Period)
	if !stored.IsDeleted() || stored.Retention.Period == 0 || len(stored.Pins) > 0 || chain.TimeOf(time.Now()) <= expiresAt {
		return errManifestAbsent
	}
	// The clock of this process alone must not shorten a history.
	storeTime, err := WaitForFreshListing(ctx, s.target)
	if err != nil {
		return err
	} else if storeTime.Add(-time.Second) <= expiresAt {
		return errManifestAbsent
	}
	next := &manifest.Manifest{
		Tenant: s.id, Name: stored.Name, PageSize: stored.PageSize, CreatedAt: stored.CreatedAt, DeletedAt: stored.DeletedAt,
		ExpiredAt: storeTime, HasHeldName: stored.HasHeldName, Compacted: stored.Compacted, Tokens: stored.Tokens,
		Retention: stored.Retention, Origin: stored.Origin,
		// A tombstone without a stream would be a fence.
		Owner:  manifest.Ownership{Stream: chain.StreamID{Node: "mirror", Number: 1}, Epoch: stored.Owner.Epoch, Start: stored.Compacted},
		Mirror: &manifest.MirrorState{StoreEpoch: s.record.StoreEpoch, Scrub: manifest.MirrorScrub{StartedAt: storeTime}},
	}
	if err := s.updateGarbage(ctx, next); err != nil {
		return err
	}
	return s.swapManifest(ctx, next)
}
