package catalog

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A binding that has lost both copies looks like a name that was never used. The holder
// is a separate record of the last tenant that was bound, so that such a name is not free.
// It is written after the binding and may lag, so it counts only while that tenant is not deleted.

// HolderKey returns the key of the holder of name.
func HolderKey(name string) string { return "name-holders/" + name }

// RecordHolder makes id the holder of name. The caller has just seen name bound to id.
func RecordHolder(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	holder, etag, err := readHolder(ctx, store, name)
	if errors.Is(err, objectstore.ErrUnreadable) {
		// The binding that the caller has seen supersedes whatever the object holds.
		etag, err = objectstore.ReadETag(ctx, store, HolderKey(name))
	}
	if err != nil || holder.Tenant == id {
		return err
	}
	if err := holder.CheckUnderstood(); err != nil {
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
