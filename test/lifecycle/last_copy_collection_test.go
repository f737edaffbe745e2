package lifecycle_test

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// The backup lacks both the checkpoint and the end of the log, so the former owner offers the latter.
func TestOfferDoesNotOverwriteTheOnlyCopyOfALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
		f.insertRows(2)
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.waitForStatus()
		f.insertRows(1)
		f.damageOnlySnapshot()
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		require.Error(f.t, f.checkTxids(6))
		restartNode()
		f.requireRecoveredTxids(4, 5, 6)
	})
}

func TestRebuildKeepsFilesThatAreRolledBackDuringItsDownload(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
		image, snapshotKey := f.owner.Disk.CaptureImage(), f.listKeys(manifest.KindSnapshot)[0]
		f.insertRows(2)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		paths := f.owner.ListFiles("tenants/" + f.id.String() + "/database")
		restartNode := f.killNode(f.owner)
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		require.NoError(f.t, f.owner.Disk.FlipByte(f.listDatabaseFiles(f.owner, "tenants")[0]+".hashes", 1))
		f.holdSnapshotReads(func() {
			for _, path := range paths {
				assert.NoError(f.t, f.owner.Disk.RestoreFile(image, path))
			}
		})
		restartNode()
		f.requireRowCount(f.admin, 5)
		// The collector waits for the compaction of the log, whose scheduled time depends on the random tenant id.
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.requireRecoveredTxids(4)
	})
}

func TestCollectorKeepsFilesThatChangeDuringTheirProof(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
		earlier, snapshotKey := f.owner.Disk.Clone().NewProcess(nil), f.listKeys(manifest.KindSnapshot)[0]
		paths := f.owner.ListFiles("tenants/" + f.id.String() + "/database")
		f.insertRows(2)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		f.holdSnapshotReads(func() {
			directory := filepath.Dir(f.listDatabaseFiles(f.owner, "retired")[0])
			for _, path := range paths {
				content, err := vfs.ReadFile(earlier, path)
				retired := filepath.Join(directory, filepath.Base(path))
				assert.NoError(f.t, errors.Join(err, vfs.WriteFile(f.owner.Disk.NewProcess(nil), retired, content)))
			}
		})
		f.moveTenant(f.Machines[1])
		f.requireRecoveredTxids(4)
	})
}

func TestUnprovedCopyIsCollectedOnceItsPointExpires(t *testing.T) {
	settings := config.Default()
	settings.Retention, settings.VerifyInterval = 10*time.Minute, 4*time.Minute
	runWithSettings(t, settings, func(f *fixture) {
		f.createUnrecoverablePoint()
		f.requireRetiredTxid(f.owner, 4)
		f.requireQuarantineProblem(f.owner, 1)
		f.killNode(f.owner)()
		time.Sleep(settings.Retention)
		f.waitUntilFilesAreRemoved(f.owner)
	})
}

func TestFileThatAnEarlierReleaseSalvagedStaysAndBlocksADrain(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		restartNode, files := f.killNode(f.owner), f.owner.Disk.NewProcess(nil)
		path := filepath.Join(f.owner.GetSettings().DataDir, "salvaged", f.id.String()+"-1-abcdefgh.sqlite")
		require.NoError(f.t, vfs.CreateDirectory(files, filepath.Dir(path)))
		require.NoError(f.t, vfs.WriteFile(files, path, []byte("database")))
		restartNode()
		f.requireQuarantineProblem(f.owner, 1)
		_, err := f.admin.DrainNode(f.ctx, f.owner.ID)
		require.ErrorContains(f.t, err, path)
		require.NoError(f.t, files.Remove(path))
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
	})
}

func TestProofThatTimesOutDeletesNothing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		_, restartNode := f.createLostPoint()
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name)) // A deleted tenant's points are retained too.
		f.refuseDownloads("/snapshots/")
		restartNode()
		f.waitForRetiredFile(f.owner)
		f.endStoreFaults()
		f.requireRecoveredTxids(4)
	})
}

func TestReadErrorDoesNotDiscardARetiredLog(t *testing.T) {
	for subtest, readErr := range map[string]error{"EMFILE": syscall.EMFILE, "EACCES": syscall.EACCES, "EIO": syscall.EIO} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				restartNode := f.leaveOnlyCopyInOwnersLog()
				failureCount := f.failReadsOfRetiredLog(readErr)
				restartNode()
				time.Sleep(20 * time.Second)
				require.Greater(f.t, failureCount.Load(), int64(1))
				f.fileHook.Store(nil)
				f.requireRowCount(f.admin, 3)
				f.waitUntilNothingIsLost()
			})
		})
	}
}

// failReadsOfRetiredLog makes the first log of f.owner unreadable once that node has retired a directory.
func (f *fixture) failReadsOfRetiredLog(readErr error) *atomic.Int64 {
	var failureCount atomic.Int64
	f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
		if machine == f.owner && call.Operation == memfs.Rename && strings.Contains(call.NewPath, "/retired/") {
			failureCount.Store(1)
		}
		if machine == f.owner && call.Operation == memfs.Open && failureCount.Load() > 0 &&
			strings.Contains(call.Path, "/log/0000000001-0000000001/") {
			failureCount.Add(1)
			return readErr
		}
		return nil
	})))
	return &failureCount
}

func TestUnreadableRetiredLogDoesNotDelayADrainIfTheStoreHasItsRecords(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		failureCount := f.failReadsOfRetiredLog(syscall.EIO)
		restartNode()
		startTime := time.Now()
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.Less(f.t, time.Since(startTime), time.Minute) // The clock is simulated.
		require.Greater(f.t, failureCount.Load(), int64(1))
	})
}

func TestSingleReadErrorAtTheStartDoesNotDiscardALog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		restartNode := f.leaveOnlyCopyInOwnersLog()
		var readCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			isLogRead := call.Operation == memfs.Read && strings.Contains(call.Path, "/log/0000000001-0000000001/")
			if machine == f.owner && isLogRead && readCount.Add(1)%2 == 1 {
				return syscall.EIO
			}
			return nil
		})))
		restartNode()
		f.fileHook.Store(nil)
		require.Positive(f.t, readCount.Load())
		f.requireRowCount(f.admin, 3)
		f.waitUntilNothingIsLost()
	})
}

func (f *fixture) leaveOnlyCopyInOwnersLog() (restartNode func()) {
	f.createTenant(3)
	keys := f.listKeys(manifest.KindPack)
	time.Sleep(10 * time.Second) // The stream index covers the packs.
	f.refuseUploads(keys...)     // The log replicas would write the pack again.
	restartNode = f.killNode(f.owner)
	f.damageObjects(emulator.DamageDelete, keys[len(keys)-1])
	time.Sleep(20 * time.Second)
	f.acceptLoss(f.owner)
	f.waitUntilLossIsListed()
	return restartNode
}
