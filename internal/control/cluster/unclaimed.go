package cluster

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListUnclaimedTenants returns the readable manifests that name an abandoned stream of the node of record.
func (m *Membership) ListUnclaimedTenants(ctx context.Context, record Record) (manifests []*manifest.Manifest, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for id := record.Stream(); id.Number > 0; id.Number-- {
		index, err := stream.ReadIndex(ctx, m.store, id)
		if errors.Is(err, objectstore.ErrNotFound) || err == nil && index.State != pack.StateAbandoned {
			continue
		}
		if err != nil {
			return nil, errors.Join(group.Wait(), err)
		}
		for tenant := range index.Tenants {
			group.Go(func() error {
				current, err := catalog.ReadManifest(ctx, m.store, tenant)
				if failure.IsDamage(err) {
					return nil
				}
				if err == nil && current.Manifest.Owner.Stream == id {
					mutex.Lock()
					defer mutex.Unlock()
					manifests = append(manifests, current.Manifest)
				}
				return err
			})
		}
	}
	err = group.Wait()
	return manifests, err
}

// ClaimDamagedTenant gives an owner to a result of ListUnclaimedTenants, even if its database cannot be restored.
func (m *Membership) ClaimDamagedTenant(ctx context.Context, unclaimed *manifest.Manifest) error {
	return m.reassignTenant(ctx, ClaimRequest{Tenant: unclaimed.Tenant, Stream: unclaimed.Owner.Stream, AcceptsLoss: true})
}
