package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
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

// RecreateDormantManifest stores the witness of id after both copies were lost, and reports whether it did. It requires
// a dormant witness and no later ownership marker: only a claim changes such a manifest, and no owner has it in memory.
func RecreateDormantManifest(ctx context.Context, store objectstore.Store, id chain.TenantID) (bool, error) {
	stored, err := readWitness(ctx, store, id)
	if err != nil || stored.content == nil || !stored.content.Manifest.IsDormant() {
		return false, err
	}
	known := stored.content
	if err := cmp.Or(known.Manifest.CheckNoUnknownFields(), CheckNotRolledBack(ctx, store, known)); err != nil {
		return false, ignoreDamage(err)
	}
	known.witness = stored.compareWith(known)
	_, err = RecreateManifest(ctx, store, &Verified{*known}, known.Manifest)
	if errors.Is(err, register.ErrConflict) {
		return false, nil
	}
	return err == nil, err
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
