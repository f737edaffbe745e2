package catalog

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// RecreateManifest stores next after both copies were lost, or returns register.ErrConflict if one
// is valid. previous is the last manifest that the caller read or wrote.
func RecreateManifest(ctx context.Context, store objectstore.Store, previous *Verified, next *manifest.Manifest) (*Verified, error) {
	data, err := manifest.Encode(next)
	if err != nil {
		return nil, err
	}
	value, err := register.Recreate(ctx, store, ManifestKey(next.Tenant), previous.Value, data)
	if err != nil {
		return nil, fmt.Errorf("recreate manifest of tenant %s: %w", next.Tenant, err)
	}
	return witnessChange(ctx, store, previous.GetStored(), next, value)
}

// SupersedeManifest stores known again, in place of a fence or of a version to which the store has rolled back.
func SupersedeManifest(ctx context.Context, store objectstore.Store, stored *Stored, known *Verified) (*Verified, error) {
	id := known.Manifest.Tenant
	value, err := register.Supersede(ctx, store, ManifestKey(id), stored.Value, known.Value)
	if err != nil {
		return nil, fmt.Errorf("rewrite manifest of tenant %s: %w", id, err)
	}
	return witnessChange(ctx, store, stored, known.Manifest, value)
}
