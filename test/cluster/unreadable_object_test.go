package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestBitFlipInAFileOfMinIOIsRepaired(t *testing.T) {
	t.Parallel()
	server := startMinIO(t)
	for name, scenario := range map[string]struct {
		rowSize int
		damage  func(*testing.T, string)
	}{
		"inline-object": {1000, server.flipContentBit},
		"large-object":  {3 << 20, server.flipContentBit},
		"metadata":      {1000, server.flipMetadataBit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{t: t, Cluster: clustertest.Start(t, devcluster.Options{
				NodeCount: 1, StoreURL: strings.Replace(server.URL, "prefix", name, 1), StoreCredentials: server.Credentials,
			})}
			f.useNode(f.Nodes[0])
			f.checkRecoveryFromUnreadableObjects(scenario.rowSize, func(bucketKey string) { scenario.damage(t, bucketKey) })
		})
	}
}

func TestArchivedObjectIsRepaired(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.checkRecoveryFromUnreadableObjects(1000, func(bucketKey string) {
		require.NoError(t, f.Emulator.Damage(t.Context(), emulator.Damage{Key: bucketKey, Action: emulator.DamageArchive}))
	})
}

// checkRecoveryFromUnreadableObjects damages a tenant's two snapshots in turn, and a copy of its manifest.
func (f *fixture) checkRecoveryFromUnreadableObjects(rowSize int, damage func(bucketKey string)) {
	t, ctx, store := f.t, f.t.Context(), f.openStore()
	f.importEmptyTenant("shop") // A created tenant's first snapshot has no object.
	old := f.export("shop")
	f.insertRow("shop", rowSize)
	f.syncTenant("shop")
	_, err := f.admin.CompactTenant(ctx, "shop")
	require.NoError(t, err)
	status, err := f.admin.SnapshotTenant(ctx, "shop")
	require.NoError(t, err)
	latest := f.insertRow("shop", 100)
	f.syncTenant("shop")
	oldKey, newKey := f.requireExactRestore("shop", old).Objects[0].Key, f.requireExactRestore("shop", latest).Objects[0].Key
	require.NotEqual(t, oldKey, newKey)

	damage(newKey)
	require.Equal(t, oldKey, f.requireExactRestore("shop", latest).Objects[0].Key, "the restore starts from the older snapshot")
	damage(oldKey)
	_, restoreErr := f.restore("shop", "--txid", fmt.Sprint(old.Txid))
	require.NotNil(t, restoreErr)
	require.Equal(t, failure.ObjectCorrupt, restoreErr.Code, restoreErr.Message)
	require.Equal(t, oldKey, restoreErr.Key)

	report, err := f.admin.VerifyTenant(ctx, "shop")
	require.NoError(t, err)
	require.False(t, report.OK)
	var damagedKeys []string
	for _, damaged := range report.Damaged {
		damagedKeys = append(damagedKeys, damaged.Key)
	}
	require.Subset(t, damagedKeys, []string{oldKey, newKey})
	latest = f.insertRow("shop", 100)
	f.syncTenant("shop")
	require.False(t, slices.Contains(damagedKeys, f.requireExactRestore("shop", latest).Objects[0].Key))

	manifestKey := catalog.ManifestKey(status.ID)
	damage(store.BucketKey(register.CopyKeys(manifestKey)[1]))
	f.requireExactRestore("shop", latest)
	_, err = f.admin.VerifyTenant(ctx, "shop")
	require.NoError(t, err)
	manifest, err := register.Read(ctx, store, manifestKey)
	require.NoError(t, err)
	require.Empty(t, manifest.Degraded)

	// Garbage collection must be able to remove the object.
	key := strings.TrimPrefix(oldKey, store.BucketKey(""))
	require.NoError(t, store.Delete(ctx, key))
	_, err = store.Get(ctx, key)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}
