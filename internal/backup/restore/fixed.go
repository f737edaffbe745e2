package restore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// NewFixedReader is NewReader for a manifest that is not the stored one. After damage it does not continue with that.
func NewFixedReader(store objectstore.Store, m *manifest.Manifest, tail *stream.Tail) *Reader {
	return NewReader(OverlayManifest(store, m.Tenant, nil), m, tail)
}

// OverlayManifest returns a view of store, for reading only, in which both
// copies of the manifest of id have encodedCopy, or are absent if that is nil.
func OverlayManifest(store objectstore.Store, id chain.TenantID, encodedCopy []byte) objectstore.Store {
	return manifestOverlay{Store: store, id: id, encodedCopy: encodedCopy}
}

type manifestOverlay struct {
	objectstore.Store
	id          chain.TenantID
	encodedCopy []byte
}

// Get implements objectstore.Store.
func (s manifestOverlay) Get(ctx context.Context, key string) (objectstore.Object, error) {
	isCopy := slices.Contains(register.CopyKeys(catalog.ManifestKey(s.id)), key)
	switch {
	case isCopy && s.encodedCopy != nil:
		return objectstore.Object{Data: s.encodedCopy, ETag: "overlay"}, nil
	case isCopy, key == catalog.WitnessKey(s.id):
		return objectstore.Object{}, fmt.Errorf("%s: %w", key, objectstore.ErrNotFound)
	}
	return s.Store.Get(ctx, key)
}
