// Package ownership reads from the store which tenants belong to a stream.
package ownership

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const readConcurrency = 32

// ListUnclaimedTenants returns the readable manifests that name an abandoned stream of the node whose last stream is newest.
func ListUnclaimedTenants(
	ctx context.Context, store objectstore.Store, newest chain.StreamID,
) (manifests []*manifest.Manifest, err error) {
	for id := newest; id.Number > 0; id.Number-- {
		// A node begins a stream only once the previous one is abandoned, so only the newest needs its index as proof.
		if id == newest {
			index, err := stream.ReadIndex(ctx, store, id)
			if stream.IsIndexLost(err) || err == nil && index.State != pack.StateAbandoned {
				continue
			}
		}
		tenants, err := ListStreamTenants(ctx, store, id)
		if err != nil {
			return nil, err
		}
		owned, err := readOwnedManifests(ctx, store, id, tenants)
		if err != nil {
			return nil, err
		}
		manifests = append(manifests, owned...)
	}
	return manifests, nil
}

// ListStreamTenants returns every tenant that the stream id may own, as of its last seal. The index has
// them all unless it is destroyed, or a log was lost with the entry by which a tenant joined. The absence
// of a tenant then shows nothing, so every manifest is read.
func ListStreamTenants(ctx context.Context, store objectstore.Store, id chain.StreamID) ([]chain.TenantID, error) {
	index, err := stream.ReadIndex(ctx, store, id)
	tenants := slices.Collect(maps.Keys(index.Tenants))
	if !stream.IsIndexLost(err) && len(index.Losses) == 0 {
		return tenants, err
	}
	manifests, err := FindOwnedManifests(ctx, store, id)
	for _, owned := range manifests {
		if _, isIndexed := index.Tenants[owned.Tenant]; !isIndexed {
			tenants = append(tenants, owned.Tenant)
		}
	}
	return tenants, err
}

// ListTenantNames returns the sorted names of the live tenants of the stream id. It is nil only with an error.
func ListTenantNames(ctx context.Context, store objectstore.Store, id chain.StreamID) ([]string, error) {
	index, err := stream.ReadPublishedIndex(ctx, store, id)
	if err != nil {
		return nil, err
	}
	manifests, err := readOwnedManifests(ctx, store, id, slices.Collect(maps.Keys(index.Tenants)))
	if err != nil {
		return nil, err
	}
	names := []string{}
	for _, owned := range slices.DeleteFunc(manifests, (*manifest.Manifest).IsDeleted) {
		names = append(names, owned.Name)
	}
	slices.Sort(names)
	return names, nil
}

// FindOwnedManifests reads every manifest in the store, and returns the readable ones that name the stream id.
func FindOwnedManifests(ctx context.Context, store objectstore.Store, id chain.StreamID) ([]*manifest.Manifest, error) {
	candidates, err := catalog.ListTenantIDs(ctx, store)
	if err != nil {
		return nil, err
	}
	return readOwnedManifests(ctx, store, id, candidates)
}

// readOwnedManifests returns those readable manifests of tenants that name the stream id.
func readOwnedManifests(
	ctx context.Context, store objectstore.Store, id chain.StreamID, tenants []chain.TenantID,
) ([]*manifest.Manifest, error) {
	return readManifests(ctx, store, tenants, func(current *manifest.Manifest) bool { return current.Owner.Stream == id })
}

// readManifests returns those readable manifests of tenants for which isIncluded holds.
func readManifests(
	ctx context.Context, store objectstore.Store, tenants []chain.TenantID, isIncluded func(*manifest.Manifest) bool,
) (manifests []*manifest.Manifest, err error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, tenant := range tenants {
		group.Go(func() error {
			current, err := catalog.ReadManifest(ctx, store, tenant)
			if failure.IsDamage(err) {
				return nil
			}
			if err == nil && isIncluded(current.Manifest) {
				mutex.Lock()
				defer mutex.Unlock()
				manifests = append(manifests, current.Manifest)
			}
			return err
		})
	}
	err = group.Wait()
	return manifests, err
}

// ReadPublishedManifests reads the manifests of the tenants that the stream id has published, unless isExcluded.
// With an error it returns those that it has read.
func ReadPublishedManifests(
	ctx context.Context, store objectstore.Store, id chain.StreamID, isExcluded func(chain.TenantID) bool,
) ([]*manifest.Manifest, error) {
	index, err := stream.ReadPublishedIndex(ctx, store, id)
	if err != nil {
		return nil, err
	}
	return readManifests(ctx, store, slices.DeleteFunc(slices.Collect(maps.Keys(index.Tenants)), isExcluded),
		func(*manifest.Manifest) bool { return true })
}

// HoldsName is false for an unfinished creation, which its client may repeat.
func HoldsName(current *manifest.Manifest) bool {
	// A release that records no retention records no pending name either.
	mayBeUnfinished := current.PendingName != nil || current.Retention.Period == 0 && current.Compacted == current.OldestBase()
	return !current.IsDeleted() && !mayBeUnfinished
}
