// Package catalog stores manifests, their archives and the name index.
package catalog

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// Stored is a manifest and its register value, as one read found them. The store may have rolled it back.
// Callers must not modify Manifest; they change a Clone.
type Stored struct {
	Manifest *manifest.Manifest
	register.Value

	witness witnessState
}

// GetVersion returns the position of v among the manifests of its tenant.
func (v *Stored) GetVersion() manifest.Version { return v.Manifest.GetVersion(v.Revision) }

// ManifestKey returns the register key of the manifest of id.
func ManifestKey(id chain.TenantID) string { return layout.Manifest.FormatKey(id) }

// ReadManifest returns the newer of the manifest of id and its witness, for a reader that must not write to the store.
// If neither copy exists, the error has code failure.ObjectMissing and wraps objectstore.ErrNotFound.
func ReadManifest(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Stored, error) {
	current, _, err := readCommittedManifest(ctx, store, id)
	return current, err
}

// readCommittedManifest is ReadManifest, and also reports whether the result is known to be committed.
func readCommittedManifest(
	ctx context.Context, store objectstore.Store, id chain.TenantID,
) (_ *Stored, isCommitted bool, _ error) {
	current, err := readWithWitness(ctx, store, id, func() (value register.Value, err error) {
		value, isCommitted, err = register.ReadCommitted(ctx, store, ManifestKey(id))
		return value, err
	})
	if err != nil {
		return nil, false, err
	}
	return current.selectLatest(), isCommitted, nil
}

func decodeManifest(id chain.TenantID, value register.Value, readErr error) (*Stored, error) {
	key := register.CopyKeys(ManifestKey(id))[0]
	if errors.Is(readErr, objectstore.ErrNotFound) {
		return nil, failure.Errorf(failure.ObjectMissing, "manifest %s is missing: %w", key, readErr).WithKey(key)
	}
	if readErr != nil {
		return nil, fmt.Errorf("read manifest of tenant %s: %w", id, readErr)
	}
	decoded, err := manifest.Decode(value.Data)
	if err == nil && decoded.Tenant != id {
		err = fmt.Errorf("tenant is %s, expected %s", decoded.Tenant, id)
	}
	if err != nil {
		return nil, failure.NewCorrupt(key, err)
	}
	return &Stored{Manifest: decoded, Value: value}, nil
}
