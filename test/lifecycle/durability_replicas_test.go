package lifecycle_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// fillLogFiles makes the tenant "neighbor" fill the log files that hold the earlier commits, until the stream index covers them.
func (f *fixture) fillLogFiles() {
	for range 20 {
		require.NoError(f.t, f.insertBytes("neighbor", 800_000))
		time.Sleep(time.Second)
	}
	time.Sleep(10 * time.Second)
	require.Zero(f.t, f.readManifest().Compacted.Txid)
}

func (f *fixture) requireFirstEpochIsDiscarded() {
	time.Sleep(3 * config.Default().CompactionInterval)
	for _, machine := range f.Machines {
		require.Empty(f.t, machine.ListFiles("replicas/"+f.owner.ID+"-0000000001-0000000001"))
	}
}

func TestReplicasReplaceALargeTransactionThatIsLostWithItsOwnersDisk(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
		for _, isAlone := range []bool{true, false} {
			t.Run(fmt.Sprint(action, "-alone-", isAlone), func(t *testing.T) {
				runScenario(t, func(f *fixture) {
					f.createTenant(3)
					f.createNeighbor("neighbor", f.owner)
					const insertion = "INSERT INTO items VALUES (printf('%.*c', 4500000, 'x'))"
					rowCount, unblock := 4, func() {}
					if !isAlone {
						unblock = f.owner.BlockStore() // The commits that wait for an upload share the next one.
					}
					f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, insertion))
					for ; !isAlone && rowCount < 8; rowCount++ {
						f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (printf('%.*c', 1500000, 'y'))"))
					}
					unblock()
					f.fillLogFiles()
					keys := f.listKeys(manifest.KindSegment)
					require.NotEmpty(f.t, keys)
					f.killNode(f.owner)
					f.owner.Disk.Erase()
					f.damageObjects(action, keys...)
					f.requireRowCount(f.admin, rowCount)
					f.requireRepairOfEveryPoint()
					f.requireFirstEpochIsDiscarded()
				})
			})
		}
	}
}

// requireRepairOfEveryPoint verifies the tenant once the replicas have had time for their repair.
func (f *fixture) requireRepairOfEveryPoint() {
	time.Sleep(time.Minute)
	f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
	f.waitUntilNothingIsLost()
}

func TestRestartedReplicasKeepTheirUncompactedFrames(t *testing.T) {
	for _, nodeCount := range []int{3, 5} { // With spare nodes, the restarted ones are no longer members.
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			runWithNodes(t, nodeCount, func(f *fixture) {
				f.createTenant(3)
				keys := f.listKeys(manifest.KindPack)
				f.createNeighbor("neighbor", f.owner)
				f.fillLogFiles()
				for _, machine := range f.listReplicaHolders() {
					release := machine.KeepDown()
					require.True(f.t, machine.Stop(time.Minute))
					f.useOtherNode(machine)
					f.fillLogFiles()
					release()
					time.Sleep(10 * time.Second)
					f.restartCleanly(machine, time.Second) // It loads what it has kept.
					time.Sleep(10 * time.Second)
				}
				f.killNode(f.owner)
				f.owner.Disk.Erase()
				f.damageObjects(emulator.DamageDelete, keys[1:]...)
				f.requireRowCount(f.admin, 3)
				f.requireRepairOfEveryPoint()
				f.requireFirstEpochIsDiscarded()
			})
		})
	}
}

func (f *fixture) listReplicaHolders() []*cluster.Machine {
	return slices.DeleteFunc(slices.Clone(f.Machines), func(machine *cluster.Machine) bool {
		return len(machine.ListFiles("replicas/"+f.owner.ID)) == 0
	})
}

