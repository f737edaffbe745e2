package mirror_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// startWithDormantTenant returns the tenant "shop", its last state, and the start of its dormancy,
// which is the last time that a mirror resolves.
func startWithDormantTenant(t *testing.T) (f *fixture, id chain.TenantID, last state, dormantAt time.Time) {
	f = startPortableFixture(t, devcluster.Options{
		NodeCount: 1, OnExit: ignoreExit, Settings: map[string]string{"dormant_after": "1s"},
	})
	id = f.createTenant("shop")
	last = f.insertRows("shop", 2)
	f.requireSuccess(f.admin.DeleteTenant(t.Context(), "shop"))
	f.waitUntil(func() error {
		if !f.readSourceManifest(id).IsDormant() {
			return errors.New("the tenant is not dormant")
		}
		return nil
	})
	f.mirrorOnce()
	return f, id, last, f.readSourceManifest(id).DormantAt.AsTime()
}

func (f *fixture) requireUndeletion(expected state) {
	f.t.Helper()
	f.waitUntil(func() error {
		_, err := f.admin.GetStatusIncludingDeleted(f.t.Context(), "shop")
		return err
	})
	f.requireSuccess(f.admin.RestoreTenant(f.t.Context(), "shop", chain.AtTxid(expected.Txid)))
	result, err := f.admin.ExecuteSQL(f.t.Context(), "shop", "SELECT 1 FROM items")
	require.NoError(f.t, err)
	require.Len(f.t, result.Rows, 2)
}

func TestDormantTenantIsMirroredAndRecovered(t *testing.T) {
	f, id, last, dormantAt := startWithDormantTenant(t)
	restored, err := f.restoreFrom(f.Info.Store, "shop", selectTime(dormantAt)...)
	require.NoError(t, err)
	require.Equal(t, last, restored)
	f.requireRestore(last, "shop", selectTime(dormantAt)...)

	f.destroyCluster()
	tenant := findTenant(f.recoverTarget(), id)
	require.Equal(t, recovery.StateDeleted, tenant.State)
	require.Equal(t, last.Txid, tenant.LastTxid)
	f.startRecoveredCluster(1, nil)
	f.requireRestore(last, "shop", selectTime(dormantAt)...)
	f.requireUndeletion(last)
}

func TestDormantTenantMovesWithItsBucket(t *testing.T) {
	f, _, last, _ := startWithDormantTenant(t)
	require.NoError(t, runCommand(f.newPromoteCommand("--force"), new(storemove.PromotionReport)))
	require.Len(t, f.listETags(f.openTarget(), layout.DormantEntry.FormatKey()), 1)
	f.restartOnTarget()
	f.requireUndeletion(last)
}

func TestDormantTenantIsRepairedFromTheMirror(t *testing.T) {
	f, id, last, _ := startWithDormantTenant(t)
	damageObjects(t, f.openSource(), readImage(t, f.openTarget()).listDataKeys())
	f.requireSuccess(f.tryRepair())
	for _, expected := range f.histories[id] {
		restored, err := f.restoreFrom(f.Info.Store, "shop", selectTxid(expected)...)
		require.NoError(t, err)
		require.Equal(t, expected, restored)
	}
	f.requireUndeletion(last)
}
