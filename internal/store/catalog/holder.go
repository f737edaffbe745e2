package catalog

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A binding that has lost both copies looks like a name that was never used. The holder
// is a separate record of the last tenant that was bound, so that such a name is not free.
// It is written after the binding and may lag, so it counts only while that tenant is not deleted.

// HolderKey returns the key of the holder of name.
func HolderKey(name string) string { return layout.NameHolder.FormatKey(name) }

// RecordHolder makes id the holder of name. The caller has just seen name bound to id.
func RecordHolder(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return errors.Join(writeHolder(ctx, store, name, id), recordReservedName(ctx, store, name, id))
}

func writeHolder(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	holder, etag, err := readHolder(ctx, store, name)
	if errors.Is(err, objectstore.ErrUnreadable) {
		// The binding that the caller has seen supersedes whatever the object holds.
		etag, err = objectstore.ReadETag(ctx, store, HolderKey(name))
	}
	if err != nil || holder.Tenant == id {
		return err
	}
	if err := holder.CheckNoUnknownFields(); err != nil {
		return err
	}
	// The condition keeps a delayed request from replacing a later holder.
	options := objectstore.PutOptions{IfAbsent: etag == "", IfMatch: etag}
	data := manifest.EncodeBinding(manifest.Binding{Name: name, Tenant: id})
	if _, err := store.Put(ctx, HolderKey(name), data, options); err != nil {
		return fmt.Errorf("record the holder of tenant name %q: %w", name, err)
	}
	return nil
}

// readHolder returns the zero Binding if the holder is missing or corrupt. etag is empty if it is missing.
func readHolder(ctx context.Context, store objectstore.Store, name string) (holder manifest.Binding, etag string, err error) {
	object, err := objectstore.GetValidated(ctx, store, HolderKey(name), func(data []byte) (err error) {
		holder, err = decodeBinding(name, data)
		return err
	})
	if failure.IsDamage(err) {
		return manifest.Binding{}, object.ETag, nil
	}
	return holder, object.ETag, err
}

// findLiveHolder returns the holder of name. isLive is false if there is none, or its manifest records a deletion.
func findLiveHolder(ctx context.Context, store objectstore.Store, name string) (id chain.TenantID, isLive bool, err error) {
	holder, _, err := readHolder(ctx, store, name)
	if err != nil || holder.Tenant == (chain.TenantID{}) {
		return id, false, err
	}
	current, err := ReadManifest(ctx, store, holder.Tenant)
	if failure.IsDamage(err) {
		return holder.Tenant, true, nil
	}
	return holder.Tenant, err == nil && !current.Manifest.IsDeleted(), err
}

// findNewestTenant returns bound, the tenant in the binding of name, unless the store has rolled both copies back.
// A holder that merely lags is recorded as a former tenant, or has expired.
func findNewestTenant(
	ctx context.Context, store objectstore.Store, name string, bound, holder chain.TenantID,
) (chain.TenantID, error) {
	if holder == bound || holder == (chain.TenantID{}) {
		return bound, nil
	}
	if isLagging, err := isFormerTenant(ctx, store, name, holder); err != nil || isLagging {
		return bound, err
	}
	isReplaced, err := isFormerTenant(ctx, store, name, bound)
	if err != nil {
		return bound, err
	}
	// The first release replaces a binding without either record, so a live tenant keeps its name.
	if !isReplaced {
		if predecessor, err := ReadManifest(ctx, store, bound); err != nil || !predecessor.Manifest.IsDeleted() {
			return bound, ignoreDamage(err)
		}
	}
	successor, err := ReadManifest(ctx, store, holder)
	if failure.IsDamage(err) {
		return holder, nil // Its owner may still serve it.
	}
	if err != nil || successor.Manifest.GetState() == manifest.Expired {
		return bound, err
	}
	return holder, nil
}

func isFormerTenant(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) (bool, error) {
	switch _, err := store.Head(ctx, formatFormerPrefix(name)+id.String()); {
	case err == nil, errors.Is(err, objectstore.ErrUnreadable):
		return true, nil
	case errors.Is(err, objectstore.ErrNotFound):
		return false, nil
	default:
		return false, err
	}
}

func ignoreDamage(err error) error {
	if failure.IsDamage(err) {
		return nil
	}
	return err
}

// readHolderID returns zero if the holder of name is absent or damaged.
func readHolderID(ctx context.Context, store objectstore.Store, name string) (chain.TenantID, error) {
	holder, _, err := readHolder(ctx, store, name)
	if errors.Is(err, objectstore.ErrUnreadable) {
		return chain.TenantID{}, nil
	}
	return holder.Tenant, err
}

// startNewestLookup reads the holder of name meanwhile. Its result is findNewestTenant for a binding that the caller reads.
func startNewestLookup(
	ctx context.Context, store objectstore.Store, name string,
) func(bound chain.TenantID) (chain.TenantID, error) {
	waitForHolder := parallel.Start(func() (chain.TenantID, error) { return readHolderID(ctx, store, name) })
	return func(bound chain.TenantID) (chain.TenantID, error) {
		holder, err := waitForHolder()
		if err == nil {
			bound, err = findNewestTenant(ctx, store, name, bound, holder)
		}
		if err != nil {
			return chain.TenantID{}, fmt.Errorf("compare the tenant name %q with its holder: %w", name, err)
		}
		return bound, nil
	}
}
