package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadManifestByName returns the manifest of the newest tenant of name, or
// failure.TenantNotFound if there is none or it has expired.
func ReadManifestByName(ctx context.Context, store objectstore.Store, name string) (*manifest.Manifest, error) {
	id, err := ResolveName(ctx, store, name)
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
