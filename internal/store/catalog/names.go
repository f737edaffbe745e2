package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

var namePrefix = layout.NameBinding.FormatKey()

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// ValidateName returns failure.InvalidRequest unless name is safe in keys, paths and URLs.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return failure.Errorf(failure.InvalidRequest,
			"tenant name %.140q is invalid: expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// reservedSuffixes end the directories that SeaweedFS and MinIO omit from their listings.
var reservedSuffixes = []string{".versions", "__XLDIR__"}

// ValidateNewName is ValidateName, and also refuses a name that only an existing tenant may have.
func ValidateNewName(name string) error {
	for _, suffix := range reservedSuffixes {
		if strings.HasSuffix(name, suffix) {
			return failure.Errorf(failure.InvalidRequest,
				"tenant name %.140q ends in %q, which some object stores omit from listings", name, suffix)
		}
	}
	return ValidateName(name)
}

// NameKey returns the register key of the binding of name.
func NameKey(name string) string { return layout.NameBinding.FormatKey(name) }

// ResolveName returns the newest tenant with name, deleted or not, or failure.TenantNotFound.
func ResolveName(ctx context.Context, store objectstore.Store, name string) (chain.TenantID, error) {
	if err := ValidateName(name); err != nil {
		return chain.TenantID{}, err
	}
	findNewest := startNewestLookup(ctx, store, name)
	bound, err := resolveName(ctx, store, name, newHolderLookup(ctx, store, name))
	if err != nil {
		return bound, err
	}
	return findNewest(bound)
}

func resolveName(
	ctx context.Context, store objectstore.Store, name string, lookUpHolder holderLookup,
) (chain.TenantID, error) {
	if err := ValidateName(name); err != nil {
		return chain.TenantID{}, err
	}
	value, err := register.Read(ctx, store, NameKey(name))
	if errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) {
		return resolveHolder(lookUpHolder, name, err)
	}
	if err != nil {
		return chain.TenantID{}, fmt.Errorf("resolve tenant name %q: %w", name, err)
	}
	binding, err := decodeBindingValue(name, value)
	return binding.Tenant, err
}

// holderState is the result of findLiveHolder.
type holderState struct {
	id     chain.TenantID
	isLive bool
}

type holderLookup func() (holderState, error)

func newHolderLookup(ctx context.Context, store objectstore.Store, name string) holderLookup {
	return func() (holder holderState, err error) {
		holder.id, holder.isLive, err = findLiveHolder(ctx, store, name)
		return holder, err
	}
}

// resolveHolder resolves a name whose binding could not be read because of bindingErr.
func resolveHolder(lookUpHolder holderLookup, name string, bindingErr error) (chain.TenantID, error) {
	holder, err := lookUpHolder()
	switch {
	case holder.isLive:
		return holder.id, nil
	case err != nil || !errors.Is(bindingErr, objectstore.ErrNotFound):
		err = fmt.Errorf("resolve tenant name %q: %w", name, cmp.Or(err, bindingErr))
	case holder.id != chain.TenantID{}:
		err = failure.Errorf(failure.TenantNotFound, "tenant %q does not exist; the deleted tenant id:%s once had that name",
			name, holder.id)
	default:
		err = failure.Errorf(failure.TenantNotFound, "tenant %q %w", name, ErrNameUnused)
	}
	return chain.TenantID{}, err
}

func decodeBindingValue(name string, value register.Value) (manifest.Binding, error) {
	binding, err := decodeBinding(name, value.Data)
	if err != nil {
		return manifest.Binding{}, failure.NewCorrupt(register.CopyKeys(NameKey(name))[0], err)
	}
	return binding, nil
}

func decodeBinding(name string, data []byte) (manifest.Binding, error) {
	binding, err := manifest.DecodeBinding(data)
	if err == nil && binding.Name != name {
		err = fmt.Errorf("name is %q, expected %q", binding.Name, name)
	}
	return binding, err
}
