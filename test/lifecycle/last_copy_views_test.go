package lifecycle_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// spillingInsert spills to disk, so it is checkpointed at once.
const spillingInsert = "INSERT INTO items VALUES (zeroblob(9000000))"

// createLostView leaves the only copy of txid 4 in a snapshot view of f.owner, which is down and whose
// checkpoint is the restorable txid 5. It returns the node that serves the tenant.
func (f *fixture) createLostView() (successor *cluster.Machine, restartNode func()) {
	f.createTenant(3)
	snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
	f.refuseUploads("/snapshots/")
	waitForSnapshot := startCall(func() (adminapi.TenantStatus, error) { return f.admin.SnapshotTenant(f.ctx, name) })
	time.Sleep(time.Second)
	f.commit(spillingInsert)
	restartNode = f.killNode(f.owner)
	require.Error(f.t, waitForSnapshot())
	f.refuseUploads()
	successor = f.waitForFailover(f.owner)
	f.useOtherNode(f.owner, successor)
	f.waitForStatus()
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.damageObjects(emulator.DamageDelete, snapshotKey)
	require.NoError(f.t, f.checkTxids(5))
	require.Error(f.t, f.checkTxids(4))
	return successor, restartNode
}

func TestFormerOwnerRetiresAViewThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		_, restartNode := f.createLostView()
		restartNode()
		f.requireRecoveredTxids(4)
	})
}

func TestReplacementRetiresAViewThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		successor, restartNode := f.createLostView()
		// The segment of txid 6 is lost, so the files cannot be replayed to txid 7.
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		segmentKeys := f.listKeys(manifest.KindSegment)
		f.insertRows(1)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		for _, machine := range f.Machines {
			if machine != f.owner && machine != successor {
				f.drainTenants(machine) // While f.owner is down, the log of successor needs one of them.
			}
		}
		f.killNode(successor)
		f.damageObjects(emulator.DamageDelete, segmentKeys...)
		time.Sleep(2 * config.Default().FailoverTimeout)
		restartNode()
		require.Equal(f.t, f.owner, f.waitForFailover(successor))
		f.requireRowCount(f.admin, 6)
		f.requireRecoveredTxids(4)
	})
}

func TestReplayToTheHeadRetiresACheckpointThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLostCheckpoint()
		f.moveTenant(f.owner)
		f.requireRowCount(f.admin, 5)
		f.requireRecoveredTxids(4)
	})
}

func TestOwnerRetiresRolledBackFilesThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
		image := f.owner.Disk.CaptureImage()
		f.insertRows(2)
		snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.killNode(f.owner)()
		time.Sleep(2 * config.Default().IdleTimeout) // The log of the first epoch is removed.
		paths := f.owner.ListFiles("tenants/" + f.id.String() + "/database")
		restartNode := f.killNode(f.owner)
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		for _, path := range paths {
			require.NoError(f.t, f.owner.Disk.RestoreFile(image, path))
		}
		restartNode()
		f.requireRowCount(f.admin, 5)
		f.requireRecoveredTxids(4)
	})
}

func TestFailedGenerationRetiresAViewThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.damageOnlySnapshot()
		f.refuseUploads("/manifest")
		ctx, cancel := context.WithCancel(f.ctx)
		waitForSnapshot := startCall(func() (adminapi.TenantStatus, error) { return f.admin.SnapshotTenant(ctx, name) })
		time.Sleep(100 * time.Millisecond)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, spillingInsert))
		time.Sleep(100 * time.Millisecond)
		cancel()
		require.Error(f.t, waitForSnapshot())
		time.Sleep(time.Minute)
		f.refuseUploads("/segments/") // A scheduled compaction, whose time depends on the tenant id, would end the wait.
		f.requireRetiredTxid(f.owner, 4)
		f.refuseUploads()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name)) // The collector waits for the log that follows the copy.
		f.requireRecoveredTxids(4)
		f.waitUntil(func() error {
			if paths := f.owner.ListFiles("tenants/" + f.id.String() + "/pages-view-"); len(paths) > 0 {
				return fmt.Errorf("the view files %q remain", paths)
			}
			return nil
		})
	})
}

func TestReplayThatNoSnapshotCanReplaceRetiresTheStateBeforeAnInPlaceRestore(t *testing.T) {
	for _, source := range []string{"segments", "log"} {
		t.Run(source, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
				image, snapshotKeys := f.owner.Disk.CaptureImage(), f.listKeys(manifest.KindSnapshot)
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)))
				f.insertRows(1)
				time.Sleep(time.Second) // The new generation's snapshot is committed.
				snapshotKeys = append(snapshotKeys, f.listKeys(manifest.KindSnapshot)...)
				if source == "segments" {
					f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
					f.killNode(f.owner)()
					time.Sleep(2 * config.Default().IdleTimeout) // The log of the first epoch is removed.
				}
				paths := f.owner.ListFiles("tenants/" + f.id.String() + "/database")
				restartNode := f.killNode(f.owner)
				f.damageObjects(emulator.DamageDelete, snapshotKeys...)
				for _, path := range paths {
					require.NoError(f.t, f.owner.Disk.RestoreFile(image, path))
				}
				restartNode()
				f.requireRowCount(f.admin, 2)
				f.requireRecoveredTxids(4)
			})
		})
	}
}

func TestReturningOwnerFillsASkippedRangeBeforeItReleasesItsLog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		key := f.hideDamagedPack()
		restartNode := f.killNode(f.owner)
		f.useOtherNode(f.owner, f.waitForFailover(f.owner))
		f.waitForStatus()
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		f.waitUntilLossIsListed()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.refuseUploads(key, "/segments/") // The offer of the log fails.
		restartNode()
		f.moveTenant(f.owner)
		time.Sleep(10 * time.Second)
		f.refuseUploads(key)
		f.waitUntilNothingIsLost()
	})
}

func TestFormerOwnerKeepsFilesThatASnapshotOvertakesDuringItsProof(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
		snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
		f.insertRows(2)
		restartNode := f.killNode(f.owner)
		f.useOtherNode(f.owner, f.waitForFailover(f.owner))
		f.waitForStatus()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		var hasSnapshot atomic.Bool
		f.holdSnapshotReads(func() {
			_, err := f.admin.SnapshotTenant(f.ctx, name)
			hasSnapshot.Store(err == nil)
		})
		restartNode()
		time.Sleep(time.Minute)
		require.True(f.t, hasSnapshot.Load())
		f.requireRecoveredTxids(4, 5)
	})
}
