package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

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
				bringBack := f.takeDown(f.owner)
				if f.waitForFailover(f.owner) == drained {
					drained = f.Machines[2]
				}
				bringBack()
				time.Sleep(time.Minute)
				f.deleteRegister(pack.IndexKey(former))
				if isRestarted {
					f.takeDown(drained)()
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
