package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/inspect"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestReplicasReplaceAPackThatIsLostWithItsOwnersDisk(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip, emulator.DamageTruncate} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(action, "-restarted-", isRestarted), func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(3)
					keys := f.listKeys(manifest.KindPack)
					// The neighbor's commits fill the log files that hold the tenant's.
					f.createNeighbor("neighbor", f.owner)
					for range 20 {
						require.NoError(f.t, f.insertBytes("neighbor", 400_000))
					}
					time.Sleep(30 * time.Second)
					require.Zero(f.t, f.readManifest().Compacted.Txid)
					restartNode := f.killNode(f.owner)
					f.owner.Disk.Erase()
					f.damageObjects(action, keys[1:]...)
					if isRestarted {
						restartNode()
					}
					f.requireRowCount(f.admin, 3)
					f.waitUntilNothingIsLost()
					if action != emulator.DamageFlip { // A flipped byte may be in the directory, which no piece needs.
						f.requireSuccess(inspect.DescribeObject(f.ctx, f.CloneStore(), keys[1]))
					}

					time.Sleep(2 * config.Default().CompactionInterval)
					for _, machine := range f.Machines {
						require.Empty(f.t, machine.ListFiles("replicas/"+f.owner.ID+"-0000000001-0000000001"))
					}
				})
			})
		}
	}
}

func TestIndexRolledBackPastCollectedPacksIsSealedFromTheLog(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 2 * time.Second
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			settings := settings
			settings.LogReplicas = nodeCount - 1
			runWithOptions(t, cluster.Options{Settings: settings, NodeCount: nodeCount}, func(f *fixture) {
				f.createTenant(2)
				time.Sleep(10 * time.Second)
				rollBack := f.saveOwnerIndex()
				f.insertRows(10)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				time.Sleep(20 * time.Second)
				f.insertRows(2)
				time.Sleep(10 * time.Second)
				restartNode := f.killNode(f.owner)
				rollBack()
				time.Sleep(6 * time.Second)
				restartNode()
				f.requireRowCount(f.admin, 14)
				f.waitUntilNothingIsLost()
			})
		})
	}
}

func TestAcceptedLossFirstRepairsAPackFromTheRemainingReplica(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		var restorePower []func()
		for _, machine := range f.Machines {
			restorePower = append(restorePower, machine.CutPower(1))
		}
		f.Machines[0].Disk.Erase()
		f.Machines[1].Disk.Erase()
		f.damageObjects(emulator.DamageDelete, key)
		for _, restore := range restorePower {
			restore()
		}
		for _, machine := range f.Machines {
			f.acceptLoss(machine)
		}
		f.requireGaps(3, 1)
	})
}

func TestAcceptLossNamesTheTxidBeforeALostPack(t *testing.T) {
	runSingleNode(t, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		f.owner.Kill()
		f.owner.Disk.Erase()
		f.damageObjects(emulator.DamageDelete, key)
		time.Sleep(10 * time.Second)
		result, err := f.admin.AcceptLoss(f.ctx, f.owner.ID, adminapi.AcceptLossRequest{DryRun: true})
		require.NoError(f.t, err)
		require.Equal(f.t, adminapi.List[adminapi.TenantAtRisk]{{Name: name, ID: f.id, BackupTxid: 2}}, result.Tenants)
	})
}

func TestDrainRefusesASealedReplicaThatHasALostPack(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		keys := f.listKeys(manifest.KindPack)
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		f.refuseUploads(append(keys, "/segments/", "/snapshots/")...)
		f.killNode(f.owner)
		successor := f.waitForFailover(f.owner)
		time.Sleep(time.Minute)
		f.damageObjects(emulator.DamageDelete, keys...)
		copyPath := "replicas/" + f.owner.ID
		index := slices.IndexFunc(f.Machines, func(machine *cluster.Machine) bool {
			return machine != successor && len(machine.ListFiles(copyPath)) > 0
		})
		f.requireDrainConflict(f.Machines[index], copyPath)

		f.refuseUploads()
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.Machines[index].ID))
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name)) // It ends a range that compaction has skipped meanwhile.
		f.waitUntilNothingIsLost()
	})
}

// Only the lost pack states the position of the log's last record.
func TestRolledBackLogRepairsThePackOfItsLastRecord(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		f.refuseUploads("/segments/")
		f.insertRows(1)
		keys, image := f.listKeys(manifest.KindPack), f.owner.Disk.CaptureImage()
		f.insertRows(1)
		time.Sleep(5 * time.Second) // The index records both packs.
		release := f.owner.KeepDown()
		f.owner.Kill()
		f.owner.Disk.RestoreImage(image)
		f.damageObjects(emulator.DamageDelete, keys[len(keys)-1])
		release()
		f.waitUntilReady(f.owner)
		f.refuseUploads()
		time.Sleep(2 * config.Default().CompactionInterval)
		f.waitUntil(f.checkEveryTxid)
		f.requireRowCount(f.admin, 2)
	})
}
