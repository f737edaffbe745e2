package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadManifestByName returns the manifest of the newest tenant of name, or
// failure.TenantNotFound if there is none or it has expired.
func ReadManifestByName(ctx context.Context, store objectstore.Store, name string) (*manifest.Manifest, error) {
	return readManifestByName(ctx, store, name, newHolderLookup(ctx, store, name))
}

// ReadManifestOfNewName is ReadManifestByName for a valid name that is expected
// to be unused. It reads the holder beside the binding, instead of after it.
func ReadManifestOfNewName(ctx context.Context, store objectstore.Store, name string) (*manifest.Manifest, error) {
	return readManifestByName(ctx, store, name, parallel.Start(newHolderLookup(ctx, store, name)))
}

func readManifestByName(
	ctx context.Context, store objectstore.Store, name string, lookUpHolder holderLookup,
) (*manifest.Manifest, error) {
	id, err := resolveName(ctx, store, name, lookUpHolder)
	if err != nil {
		return nil, err
	}
	current, err := ReadManifest(ctx, store, id)
	if err != nil {
		return nil, err
	}
	if current.Manifest.IsExpired() {
		return nil, failure.Errorf(failure.TenantNotFound, "tenant %q was deleted and its backup has expired", name)
	}
	return current.Manifest, nil
}
