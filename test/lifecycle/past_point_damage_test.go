package lifecycle_test

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

func TestPastPointIsOpenedAgainAndReportsDamageAfterTwoMoves(t *testing.T) {
	settings := config.Default()
	settings.SparseThresholdBytes = 1 << 30 // A hydration would cache the pages.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE large AS SELECT randomblob(3000) content FROM generate_series(1, 1000)"))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name+"@2", "SELECT 1"))
		f.moveTenant(f.Machines[1])
		f.moveTenant(f.owner)
		for result, err := f.restorePoint(chain.AtTxid(2)); err == nil; result, err = f.restorePoint(chain.AtTxid(2)) {
			for _, object := range result.Objects {
				f.damageObjects("delete", object.Key)
			}
		}
		require.ErrorContains(f.t, f.requirePastError(f.admin, "2", "SELECT length(hex(content)) FROM large", failure.ObjectMissing), f.id.KeyPrefix())
		time.Sleep(30 * time.Second)
		status, err := f.admin.GetStatus(f.ctx, name)
		require.NoError(f.t, err)
		require.NotEmpty(f.t, status.Lost)
	})
}

func TestDamageThatADownloadMeetsDuringAMoveReachesTheNewOwner(t *testing.T) {
	for heldRead, readNumber := range map[string]int64{"download": 1, "confirmation": 2} {
		t.Run(heldRead, func(t *testing.T) {
			runWithSettings(t, config.Default(), func(f *fixture) {
				f.createCompactedTenant()
				f.moveDuringFailedRead(f.listKeys(manifest.KindSnapshot)[0], readNumber)
				_, err := f.connect(f.owner).DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
				f.requireCode(failure.ObjectMissing, err)
				time.Sleep(5 * time.Second) // A scheduled verification would find the damage later.
				require.Equal(f.t, manifest.ReasonRepair, f.readManifest().CurrentGeneration().Reason)
				require.Equal(f.t, f.Machines[1].ID, f.waitForStatus().Owner)
			})
		})
	}
}

// moveDuringFailedRead deletes lostKey, and moves the tenant before the owner's read of it with
// readNumber returns. The object exists during the move, which must not find the damage itself.
func (f *fixture) moveDuringFailedRead(lostKey string, readNumber int64) {
	restoreObject, readCount := f.saveObjects(lostKey), new(atomic.Int64)
	f.damageObjects("delete", lostKey)
	deleteAgain := sync.OnceFunc(func() { f.damageObjects("delete", lostKey) })
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		switch {
		case machine != f.owner:
		case method == "PUT" && strings.HasPrefix(key, f.id.KeyPrefix()) && f.readManifest().Owner.Stream.Node != machine.ID:
			deleteAgain()
		case method == "GET" && key == lostKey:
			if number := readCount.Add(1); number == readNumber {
				restoreObject()
				f.moveTenant(f.Machines[1])
			} else if number > readNumber {
				time.Sleep(2 * waitTimeout) // Neither a hedge nor the former owner's proof of the backup returns.
			}
		}
	})))
}

func TestDamageThatADownloadMeetsDuringAMoveReachesANewOwnerThatWasUnreachable(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		lostKey := f.listKeys(manifest.KindSnapshot)[0]
		f.moveDuringFailedRead(lostKey, 1)
		moveAtRead := *f.hook.Load()
		blockReport := sync.OnceValue(func() (unblock func()) {
			return f.Network.Block(network.Link{From: f.owner.ID, To: f.Machines[1].ID})
		})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			moveAtRead(machine, method, key)
			if machine == f.owner && method == "GET" && key == lostKey {
				blockReport()
			}
		})))
		_, err := f.connect(f.owner).DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
		f.requireCode(failure.ObjectMissing, err)
		f.Network.ResetConnections(f.owner.ID)
		blockReport()()
		time.Sleep(5 * time.Second)

		f.insertRows(1)
		_, err = f.restorePoint(chain.Point{})
		require.NoError(f.t, err)
	})
}
