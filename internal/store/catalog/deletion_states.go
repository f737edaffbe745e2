package catalog

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadDeletionStates reports whether each of ids is deleted. It omits a tenant whose manifest is absent or damaged.
func ReadDeletionStates(ctx context.Context, store objectstore.Store, ids []chain.TenantID) (map[chain.TenantID]bool, error) {
	manifests, err := readManifests(ctx, store, ids)
	isDeleted := make(map[chain.TenantID]bool, len(manifests))
	for _, m := range manifests {
		isDeleted[m.Tenant] = m.IsDeleted()
	}
	return isDeleted, err
}

// ReadLiveManifests returns the manifests of ids that are neither deleted, absent nor damaged.
func ReadLiveManifests(ctx context.Context, store objectstore.Store, ids []chain.TenantID) ([]*manifest.Manifest, error) {
	manifests, err := readManifests(ctx, store, ids)
	return slices.DeleteFunc(manifests, (*manifest.Manifest).IsDeleted), err
}
