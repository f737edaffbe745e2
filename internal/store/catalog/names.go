package catalog

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	namePrefix      = "names/"
	maxBindAttempts = 8
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// ValidateName returns failure.InvalidRequest unless name is safe in keys, paths and URLs.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return failure.Errorf(failure.InvalidRequest,
			"tenant name %.140q is invalid: expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// NameKey returns the register key of the binding of name.
func NameKey(name string) string { return namePrefix + name + "/index" }

// ResolveName returns the newest tenant with name, deleted or not, or failure.TenantNotFound.
func ResolveName(ctx context.Context, store objectstore.Store, name string) (chain.TenantID, error) {
	if err := ValidateName(name); err != nil {
		return chain.TenantID{}, err
	}
	value, err := register.Read(ctx, store, NameKey(name))
	if errors.Is(err, objectstore.ErrNotFound) {
		return chain.TenantID{}, failure.Errorf(failure.TenantNotFound, "tenant %q does not exist", name)
	}
	if err != nil {
		return chain.TenantID{}, fmt.Errorf("resolve tenant name %q: %w", name, err)
	}
	return decodeBinding(name, value)
}

func decodeBinding(name string, value register.Value) (chain.TenantID, error) {
	binding, err := manifest.DecodeBinding(value.Data)
	if err == nil && binding.Name != name {
		err = fmt.Errorf("name is %q, expected %q", binding.Name, name)
	}
	if err != nil {
		return chain.TenantID{}, failure.NewCorrupt(register.CopyKeys(NameKey(name))[0], err)
	}
	return binding.Tenant, nil
}

// BindName makes name refer to id, whose manifest must exist. It is idempotent,
// and returns failure.TenantExists if name refers to another tenant that is not deleted.
func BindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	err := ValidateName(name)
	if err != nil {
		return err
	}
	for range maxBindAttempts {
		if err = tryBindName(ctx, store, name, id); !errors.Is(err, register.ErrConflict) {
			return err
		}
	}
	return failure.Errorf(failure.Conflict, "bind tenant name %q: %w", name, err)
}

// BindNewName is BindName for a name that is expected never to have been bound. It then saves a read.
func BindNewName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	if err := swapBinding(ctx, store, name, register.Value{}, id); !errors.Is(err, register.ErrConflict) {
		return err
	}
	return BindName(ctx, store, name, id)
}

func tryBindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	previous, err := register.Heal(ctx, store, NameKey(name))
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		previous = register.Value{}
	case err != nil:
		return err
	default:
		bound, err := decodeBinding(name, previous)
		if err != nil || bound == id {
			return err
		}
		current, err := HealManifest(ctx, store, bound)
		if err != nil {
			return err
		}
		if !current.Manifest.IsDeleted() {
			return failure.Errorf(failure.TenantExists, "tenant %q already exists", name)
		}
	}
	return swapBinding(ctx, store, name, previous, id)
}

func swapBinding(ctx context.Context, store objectstore.Store, name string, previous register.Value, id chain.TenantID) error {
	_, err := register.Swap(ctx, store, NameKey(name), previous, manifest.EncodeBinding(manifest.Binding{Name: name, Tenant: id}))
	return err
}

// ListNames returns up to limit names that follow after in key order, those of
// deleted tenants included. It is a listing, so it may omit recent names.
func ListNames(ctx context.Context, store objectstore.Store, after string, limit int) ([]string, error) {
	startAfter := ""
	if after != "" {
		startAfter = register.CopyKeys(NameKey(after))[1]
	}
	var names []string
	for object, err := range store.List(ctx, namePrefix, startAfter) {
		if err != nil {
			return nil, fmt.Errorf("list tenant names: %w", err)
		}
		if len(names) >= limit {
			break
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, namePrefix), "/")
		if len(names) == 0 || names[len(names)-1] != name {
			names = append(names, name)
		}
	}
	return names, nil
}
