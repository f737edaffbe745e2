package lifecycle_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// A PUT that a redirected store_url has sent to a copy of the bucket succeeds, and the bucket lacks its object.
func TestSyncConfirmsNoPackThatWentToACopyOfTheBucket(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createTenant(1)
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "PUT" && strings.Contains(key, "/packs/") {
				f.damageObjects(emulator.DamageDelete, key)
			}
		})))
		result, err := f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)")
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		_, err = f.restorePoint(chain.AtTxid(result.Txid))
		f.hook.Store(new(storeHook(func(*cluster.Machine, string, string) {})))
		knownbug.ExpectFailure(f.t, "v10", "/packs/", err)
	})
}

func TestCrashOfASingleNodeWithAnUnpublishedCommitLeavesItsDowntimeExact(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(1)
		unblock := f.owner.BlockStore()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		release := f.owner.KeepDown()
		f.owner.Kill()
		unblock()
		time.Sleep(10 * time.Second)
		duringDowntime := chain.AtTime(chain.Now())
		time.Sleep(10 * time.Second)
		release()
		f.waitUntilReady(f.owner)
		time.Sleep(time.Minute)
		_, err := f.restorePoint(duringDowntime)
		knownbug.ExpectFailure(f.t, "v50", `is one of txids \d+ to \d+`, err)
	})
}

func TestMovesOfATenantLeaveABoundedNumberOfRecords(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		const moveCount = 6
		for index := range moveCount {
			f.moveTenant(f.Machines[(index+1)%2])
		}
		var violation error
		if count := len(f.listOwnershipMarkers()); count >= moveCount {
			violation = fmt.Errorf("%d moves have left %d ownership markers", moveCount, count)
		}
		knownbug.ExpectFailure(f.t, "v53", "ownership markers", violation)
	})
}