func TestRestartedReplicaDiscardsItsEarlierFramesAfterCompaction(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		restartNode := f.killNode(f.Machines[1])
		f.insertRows(1)
		time.Sleep(20 * time.Second)
		restartNode()
		time.Sleep(20 * time.Second)
		firstLog := fmt.Sprintf("replicas/%s-0000000001-0000000001/%020d", f.owner.ID, 0)
		require.NotEmpty(f.t, f.Machines[1].ListFiles(firstLog))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(2 * time.Minute)
		require.Empty(f.t, f.Machines[1].ListFiles(firstLog))
	})
}

func TestReplicasReplaceAPackOfAnEarlierEpochOfAReopenedStream(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		keys := f.listKeys(manifest.KindPack)
		f.restartCleanly(f.owner, time.Second)
		time.Sleep(70 * time.Second) // The replicas have checked the packs, and wait for their longest delay.
		f.damageObjects(emulator.DamageDelete, keys[1:]...)
		restartNode := f.killNode(f.owner)
		f.owner.Disk.Erase()
		restartNode()
		time.Sleep(15 * time.Second)
		f.requireSuccess(f.restorePoint(chain.AtTxid(4)))
		f.requireRowCount(f.admin, 3)
		f.requireRepairOfEveryPoint()
		f.requireFirstEpochIsDiscarded()
	})
}

// loseTwoMachinesAndAPack leaves the third machine running, with the only copy of txid 3.
func (f *fixture) loseTwoMachinesAndAPack() (key string) {
	f.createTenant(3)
	key = f.listKeys(manifest.KindPack)[2]
	time.Sleep(30 * time.Second) // The stream index covers the packs.
	for _, machine := range f.Machines[:2] {
		defer machine.CutPower(1)()
		machine.Disk.Erase()
	}
	f.damageObjects(emulator.DamageDelete, key)
	return key
}

func TestAcceptedLossFirstRepairsAPackFromAReplicaThatKeptRunning(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.loseTwoMachinesAndAPack()
		for _, machine := range f.Machines[:2] {
			f.acceptLoss(machine)
		}
		f.requireGaps(3, 1)
	})
}

func TestAcceptLossNamesTheTxidAfterARepairedPack(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.loseTwoMachinesAndAPack()
		time.Sleep(10 * time.Second)
		result, err := f.admin.AcceptLoss(f.ctx, f.owner.ID, adminapi.AcceptLossRequest{Confirm: f.owner.ID})
		require.NoError(f.t, err)
		require.Equal(f.t, adminapi.List[adminapi.TenantAtRisk]{{Name: name, ID: f.id, BackupTxid: 4}}, result.Tenants)
	})
}

func TestDrainRefusesAnUnsealedReplicaThatHasALostPack(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.refuseUploads(f.loseTwoMachinesAndAPack())
		time.Sleep(10 * time.Second)
		f.requireDrainConflict(f.Machines[2], "replicas/"+f.owner.ID)
	})
}

func (f *fixture) requireDrainConflict(machine *cluster.Machine, expectedPath string) {
	f.t.Helper()
	_, err := f.connect(machine).DrainNode(f.ctx, machine.ID)
	f.requireCode(failure.Conflict, err)
	require.ErrorContains(f.t, err, cluster.DataDirectory+"/"+expectedPath)
}

// commitOnTwoDisks adds a row that only f.owner and the second of three machines have, and leaves the third down.
func (f *fixture) commitOnTwoDisks() (unblockOwner, startThird func()) {
	unblockOwner, startThird = f.owner.BlockStore(), f.Machines[2].CutPower(1)
	f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
	return unblockOwner, startThird
}

func TestDrainRefusesTheOnlyCopyOfAnUnsealedLog(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		unblockOwner, startThird := f.commitOnTwoDisks()
		startOwner := f.owner.CutPower(1)
		f.owner.Disk.Erase()
		unblockOwner()
		f.requireDrainConflict(f.Machines[1], "replicas/")

		startOwner()
		startThird()
		f.requireRowCount(f.admin, 4)
		f.waitUntil(func() error {
			_, err := f.admin.DrainNode(f.ctx, f.Machines[1].ID)
			return err
		})
	})
}

