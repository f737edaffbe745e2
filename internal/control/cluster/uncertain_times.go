package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// AddUncertainTimesMethod has a tenant's owner add ranges to its manifest. A node before format 5 refuses it.
const AddUncertainTimesMethod peer.Method[UncertainTimesRequest, struct{}] = "add-uncertain-times"

// UncertainTimesRequest is the request of AddUncertainTimesMethod.
type UncertainTimesRequest struct {
	Tenant chain.TenantID
	Ranges []clock.UncertainRange
}

// ForwardRanges is a stream.ForwardFunc. It calls the owner, which alone writes the manifest and resolves points from memory.
func (m *Membership) ForwardRanges(ctx context.Context, tenant chain.TenantID, ranges []clock.UncertainRange) error {
	current, err := catalog.ReadManifest(ctx, m.store, tenant)
	switch {
	case err != nil:
		return err
	case current.Manifest.GetState() == manifest.Fence:
		return objectstore.ErrNotFound
	case current.Manifest.GetState() == manifest.Expired:
		return nil
	}
	if current.Manifest.IsDormant() && !current.Manifest.LacksUncertainTimes(ranges) {
		return nil
	}
	_, err = CallOwner(ctx, m, current.Manifest, AddUncertainTimesMethod, UncertainTimesRequest{tenant, ranges})
	return err
}
