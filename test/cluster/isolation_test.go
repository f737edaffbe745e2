package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) openStore() *objectstore.Client {
	store, err := objectstore.Open(f.t.Context(), f.Info.Store.URL, objectstore.Options{AccessKeyID: f.Info.Store.AccessKeyID, SecretAccessKey: f.Info.Store.SecretAccessKey})
	require.NoError(f.t, err)
	return store
}

func (f *fixture) corruptBothCopies(registerKey string) {
	store := f.openStore()
	for _, key := range register.CopyKeys(registerKey) {
		require.NoError(f.t, f.Emulator.Damage(f.t.Context(), emulator.Damage{Key: store.BucketKey(key), Action: emulator.DamageFlip}))
	}
}

func TestCorruptManifestBlocksNeitherListingNorRecoveryOfOtherTenants(t *testing.T) {
	f := startFixture(t, 1, nil)
	ctx, node := t.Context(), f.Nodes[0]
	names := f.createTenants(2)
	states := f.fillAndExport(names[1:])
	f.syncTenant(names[1])
	damagedID := f.waitForStatus(names[0]).ID
	require.NoError(t, node.Kill())
	f.corruptBothCopies(catalog.ManifestKey(damagedID))
	require.NoError(t, node.EraseDisk())
	require.NoError(t, node.Start())
	f.waitUntil(func() error {
		_, err := f.admin.ListNodes(ctx)
		return err
	})

	t.Run("list", func(t *testing.T) {
		entries, err := f.admin.ListTenants(ctx, false)
		require.NoError(t, err)
		require.Len(t, entries, 2)
	})
	result, err := f.admin.AcceptLoss(ctx, node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
	require.NoError(t, err)
	require.Contains(t, result.Tenants, adminapi.TenantAtRisk{ID: damagedID})
	f.waitForRenumberedState(names[1], states[names[1]])
}

func measureDirectory(directory string) (size int64, err error) {
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	})
	return size, err
}

func TestDeletedTenantGivesUpItsFilesWhenDiskSpaceIsLow(t *testing.T) {
	// Space is low below three times the reserve, and writes are throttled below twice.
	f := startFixture(t, 1, map[string]string{"min_free_disk_bytes": "45MiB", "compaction_interval": "200ms", "idle_timeout": "100ms"})
	f.mountSmallDisk(f.Nodes[0])
	f.createTenant("shop")
	state := f.insertRow("shop", 1<<20)
	directory := filepath.Join(f.Nodes[0].DataDir, "tenants", f.waitForStatus("shop").ID.String())
	waitForFiles := func(areExpected bool) {
		f.waitUntil(func() error {
			size, err := measureDirectory(directory)
			// Files are renamed to retired/, so it is read second.
			retired, globErr := filepath.Glob(filepath.Join(f.Nodes[0].DataDir, "retired", "*"))
			if size >= 1<<20 != areExpected || len(retired) > 0 {
				return fmt.Errorf("the tenant's files have %d bytes, and the retired copies are %q", size, retired)
			}
			return errors.Join(err, globErr)
		})
	}
	waitForFiles(true)
	_, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	waitForFiles(false)
	_, err = f.admin.RestoreTenant(t.Context(), "shop", chain.Point{})
	require.NoError(t, err)
	require.Equal(t, state.hash, f.export("shop").hash)
}

func TestBackupAheadOfItsRecoveredStreamIsContinued(t *testing.T) {
	t.Run("segment", func(t *testing.T) { checkBackupAheadOfStream(t, (*client.Client).CompactTenant) })
	t.Run("snapshot", func(t *testing.T) { checkBackupAheadOfStream(t, (*client.Client).SnapshotTenant) })
}

func checkBackupAheadOfStream(t *testing.T, advanceManifest func(*client.Client, context.Context, string) (adminapi.TenantStatus, error)) {
	f := startFixture(t, 1, nil)
	ctx, node := t.Context(), f.Nodes[0]
	f.createTenant("shop")
	f.syncTenant("shop")
	store := f.openStore()
	require.NoError(t, f.Emulator.SetFaults(ctx, 1, emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "/index"}))
	state := f.insertRow("shop", 100)
	_, err := f.admin.ResolvePoint(ctx, "shop", chain.Point{})
	require.NoError(t, err)
	_, err = advanceManifest(f.admin, ctx, "shop")
	require.NoError(t, err)

	// Without the log and the unindexed packs, the stream ends before the manifest does.
	require.NoError(t, node.Kill())
	require.NoError(t, node.EraseDisk())
	for object, err := range store.List(ctx, pack.KeyPrefix(chain.StreamID{Node: node.ID, Number: 1}), "") {
		require.NoError(t, err)
		require.NoError(t, store.Delete(ctx, object.Key))
	}
	require.NoError(t, f.Emulator.ClearFaults(ctx))
	require.NoError(t, node.Start())
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(ctx, node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
		return err
	})
	f.waitForRenumberedState("shop", state)
	later := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.requireExactRestore("shop", state)
	f.requireExactRestore("shop", later)
}

func TestFailoverBypassesANodeThatCannotStoreTheTenant(t *testing.T) {
	f := startFixture(t, 3, fastFailover)
	names := f.createTenants(4)
	owner, others := f.findOwner(names[0])
	for _, name := range names[1:] { // Placement now prefers others[1].
		_, err := f.admin.MoveTenant(t.Context(), name, others[0].ID)
		require.NoError(t, err)
	}
	temporaryDirectory := filepath.Join(others[1].DataDir, "tmp")
	require.NoError(t, os.RemoveAll(temporaryDirectory))
	require.NoError(t, os.WriteFile(temporaryDirectory, nil, 0o600))
	states := f.fillAndExport(names)
	require.NoError(t, owner.Kill())
	f.requireLiveStates(states)
}

func TestUnreadableNodeRecordDoesNotHideTheOtherNodes(t *testing.T) {
	f := startFixture(t, 1, nil)
	for _, key := range []string{"nodes/torn/index.0", "nodes/corrupt/index.1"} {
		_, err := f.openStore().Put(t.Context(), key, []byte("BBRG"), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	nodes, err := f.admin.ListNodes(t.Context())
	require.NoError(t, err)
	require.Len(t, nodes, 3)
	require.Equal(t, f.Nodes[0].URL, nodes[1].URL)
}