func TestDrainRefusesTheSoleReplicaOfAnOpenLog(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		f.Machines[2].CutPower(1)
		time.Sleep(time.Minute)
		f.requireDrainConflict(f.Machines[1], "replicas/"+f.owner.ID)
	})
}

func TestStopOfADrainedNodeFailsWhileItsReplicaHasUnpublishedCommits(t *testing.T) {
	for subtest, isPublished := range map[string]bool{"published": true, "unpublished": false} {
		t.Run(subtest, func(t *testing.T) {
			runWithNodes(t, 3, func(f *fixture) {
				f.createTenant(3)
				drained := f.Machines[1]
				f.requireSuccess(f.admin.DrainNode(f.ctx, drained.ID))
				f.Machines[2].CutPower(1)
				time.Sleep(time.Minute) // The owner takes the drained node back.
				if !isPublished {
					defer f.owner.BlockStore()()
				}
				f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
				drained.KeepDown()
				require.True(f.t, drained.Stop(time.Minute))
				if isPublished {
					require.NoError(f.t, drained.GetExitError())
				} else {
					require.ErrorContains(f.t, drained.GetExitError(), "replicas/"+f.owner.ID)
				}
			})
		})
	}
}

func TestDrainRefusesAQuarantinedLog(t *testing.T) {
	runWithFleet(t, 3, func(f *fleet) {
		owner, lagging, gone := f.Machines[0], f.Machines[1], f.Machines[2]
		f.requireSuccess(f.admin.SyncTenant(f.ctx, owner.ID))
		image, unblock, startLagging := owner.Disk.CaptureImage(), owner.BlockStore(), lagging.CutPower(1)
		f.requireSuccess(f.connect(owner).ExecuteSQL(f.ctx, owner.ID, "INSERT INTO items VALUES (100)"))
		startOwner, startGone := owner.CutPower(1), gone.CutPower(1)
		owner.Disk.RestoreImage(image)
		unblock()
		startOwner()
		startLagging()
		f.useOtherNode(gone)
		f.waitForProblem(lagging, "bilberry node remove node-3")
		f.requireSuccess(f.admin.RemoveNode(f.ctx, gone.ID))
		f.requireWritable()
		startGone()
		f.waitUntil(func() error {
			if len(gone.ListFiles("quarantine/")) == 0 {
				return errors.New("nothing is quarantined")
			}
			return nil
		})
		time.Sleep(time.Minute)
		f.requireDrainConflict(gone, "quarantine/")
	})
}

func TestDrainOfAReplicaWithALostIndexWaitsOnlyForCompaction(t *testing.T) {
	for subtest, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(subtest, func(t *testing.T) {
			runWithNodes(t, 3, func(f *fixture) {
				f.createTenant(3)
				former, drained := f.readManifest().Owner.Stream, f.Machines[1]
				f.refuseUploads("/segments/")
				restartNode := f.killNode(f.owner)
				if f.waitForFailover(f.owner) == drained {
					drained = f.Machines[2]
				}
				restartNode()
				time.Sleep(time.Minute)
				f.deleteRegister(pack.IndexKey(former))
				if isRestarted {
					f.killNode(drained)()
				}
				f.requireDrainConflict(drained, "replicas/"+f.owner.ID)

				f.refuseUploads()
				f.waitUntil(func() error {
					_, err := f.admin.CompactTenant(f.ctx, name)
					return err
				})
				f.waitUntil(f.checkEveryTxid)
				f.requireSuccess(f.connect(drained).DrainNode(f.ctx, drained.ID))
			})
		})
	}
}

func TestDrainRefusesTheOnlyNodeThatCanBeAReplica(t *testing.T) {
	runWithNodes(t, 2, func(f *fixture) {
		f.createTenant(3)
		f.requireDrainConflict(f.Machines[1], "replicas/"+f.owner.ID)
		f.insertRows(1)
	})
}
