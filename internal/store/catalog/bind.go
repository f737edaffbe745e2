package catalog

import (
	"cmp"
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const maxBindAttempts = 8

// BindName makes name refer to id, whose manifest must exist and not be deleted. It is idempotent, recreates a
// binding that lost both copies, and returns failure.TenantExists if name refers to another tenant that is not deleted.
func BindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return binder{store: store, name: name, id: id}.bindName(ctx)
}

// RebindName is BindName for a tenant that has been undeleted. It writes the binding
// even if that refers to id, which fails any BindName that saw the tenant as deleted.
// A name means its newest tenant, so it is refused even if the successor is deleted.
func RebindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return binder{store: store, name: name, id: id, rule: replaceOnlyItself}.bindName(ctx)
}

// BindNameIfNewest is BindName, except that it leaves the name to a deleted tenant that was created after id.
func BindNameIfNewest(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return binder{store: store, name: name, id: id, rule: replaceOlderDeleted}.bindName(ctx)
}

// BindNewName is BindName for a name that the caller has just found to be free. It saves a read if the name was never bound.
func BindNewName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return BindNewNameAs(ctx, store, name, id, manifest.Creator{})
}

// BindNewNameAs is BindNewName, and returns failure.TenantExists unless MayReuseName holds for creator.
func BindNewNameAs(ctx context.Context, store objectstore.Store, name string, id chain.TenantID, creator manifest.Creator) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	newBinder := binder{store: store, name: name, id: id, creator: creator}
	if err := newBinder.swapBinding(ctx, register.Value{}); !errors.Is(err, register.ErrConflict) {
		return err
	}
	return newBinder.bindName(ctx)
}

// UndoNameRollback binds name to its newest tenant again if the store has rolled the binding back.
func UndoNameRollback(ctx context.Context, store objectstore.Store, name string) error {
	findNewest := startNewestLookup(ctx, store, name)
	previous, err := register.Heal(ctx, store, NameKey(name))
	if err != nil {
		return err
	}
	binding, err := decodeBindingValue(name, previous)
	if err != nil {
		return err
	}
	newest, err := findNewest(binding.Tenant)
	if err = cmp.Or(err, binding.CheckNoUnknownFields()); err != nil || newest == binding.Tenant {
		return err
	}
	return binder{store: store, name: name, id: newest}.swapBinding(ctx, previous)
}

// replacementRule states which existing binding a binder writes over.
type replacementRule int

const (
	replaceDeleted replacementRule = iota
	replaceOlderDeleted
	replaceOnlyItself
)

type binder struct {
	store objectstore.Store
	name  string
	id    chain.TenantID
	rule  replacementRule
	// creator is zero unless an owner token asks for the name.
	creator manifest.Creator
}

func (b binder) bindName(ctx context.Context) error {
	err := ValidateName(b.name)
	if err != nil {
		return err
	}
	for range maxBindAttempts {
		if err = b.tryBindName(ctx); !errors.Is(err, register.ErrConflict) {
			return err
		}
	}
	return failure.Errorf(failure.Conflict, "bind tenant name %q: %w", b.name, err)
}

func (b binder) tryBindName(ctx context.Context) error {
	findNewest := startNewestLookup(ctx, b.store, b.name)
	previous, err := register.Heal(ctx, b.store, NameKey(b.name))
	if errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) {
		return b.createBinding(ctx, failure.IsDamage(err))
	}
	if err != nil {
		return err
	}
	binding, err := decodeBindingValue(b.name, previous)
	if err != nil || binding.Tenant == b.id && b.rule != replaceOnlyItself {
		return err
	}
	newest, err := findNewest(binding.Tenant)
	if err != nil {
		return err
	}
	if newest != b.id {
		if err := b.checkReplacement(ctx, newest); err != nil {
			return err
		}
		if err := recordFormerTenant(ctx, b.store, b.name, newest); err != nil {
			return err
		}
	}
	if err := binding.CheckNoUnknownFields(); err != nil {
		return err
	}
	return b.swapBinding(ctx, previous)
}

// checkReplacement returns failure.TenantExists unless b.rule allows taking the name from the other tenant bound.
func (b binder) checkReplacement(ctx context.Context, bound chain.TenantID) error {
	reusedErr := failure.Errorf(failure.TenantExists, "the name %q has been reused by tenant %s", b.name, bound)
	if b.rule == replaceOnlyItself {
		return reusedErr
	}
	other, err := healWithWitness(ctx, b.store, bound, register.Heal)
	if err == nil {
		err = CheckDeletionIsLatest(ctx, b.store, other)
	}
	switch {
	case err != nil:
		return err
	case !other.Manifest.IsDeleted():
		return b.newExistsError()
	case !MayReuseName(b.creator, other.Manifest):
		return b.newExistsError()
	case b.rule == replaceDeleted:
		return nil
	}
	own, err := ReadManifest(ctx, b.store, b.id)
	switch {
	case err != nil:
		return err
	case own.Manifest.CreatedAt < other.Manifest.CreatedAt:
		return reusedErr
	case own.Manifest.PendingName != nil && !MayReuseName(own.Manifest.GetCreator(), other.Manifest):
		return b.newExistsError() // Recovery finishes a fork only as its creator could have.
	}
	return nil
}

// MayReuseName reports whether creator may give a new tenant the name of deleted. The zero creator is the
// administrator. An owner token may reuse only a name that has expired, or that of a fork of its own tenant's tokens.
func MayReuseName(creator manifest.Creator, deleted *manifest.Manifest) bool {
	return creator == manifest.Creator{} || deleted.IsTombstone() || deleted.GetCreator().Tenant == creator.Tenant
}

// createBinding binds a name that has no valid copy, unless its holder shows that it is in use.
func (b binder) createBinding(ctx context.Context, isDamaged bool) error {
	holder, isLive, err := findLiveHolder(ctx, b.store, b.name)
	if errors.Is(err, objectstore.ErrUnreadable) {
		// The last record of the binding is the manifest, which only a finished binding leaves without PendingName.
		if own, readErr := ReadManifest(ctx, b.store, b.id); readErr != nil || own.Manifest.PendingName == nil {
			err = readErr
		}
	}
	if err != nil {
		return err
	}
	if isLive && holder != b.id {
		return b.newExistsError()
	}
	if !isDamaged && holder == (chain.TenantID{}) {
		return b.swapBinding(ctx, register.Value{}) // Only a torn first revision reads as a free name.
	}
	_, err = register.Recreate(ctx, b.store, NameKey(b.name), register.Value{}, b.encodeBinding())
	return err
}

func (b binder) swapBinding(ctx context.Context, previous register.Value) error {
	_, err := register.Swap(ctx, b.store, NameKey(b.name), previous, b.encodeBinding())
	return err
}

func (b binder) newExistsError() error {
	return failure.Errorf(failure.TenantExists, "tenant %q already exists", b.name)
}

func (b binder) encodeBinding() []byte {
	return manifest.EncodeBinding(manifest.Binding{Name: b.name, Tenant: b.id})
}
