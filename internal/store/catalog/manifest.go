// Package catalog stores manifests, their archives and the name index.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// Versioned is a manifest and the register value that a compare-and-swap replaces.
// Callers must not modify Manifest; they change a Clone.
type Versioned struct {
	Manifest *manifest.Manifest
	register.Value

	witness witnessState
}

// GetVersion returns the position of v among the manifests of its tenant.
func (v *Versioned) GetVersion() manifest.Version { return v.Manifest.GetVersion(v.Revision) }

// ManifestKey returns the register key of the manifest of id.
func ManifestKey(id chain.TenantID) string { return id.KeyPrefix() + "manifest" }

// ReadManifest returns the newest manifest of id without writing to the store.
// If neither copy exists, the error has code failure.ObjectMissing and wraps objectstore.ErrNotFound.
func ReadManifest(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Versioned, error) {
	current, _, err := readCommittedManifest(ctx, store, id)
	return current, err
}

// readCommittedManifest is ReadManifest, and also reports whether the result is known to be committed.
func readCommittedManifest(
	ctx context.Context, store objectstore.Store, id chain.TenantID,
) (_ *Versioned, isCommitted bool, _ error) {
	current, err := readWithWitness(ctx, store, id, func() (value register.Value, err error) {
		value, isCommitted, err = register.ReadCommitted(ctx, store, ManifestKey(id))
		return value, err
	})
	if err != nil {
		return nil, false, err
	}
	return current.selectLatest(), isCommitted, nil
}

// HealManifest is ReadManifest for callers that act on the result: both copies and the witness hold it on return.
func HealManifest(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Versioned, error) {
	return healWithWitness(ctx, store, id, register.Heal)
}

// HealManifestForSwap is HealManifest, and saves the read of a SwapManifest that follows at once.
func HealManifestForSwap(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Versioned, error) {
	return healWithWitness(ctx, store, id, register.HealForSwap)
}

func decodeManifest(id chain.TenantID, value register.Value, readErr error) (*Versioned, error) {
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
	return &Versioned{Manifest: decoded, Value: value}, nil
}

// CreateManifest stores the first manifest of a tenant. It returns register.ErrConflict if one exists.
func CreateManifest(ctx context.Context, store objectstore.Store, first *manifest.Manifest) (*Versioned, error) {
	return SwapManifest(ctx, store, &Versioned{}, first)
}

// SwapManifest replaces previous with next, or returns register.ErrConflict.
// After any error the change may still take effect.
func SwapManifest(
	ctx context.Context, store objectstore.Store, previous *Versioned, next *manifest.Manifest,
) (*Versioned, error) {
	data, err := manifest.Encode(next)
	if err != nil {
		return nil, err
	}
	value, err := register.Swap(ctx, store, ManifestKey(next.Tenant), previous.Value, data)
	if err != nil {
		return nil, fmt.Errorf("write manifest of tenant %s: %w", next.Tenant, err)
	}
	return witnessChange(ctx, store, previous, next, value)
}

// FenceManifest creates a tombstone for id unless it has a manifest, so that a
// delayed create or fork fails. It returns the manifest that id has afterwards.
func FenceManifest(ctx context.Context, store objectstore.Store, id chain.TenantID, now chain.Time) (*Versioned, error) {
	existing, err := HealManifest(ctx, store, id)
	if !errors.Is(err, objectstore.ErrNotFound) {
		return existing, err
	}
	tombstone, err := CreateManifest(ctx, store,
		&manifest.Manifest{Tenant: id, CreatedAt: now, DeletedAt: now, ExpiredAt: now})
	if errors.Is(err, register.ErrConflict) {
		return HealManifest(ctx, store, id)
	}
	return tombstone, err
}

// ReadCompactedTxid returns the txid through which id needs no pack. An expired tenant needs none.
func ReadCompactedTxid(ctx context.Context, store objectstore.Store, id chain.TenantID) (chain.Txid, error) {
	current, err := HealManifest(ctx, store, id)
	if err != nil {
		return 0, err
	}
	if err := current.Manifest.CheckUnderstood(); err != nil {
		return 0, err
	}
	if current.Manifest.IsFence() {
		return 0, nil // A tenant with transactions once had a manifest, and may get it back.
	}
	if current.Manifest.IsExpired() {
		return math.MaxUint64, nil
	}
	return current.Manifest.FindFormerStreamReleaseTxid(), nil
}
