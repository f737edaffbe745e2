package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// Verified is a manifest that both copies and the witness have held, and of which no record in the store showed a rollback.
// Only a Verified manifest can be swapped, or justify a deletion. It comes from ReadVerified, or from a swap of another.
type Verified struct{ verifiedManifest }

// verifiedManifest has an unexported name, so that no other package converts a Stored.
type verifiedManifest = Stored

// GetStored returns v for a function that needs no verification.
func (v *Verified) GetStored() *Stored { return &v.verifiedManifest }

func markVerified(stored *Stored, err error) (*Verified, error) {
	if err != nil {
		return nil, err
	}
	return &Verified{*stored}, nil
}

// ReadVerified returns the manifest of id, after it has healed both copies and the witness. It returns damage
// if the store has rolled all three back, and errors as ReadManifest.
func ReadVerified(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Verified, error) {
	return readVerified(ctx, store, id, register.Heal)
}

// ReadVerifiedForSwap is ReadVerified, and saves the read of a SwapManifest that follows at once. Its result is larger.
func ReadVerifiedForSwap(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Verified, error) {
	return readVerified(ctx, store, id, register.HealForSwap)
}

func readVerified(ctx context.Context, store objectstore.Store, id chain.TenantID, heal healFunc) (*Verified, error) {
	current, err := healWithWitness(ctx, store, id, heal)
	if err == nil {
		err = CheckNotRolledBack(ctx, store, current)
	}
	return markVerified(current, err)
}

// CheckNotRolledBack returns damage if an ownership marker or a version bound is later than the stored manifest.
// A fence has replaced a lost manifest, so it follows no version.
func CheckNotRolledBack(ctx context.Context, store objectstore.Store, current *Stored) error {
	if current.Manifest.GetState() == manifest.Fence {
		return nil
	}
	waitForBounds := parallel.Start(func() (struct{}, error) { return struct{}{}, checkVersionBounds(ctx, store, current) })
	err := CheckOwnershipNotRolledBack(ctx, store, current.Manifest)
	_, boundErr := waitForBounds()
	return cmp.Or(err, boundErr)
}

// Reread is ReadVerified for the owner of known, or the target of its move. That version takes the place of the markers and bounds.
// If the store has a fence or an earlier version, Reread returns that as outdated, and current is nil.
func Reread(ctx context.Context, store objectstore.Store, known *Verified) (current *Verified, outdated *Stored, _ error) {
	return reread(ctx, store, known, register.Heal)
}

// RereadForSwap is Reread, and saves a read like ReadVerifiedForSwap.
func RereadForSwap(ctx context.Context, store objectstore.Store, known *Verified) (current *Verified, outdated *Stored, _ error) {
	return reread(ctx, store, known, register.HealForSwap)
}

func reread(ctx context.Context, store objectstore.Store, known *Verified, heal healFunc) (current *Verified, outdated *Stored, _ error) {
	stored, err := healWithWitness(ctx, store, known.Manifest.Tenant, heal)
	if err == nil && (stored.Manifest.GetState() == manifest.Fence || known.Supersedes(stored)) {
		return nil, stored, nil
	}
	current, err = markVerified(stored, err)
	return current, nil, err
}

// DecodeHandoff parses the EncodeCopy of the manifest that the running owner of id sends in a move.
func DecodeHandoff(id chain.TenantID, encoded []byte) (*Verified, error) {
	return markVerified(DecodeManifestCopy(id, encoded))
}

// CreateManifest stores the first manifest of a tenant. It returns register.ErrConflict if one exists.
func CreateManifest(ctx context.Context, store objectstore.Store, first *manifest.Manifest) (*Verified, error) {
	return SwapManifest(ctx, store, &Verified{}, first)
}

// SwapManifest replaces previous with next, or returns register.ErrConflict.
// After any error the change may still take effect.
func SwapManifest(
	ctx context.Context, store objectstore.Store, previous *Verified, next *manifest.Manifest,
) (*Verified, error) {
	return SwapManifestAndReport(ctx, store, previous, next, func(*manifest.Manifest) {})
}

// SwapManifestAndReport is SwapManifest, and calls onCommit once both copies hold next, before its witness does.
func SwapManifestAndReport(
	ctx context.Context, store objectstore.Store, previous *Verified, next *manifest.Manifest, onCommit func(*manifest.Manifest),
) (*Verified, error) {
	data, err := manifest.Encode(next)
	if err != nil {
		return nil, err
	}
	value, err := register.Swap(ctx, store, ManifestKey(next.Tenant), previous.Value, data)
	if err != nil {
		return nil, fmt.Errorf("write manifest of tenant %s: %w", next.Tenant, err)
	}
	onCommit(next)
	return witnessChange(ctx, store, previous.GetStored(), next, value)
}

// FenceManifest creates a tombstone for id unless it has a manifest, so that a
// delayed create or fork fails. It returns the manifest that id has afterwards.
func FenceManifest(ctx context.Context, store objectstore.Store, id chain.TenantID, now chain.Time) (*Verified, error) {
	existing, err := ReadVerified(ctx, store, id)
	if !errors.Is(err, objectstore.ErrNotFound) {
		return existing, err
	}
	tombstone, err := CreateManifest(ctx, store,
		&manifest.Manifest{Tenant: id, CreatedAt: now, DeletedAt: now, ExpiredAt: now})
	if errors.Is(err, register.ErrConflict) {
		return ReadVerified(ctx, store, id)
	}
	return tombstone, err
}

// ReadCompactedTxid returns the txid through which id needs no pack. An expired tenant needs none.
func ReadCompactedTxid(ctx context.Context, store objectstore.Store, id chain.TenantID) (chain.Txid, error) {
	current, err := ReadVerified(ctx, store, id)
	if err != nil {
		return 0, err
	}
	if err := current.Manifest.CheckNoUnknownFields(); err != nil {
		return 0, err
	}
	switch current.Manifest.GetState() {
	case manifest.Live, manifest.Deleted:
		return current.Manifest.FindFormerStreamReleaseTxid(), nil
	case manifest.Expired:
		return math.MaxUint64, nil
	case manifest.Fence: // A tenant with transactions once had a manifest, and may get it back.
	}
	return 0, nil
}
