package catalog

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// This file has the two rounds of writes that make a tenant once every node reads format 5. See register.Create.

// ErrNameUnused is wrapped by the failure.TenantNotFound of a name that has neither a binding nor a holder.
var ErrNameUnused = errors.New("does not exist")

// CreateManifestConcurrently is CreateManifest in one round trip. A first revision needs no witness.
func CreateManifestConcurrently(ctx context.Context, store objectstore.Store, first *manifest.Manifest) (*Verified, error) {
	data, err := manifest.Encode(first)
	if err != nil {
		return nil, err
	}
	// The only rival is a fence, after which the tenant has no name and serves nothing.
	value, _, err := register.Create(ctx, store, ManifestKey(first.Tenant), data, false)
	if err != nil {
		return nil, fmt.Errorf("write manifest of tenant %s: %w", first.Tenant, err)
	}
	return &Verified{Stored{Manifest: first, Value: value}}, nil
}

// BindUnusedName is BindNewNameAs in one round trip, for a name whose check has just returned ErrNameUnused.
// Unless isUncontested, the caller must use CheckFirstBinding before it serves id.
func BindUnusedName(
	ctx context.Context, store objectstore.Store, name string, id chain.TenantID, creator manifest.Creator,
) (isUncontested bool, err error) {
	newBinder := binder{store: store, name: name, id: id, creator: creator}
	_, isUncontested, err = register.Create(ctx, store, NameKey(name), newBinder.encodeBinding(), true)
	if errors.Is(err, register.ErrConflict) {
		return false, newBinder.bindName(ctx)
	}
	return isUncontested, err
}

// CheckFirstBinding returns failure.TenantExists if id, to which name is bound and which has served nothing, has got
// the name only because the store lost a copy of the winner's binding. A tenant becomes a name's holder, or one of
// registered, only after it has won.
func CheckFirstBinding(
	ctx context.Context, store objectstore.Store, name string, id chain.TenantID, registered []chain.TenantID,
) error {
	waitForHolder := parallel.Start(func() (chain.TenantID, error) { return readHolderID(ctx, store, name) })
	binding, err := register.Read(ctx, store, NameKey(name))
	if err != nil || binding.Revision > 1 {
		return err
	}
	holder, err := waitForHolder()
	if err != nil {
		return err
	}
	for _, rival := range append(registered, holder) {
		if rival == id || rival == (chain.TenantID{}) {
			continue
		}
		current, err := ReadManifest(ctx, store, rival)
		if err == nil && !current.Manifest.IsDeleted() {
			return binder{name: name}.newExistsError()
		} else if ignoreDamage(err) != nil {
			return err
		}
	}
	return nil
}
