package catalog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// A binding and a tombstone fence writers, so they are never deleted. A marker beside the binding lets a listing
// skip their reads. Its key holds a hash of the binding's ETags, which were listed before the manifest was read.
// Reusing the name writes the binding, and so does an undeletion after it has written the manifest. Either
// therefore voids every marker, also one that lands later, and also if a node of an earlier release does it.

// markerKind is the state of a name's tenant that a marker records.
type markerKind string

const (
	markerNone    markerKind = ""
	markerDeleted markerKind = "deleted"
	markerExpired markerKind = "expired"
)

// UpdateNameMarker records for listings whether the newest tenant of name is deleted or has expired.
func UpdateNameMarker(ctx context.Context, store objectstore.Store, name string) error {
	for listed, err := range scanNames(ctx, store, namePrefix+name+"/", "") {
		if err != nil {
			return err
		}
		current, kind, err := readMarkedState(ctx, store, listed)
		if err != nil {
			return err
		}
		if err := listed.updateMarkers(ctx, store, kind, current.Tenant); err != nil {
			return fmt.Errorf("update the marker of tenant name %q: %w", name, err)
		}
	}
	return nil
}

// readMarkedState returns the manifest of the newest tenant of listed, and the marker that it justifies.
func readMarkedState(ctx context.Context, store objectstore.Store, listed listedName) (*manifest.Manifest, markerKind, error) {
	id, err := resolveName(ctx, store, listed.name, newHolderLookup(ctx, store, listed.name))
	if err != nil {
		return nil, markerNone, err
	}
	stored, isCommitted, err := readCommittedManifest(ctx, store, id)
	if err != nil {
		return nil, markerNone, err
	}
	current := stored.Manifest
	if !isCommitted {
		return current, markerNone, nil // An uncommitted deletion may be lost.
	}
	switch current.GetState() {
	case manifest.Expired:
		return current, markerExpired, nil
	case manifest.Deleted:
		// The return of a rolled-back undeletion would not void the marker.
		if listed.hasMarker(markerDeleted) || isDeletionConfirmed(ctx, store, stored) {
			return current, markerDeleted, nil
		}
	case manifest.Live, manifest.Fence: // The manifest that a fence replaced may be put back.
	}
	return current, markerNone, nil
}

func isDeletionConfirmed(ctx context.Context, store objectstore.Store, deleted *Stored) bool {
	ctx, cancel := progress.WithStallTimeout(ctx, markingTimeout)
	defer cancel()
	return CheckDeletionIsLatest(ctx, store, deleted) == nil
}

// formatMarkerKey returns "" for markerNone, and unless both copies of the binding are listed with an ETag.
func (n listedName) formatMarkerKey(kind markerKind) string {
	var etags []string
	copyKeys := register.CopyKeys(NameKey(n.name))
	for _, object := range n.objects {
		if slices.Contains(copyKeys, object.Key) && object.ETag != "" {
			etags = append(etags, strings.Trim(object.ETag, `"`))
		}
	}
	if kind == markerNone || len(etags) != len(copyKeys) {
		return ""
	}
	hash := sha256.Sum256([]byte(strings.Join(etags, " ")))
	return fmt.Sprintf("%s%x", n.formatMarkerPrefix(kind), hash[:16])
}

func (n listedName) formatMarkerPrefix(kind markerKind) string {
	return namePrefix + n.name + "/" + string(kind) + "-"
}

func (n listedName) hasMarker(kind markerKind) bool {
	key := n.formatMarkerKey(kind)
	return slices.ContainsFunc(n.objects, func(object objectstore.ObjectInfo) bool { return object.Key == key })
}

// updateMarkers leaves only the marker of kind among those that are listed.
func (n listedName) updateMarkers(ctx context.Context, store objectstore.Store, kind markerKind, id chain.TenantID) error {
	key := n.formatMarkerKey(kind)
	if key != "" && !n.hasMarker(kind) {
		data := manifest.EncodeBinding(manifest.Binding{Name: n.name, Tenant: id})
		if _, err := store.Put(ctx, key, data, objectstore.PutOptions{}); err != nil {
			return err
		}
	}
	var obsoleteKeys []string
	for _, object := range n.objects {
		if object.Key != key && (strings.HasPrefix(object.Key, n.formatMarkerPrefix(markerDeleted)) ||
			strings.HasPrefix(object.Key, n.formatMarkerPrefix(markerExpired))) {
			obsoleteKeys = append(obsoleteKeys, object.Key)
		}
	}
	return deletion.DeleteDisposable(ctx, store, obsoleteKeys...)
}
