package cluster

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// The stream index of a node that gives no answer lists its tenants, and their manifests have their names.

// findIndexedTenant returns a live tenant of name that the newest stream of one of nodes lists.
func (r *Router) findIndexedTenant(ctx context.Context, nodes []string, name string) (_ Location, found bool, _ error) {
	var result atomic.Pointer[Location]
	var indexReads, manifestReads errgroup.Group
	indexReads.SetLimit(readConcurrency)
	manifestReads.SetLimit(readConcurrency)
	for _, node := range nodes {
		indexReads.Go(func() error {
			tenants, err := r.listIndexedTenants(ctx, node)
			for _, id := range tenants {
				if cached, isCached := r.tenantNames.Get(id); isCached && cached != name {
					continue
				}
				manifestReads.Go(func() error {
					holdsName, err := r.holdsName(ctx, id, name)
					if holdsName {
						result.Store(&Location{id, r.membership.getMember(node).record.Address})
					}
					return ignoreLoss(err)
				})
			}
			return ignoreLoss(err)
		})
	}
	indexErr := indexReads.Wait()
	manifestErr := manifestReads.Wait()
	if location := result.Load(); location != nil {
		return *location, true, nil
	}
	if indexErr != nil {
		return Location{}, false, indexErr
	}
	return Location{}, false, manifestErr
}

func ignoreLoss(err error) error {
	if isLost(err) || failure.CodeOf(err) == failure.NotFound {
		return nil
	}
	return err
}

func (r *Router) listIndexedTenants(ctx context.Context, node string) ([]chain.TenantID, error) {
	record, err := readOrRebuildRecord(ctx, r.membership.store, node)
	if err != nil {
		return nil, err
	}
	if tenants, isCached := r.abandonedTenants.Get(record.Stream()); isCached {
		return tenants, nil
	}
	index, err := stream.ReadPublishedIndex(ctx, r.membership.store, record.Stream())
	tenants := slices.Collect(maps.Keys(index.Tenants))
	if err == nil && index.State == pack.StateAbandoned {
		r.abandonedTenants.Add(record.Stream(), tenants)
	}
	return tenants, err
}

// holdsName is false for an unfinished creation, which its client may repeat.
func (r *Router) holdsName(ctx context.Context, id chain.TenantID, name string) (bool, error) {
	current, err := catalog.ReadManifest(ctx, r.membership.store, id)
	if err != nil {
		return false, err
	}
	m := current.Manifest
	r.tenantNames.Add(id, m.Name)
	if m.Name != name || m.IsDeleted() {
		return false, nil
	}
	// A release that records no retention records no pending name either.
	mayBeUnfinished := m.PendingName != nil || m.Retention.Period == 0 && m.Compacted == m.OldestBase()
	return !mayBeUnfinished, nil
}
