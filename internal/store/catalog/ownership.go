package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// An ownership marker is a committed manifest of one ownership epoch after the first. It is created once, before the
// witness reaches that epoch, so it has no earlier version to which the store could roll it back with the other three.

// GetOwnershipMarkerKey returns the key of the marker of ownershipEpoch. It sorts before the
// tenant's objects, so a copy of a live bucket in key order has no marker that is later than its manifest.
func GetOwnershipMarkerKey(id chain.TenantID, ownershipEpoch uint64) string {
	return layout.OwnershipMarker.FormatKey(id, fmt.Sprintf("%010d", ownershipEpoch))
}

// storeOwnershipMarker precedes the write of the witness of committed.
func storeOwnershipMarker(ctx context.Context, store objectstore.Store, committed *Stored) error {
	epoch := committed.Manifest.Owner.Epoch
	if epoch <= max(committed.witness.ownershipEpoch, 1) {
		return nil
	}
	key := GetOwnershipMarkerKey(committed.Manifest.Tenant, epoch)
	_, err := store.Put(ctx, key, committed.EncodeCopy(), objectstore.PutOptions{IfAbsent: true, HedgeAfter: witnessHedgeDelay})
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}

// CheckOwnershipNotRolledBack returns damage if the ownership of current has
// ended and the stored manifest does not show that. A damaged marker counts too.
func CheckOwnershipNotRolledBack(ctx context.Context, store objectstore.Store, current *manifest.Manifest) error {
	id, nextEpoch := current.Tenant, current.Owner.Epoch+1
	key := GetOwnershipMarkerKey(id, nextEpoch)
	if _, err := store.Head(ctx, key); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil && !errors.Is(err, objectstore.ErrUnreadable) {
		return fmt.Errorf("read %s: %w", key, err)
	}
	stored, err := ReadManifest(ctx, store, id) // The change of owner may have followed the read of current.
	if err != nil || stored.Manifest.Owner.Epoch >= nextEpoch {
		return err
	}
	return failure.NewCorrupt(register.CopyKeys(ManifestKey(id))[0], fmt.Errorf(
		"the store has rolled it back to %s, although %s exists; put the newest version of both copies back", stored.GetVersion(), key))
}

// CheckOwnershipIsLatest is CheckOwnershipNotRolledBack, also for a change of owner that an earlier release has made.
func CheckOwnershipIsLatest(ctx context.Context, store objectstore.Store, current *manifest.Manifest) error {
	endOfOwnership := manifest.Version{Incarnation: manifest.Incarnation{OwnershipEpoch: current.Owner.Epoch, StreamEpoch: math.MaxUint64}}
	return checkWithLoadBound(ctx, store, current.Tenant, endOfOwnership, func() error {
		return CheckOwnershipNotRolledBack(ctx, store, current)
	})
}
