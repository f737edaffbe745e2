package retention

import (
	"context"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// CheckHasNoHistory returns damage if tenant, which has no manifest, has objects that no unfinished creation leaves.
func CheckHasNoHistory(ctx context.Context, store objectstore.Store, tenant chain.TenantID) error {
	manifestKeys := register.CopyKeys(catalog.ManifestKey(tenant))
	for object, err := range store.List(ctx, tenant.KeyPrefix(), "") {
		if err != nil {
			return err
		}
		if !slices.Contains(manifestKeys, object.Key) && !strings.HasPrefix(object.Key, snapshot.KeyPrefix(tenant)) {
			return failure.Errorf(
				failure.ObjectMissing, "manifest %s is missing, but %s shows that it existed", manifestKeys[0], object.Key,
			).WithKey(manifestKeys[0])
		}
	}
	return nil
}

// mayGainReference reports whether a stream writer, a sealer, level-1 compaction
// or a snapshot may still commit the listed object at key. compactedTxid must be
// read before the listing and m after it. A key of an unknown kind is kept.
func mayGainReference(m *manifest.Manifest, compactedTxid chain.Txid, key string) bool {
	if firstTxid, ok := segment.ParseKey(key); ok {
		return firstTxid > compactedTxid
	}
	if name, ok := strings.CutPrefix(key, snapshot.KeyPrefix(m.Tenant)); ok {
		generationID, _, _ := strings.Cut(name, "/")
		// A shared base may become pending again, and its upload then resumes.
		return m.IsSnapshotPending(generationID) || m.IsShared()
	}
	return !strings.HasPrefix(key, catalog.ArchivePrefix(m.Tenant))
}
