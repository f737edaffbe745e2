package mirror_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func (f *fixture) recoverWithSettings(id chain.TenantID, settings map[string]string) {
	f.destroyCluster()
	tenant := findTenant(f.recoverTarget(), id)
	f.startRecoveredCluster(1, settings)
	f.requireExactPrefix(tenant)
}

func TestRecoveredTenantUploadsNoSnapshotUntilItsHistoryMustExpire(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	f.publishRows("shop", 3)
	f.mirrorOnce()
	snapshots := f.listETags(f.openTarget(), layout.Snapshot.FormatKey(id))
	f.recoverWithSettings(id, map[string]string{"gc_grace": "1s"})

	last := f.insertRows("shop", 2)
	f.compactTenants("shop")
	f.forkTenant("shop", "preview", "1h")
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "preview"))
	require.NoError(t, f.Nodes[0].Kill())
	require.NoError(t, f.Nodes[0].Restart(t.Context()))
	f.requireRestore(last, "shop", selectTime(last.Timestamp)...)
	output, err := f.newCommand(f.target, "sql", "shop", "SELECT 'rows: ' || count(*) FROM items").CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), "rows: 5")
	assert.Equal(t, snapshots, f.listETags(f.openTarget(), layout.Snapshot.FormatKey(id)))
	assert.Equal(t, last.Txid, f.readSourceManifest(id).FindReleasableTxid())

	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "shop", adminapi.TenantSettings{Retention: "1s"}))
	f.waitUntil(func() error {
		if oldest := f.readSourceManifest(id).OldestBase(); oldest.Txid != last.Txid {
			return fmt.Errorf("the oldest base is txid %d, expected %d", oldest.Txid, last.Txid)
		}
		return nil
	})
	f.requireRestore(last, "shop")
}

func TestRecoveredTenantRepairsTheLossOfTheSnapshotThatItShares(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.importTenant("shop")
	f.publishRows("shop", 3)
	f.mirrorOnce()
	f.recoverWithSettings(id, nil)
	last := f.publishRows("shop", 1)
	for key := range f.listETags(f.openTarget(), layout.Snapshot.FormatKey(id)) {
		require.NoError(t, f.openTarget().Delete(t.Context(), key))
	}

	result, err := f.admin.VerifyTenant(t.Context(), "shop")
	require.NoError(t, err)
	assert.NotEmpty(t, result.Damaged)
	assert.True(t, result.Protected)
	f.requireRestore(last, "shop")
}

func TestRecoveredClusterAndItsMirrorKeepABranchWhoseObjectsTheTenantHasReplaced(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.compactTenants("shop")
	sharedSegment := f.readSourceManifest(id).Generations[0].Segments[0].Objects[0].Key
	rollBack := f.prepareRollback()
	former := f.publishRows("shop", 2)
	f.mirrorOnce()
	rollBack()
	f.histories[id] = f.histories[id][:2]
	// With the segment that the recovery writes, the generation has the 8 that are merged again.
	for range 6 {
		f.insertRows("shop", 1)
		f.compactTenants("shop")
	}
	f.publishRows("shop", 1)
	revisions := f.mirrorOnce().Tenants[0].Branches
	branch := []string{"--branch", strconv.FormatUint(revisions[0], 10)}
	f.recoverWithSettings(id, map[string]string{"gc_grace": "1s"})
	// A repeated recovery reads the manifest that the first attempt has written.
	assert.Equal(t, revisions, findTenant(f.recoverTarget(), id).Branches)

	f.waitUntil(func() error {
		f.compactTenants("shop")
		if m := f.readSourceManifest(id); m.Generations[0].Segments[0].Objects[0].Key == sharedSegment || len(m.Garbage) > 0 {
			return fmt.Errorf("%s is not collected", sharedSegment)
		}
		return nil
	})
	f.requireRestore(former, "shop", branch...)
	recovered := f.target
	f.target.URL = emulatortest.Start(t, emulator.ProfileNone, 1).URL
	f.mirrorOnce()
	f.requireRestore(former, "shop", branch...)

	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "shop", adminapi.TenantSettings{Retention: "1s"}))
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.target = recovered
	f.waitUntil(func() error {
		if remaining := f.listETags(f.openTarget(), layout.MirrorBranch.FormatKey(id)); len(remaining) > 0 {
			return fmt.Errorf("the expired branch remains: %v", remaining)
		}
		return nil
	})
}
