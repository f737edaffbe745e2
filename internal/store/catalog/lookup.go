package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// ReadHint is ReadManifest without the witness, for routes, which many nodes poll during a failover. A route
// from a rolled-back manifest leads to a former owner or to a claim, and either of those undoes the rollback.
func ReadHint(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Stored, error) {
	value, err := register.Read(ctx, store, ManifestKey(id))
	return decodeManifest(id, value, err)
}

// ReadManifestByName returns the manifest of the newest tenant of name, or
// failure.TenantNotFound if there is none or it has expired. It reads that with ReadHint.
func ReadManifestByName(ctx context.Context, store objectstore.Store, name string) (*manifest.Manifest, error) {
	return readManifestByName(ctx, store, name, newHolderLookup(ctx, store, name), ReadHint)
}

// ReadManifestOfNewName is ReadManifestByName for a valid name that is expected
// to be unused. It reads the holder beside the binding, instead of after it.
func ReadManifestOfNewName(ctx context.Context, store objectstore.Store, name string) (*manifest.Manifest, error) {
	return readManifestByName(ctx, store, name, parallel.Start(newHolderLookup(ctx, store, name)),
		func(ctx context.Context, store objectstore.Store, id chain.TenantID) (*Stored, error) {
			current, err := ReadManifest(ctx, store, id)
			if err != nil {
				return nil, err
			}
			return current, CheckDeletionIsLatest(ctx, store, current)
		})
}

func readManifestByName(
	ctx context.Context, store objectstore.Store, name string, lookUpHolder holderLookup,
	readManifest func(context.Context, objectstore.Store, chain.TenantID) (*Stored, error),
) (*manifest.Manifest, error) {
	id, err := resolveName(ctx, store, name, lookUpHolder)
	if err != nil {
		return nil, err
	}
	current, err := readManifest(ctx, store, id)
	// The owner of a deleted tenant notices a rollback of its name, but an expired one has no owner.
	if err == nil && current.Manifest.IsTombstone() {
		var newest chain.TenantID
		if newest, err = startNewestLookup(ctx, store, name)(id); err == nil && newest != id {
			current, err = readManifest(ctx, store, newest)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := CheckNotPurged(current.Manifest); err != nil {
		return nil, err
	}
	if current.Manifest.IsTombstone() {
		return nil, failure.Errorf(failure.TenantNotFound, "tenant %q was deleted and its backup has expired", name)
	}
	return current.Manifest, nil
}

// CheckNotPurged returns the error of a request for the name of a purged tenant.
func CheckNotPurged(current *manifest.Manifest) error {
	if current.IsPurged() {
		return failure.Errorf(failure.TenantNotFound, "tenant %q was deleted and purged", current.Name)
	}
	return nil
}
