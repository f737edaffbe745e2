package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestReadErrorDoesNotDiscardARetiredLog(t *testing.T) {
	for subtest, readErr := range map[string]error{"EMFILE": syscall.EMFILE, "EACCES": syscall.EACCES, "EIO": syscall.EIO} {
		t.Run(subtest, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				bringBack := f.leaveOnlyCopyInOwnersLog()
				failureCount := f.failReadsOfRetiredLog(readErr)
				bringBack()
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
		bringBack := f.takeDown(f.owner)
		f.waitForFailover(f.owner)
		failureCount := f.failReadsOfRetiredLog(syscall.EIO)
		bringBack()
		startTime := time.Now()
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.Less(f.t, time.Since(startTime), time.Minute) // The clock is simulated.
		require.Greater(f.t, failureCount.Load(), int64(1))
	})
}

func TestSingleReadErrorAtTheStartDoesNotDiscardALog(t *testing.T) {
	runScenario(t, func(f *fixture) {
		bringBack := f.leaveOnlyCopyInOwnersLog()
		var readCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			isLogRead := call.Operation == memfs.Read && strings.Contains(call.Path, "/log/0000000001-0000000001/")
			if machine == f.owner && isLogRead && readCount.Add(1)%2 == 1 {
				return syscall.EIO
			}
			return nil
		})))
		bringBack()
		f.fileHook.Store(nil)
		require.Positive(f.t, readCount.Load())
		f.requireRowCount(f.admin, 3)
		f.waitUntilNothingIsLost()
	})
}

func (f *fixture) leaveOnlyCopyInOwnersLog() (bringBack func()) {
	f.createTenant(3)
	keys := f.listKeys(manifest.KindPack)
	time.Sleep(10 * time.Second) // The stream index covers the packs.
	f.refuseUploads(keys...)     // The log replicas would write the pack again.
	bringBack = f.takeDown(f.owner)
	f.damageObjects(emulator.DamageDelete, keys[len(keys)-1])
	time.Sleep(20 * time.Second)
	f.acceptLoss(f.owner)
	f.waitUntilLossIsListed()
	return bringBack
}
