package cluster

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// FindOwnedManifests returns the readable manifests that name the stream id. It reads
// that of every tenant in the store, so it does not depend on the stream's index.
func (m *Membership) FindOwnedManifests(ctx context.Context, id chain.StreamID) ([]*manifest.Manifest, error) {
	tenants, err := listTenantIDs(ctx, m.store)
	if err != nil {
		return nil, err
	}
	return readOwnedManifests(ctx, m.store, id, tenants)
}
