package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestPackThatReturnsAfterAnAcceptedLossRestoresItsTxids(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 5 * time.Second
	for _, isAbandoned := range []bool{false, true} {
		for _, isIndexed := range []bool{false, true} {
			t.Run(fmt.Sprint("abandoned=", isAbandoned, "/indexed=", isIndexed), func(t *testing.T) {
				runWithSettings(t, settings, func(f *fixture) {
					f.createTenant(3)
					keys := f.listKeys(manifest.KindPack)
					third, err := f.restorePoint(chain.AtTxid(3))
					require.NoError(f.t, err)
					f.refuseUploads("/segments/")
					if isIndexed {
						time.Sleep(30 * time.Second)
					}
					putBack, restartNode := f.saveObjects(keys[2]), f.killNode(f.owner)
					f.owner.Disk.Erase()
					f.damageObjects(emulator.DamageDelete, keys[2])
					f.loseDisks(f.Machines[1:])
					f.acceptLoss(f.owner)
					if !isAbandoned {
						restartNode()
					}
					f.refuseUploads()
					f.requireRowCount(f.admin, 1)
					f.insertRows(4)
					time.Sleep(time.Minute)

					putBack()
					f.requireRecoveredGap()
					byTime, err := f.restorePoint(chain.AtTime(third.Position.Time))
					require.NoError(f.t, err)
					require.Equal(f.t, third.Position, byTime.Position)
					f.requireRowCount(f.admin, 5)
					f.requireUsablePointsInGap()
				})
			})
		}
	}
}

// returnPackAfterLoss loses every disk and the pack of txid 3, accepts that loss, and puts the pack back.
func (f *fixture) returnPackAfterLoss(key string) {
	putBack := f.saveObjects(key)
	f.damageObjects(emulator.DamageDelete, key)
	f.loseDisks(f.Machines)
	f.refuseUploads()
	f.requireRowCount(f.admin, 1)
	time.Sleep(time.Minute)
	putBack()
}

func TestRecoveredGapRestoresTheClosedTimesAfterItsLastCommit(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(30 * time.Second)
		closedTime := chain.TimeOf(f.waitForStatus().BackupTime)
		f.returnPackAfterLoss(f.listKeys(manifest.KindPack)[2])
		f.requireRecoveredGap()
		restored, err := f.restorePoint(chain.AtTime(closedTime))
		require.NoError(f.t, err)
		require.Equal(f.t, chain.Txid(4), restored.Position.Txid)
		_, err = f.restorePoint(chain.AtTime(closedTime + 1))
		f.requireCode(failure.ObjectMissing, err)
	})
}

func TestPackOfAFormerOwnerThatReturnsAfterAnAcceptedLossRestoresItsTxids(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(2)
		key := f.listKeys(manifest.KindPack)[2]
		f.refuseUploads("/segments/")
		f.requireSuccess(f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID))
		f.insertRows(1)
		time.Sleep(30 * time.Second)
		f.returnPackAfterLoss(key)
		f.requireRecoveredGap()
	})
}

// requireRecoveredGap checks that the txids through 4 restore after a verification, also without their packs.
func (f *fixture) requireRecoveredGap() {
	for range 2 {
		report, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, report.OK, "%+v", report)
		require.NoError(f.t, f.checkEveryTxid())
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
	}
	lost := f.waitForStatus().Lost
	require.Len(f.t, lost, 1)
	require.Equal(f.t, chain.Txid(5), lost[0].FromTxid)
	_, err := f.restorePoint(chain.AtTxid(5))
	f.requireCode(failure.ObjectMissing, err)
}

// requireUsablePointsInGap restores txid 4 in place, and checks that a shared fork of txid 3 outlasts the gap.
func (f *fixture) requireUsablePointsInGap() {
	fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "copy", chain.AtTxid(3), "24h")
	require.NoError(f.t, err)
	f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(4)))
	f.requireRowCount(f.admin, 3)
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
	time.Sleep(2 * time.Minute)
	require.Empty(f.t, f.readManifest().Gaps)
	require.NoError(f.t, f.checkForkBases(fork))
}

func TestReplicaThatReturnsAfterAnAcceptedLossRestoresTheTxidsOfALostPack(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		startReplica := f.Machines[2].CutPower(1)
		f.useOtherNode(f.Machines[2])
		f.damageObjects(emulator.DamageDelete, key)
		f.loseDisks(f.Machines[:2])
		f.requireRowCount(f.admin, 1)
		time.Sleep(time.Minute)
		startReplica()
		f.acceptLoss(f.Machines[2])
		time.Sleep(time.Minute)
		f.requireRecoveredGap()
	})
}

func TestDiskThatReturnsAfterTheRecoveryOfAGapRetiresNoRecords(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		putBack, restartNode := f.saveObjects(key), f.killNode(f.owner)
		f.damageObjects(emulator.DamageDelete, key)
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.requireRowCount(f.admin, 1)
		time.Sleep(time.Minute)
		putBack()
		f.requireRecoveredGap()

		restartNode()
		time.Sleep(2 * time.Minute)
		for _, path := range f.owner.ListFiles("retired") {
			require.NotContains(f.t, path, ".records")
		}
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NoError(f.t, f.checkEveryTxid())
	})
}
