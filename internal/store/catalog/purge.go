package catalog

import (
	"context"
	"fmt"
	"path"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A purge notice tells a mirror, or a node that did not answer, to read a tenant's manifest. Only that proves the purge.

// WritePurgeNotice stores a key of layout.MirrorPurgeNotice or layout.NodePurgeNotice.
func WritePurgeNotice(ctx context.Context, store objectstore.Store, key string) error {
	_, err := store.Put(ctx, key, []byte("{}"), objectstore.PutOptions{})
	return err
}

// ListPurgeNotices returns the tenants of the notices under prefix.
func ListPurgeNotices(ctx context.Context, store objectstore.Store, prefix string) (ids []chain.TenantID, _ error) {
	for object, err := range store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		var id chain.TenantID
		if id.UnmarshalText([]byte(path.Base(object.Key))) == nil {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// ReadForks returns the manifests of the listed forks of source and of those that pin it, deleted and expired ones included.
func ReadForks(ctx context.Context, store objectstore.Store, source *manifest.Manifest) ([]*manifest.Manifest, error) {
	var ids []chain.TenantID
	for object, err := range store.List(ctx, formatForkPrefix(source.Tenant), "") {
		if err != nil {
			return nil, fmt.Errorf("list the forks of tenant %s: %w", source.Tenant, err)
		}
		if id, isValid := parseForkID(object.Key); isValid {
			ids = append(ids, id)
		}
	}
	for _, pin := range source.ListForkPins() {
		if !slices.Contains(ids, pin.Fork) {
			ids = append(ids, pin.Fork)
		}
	}
	return readManifests(ctx, store, ids)
}
