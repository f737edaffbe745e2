package lifecycle_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) listForkGenerations(fork adminapi.ForkResult) []adminapi.Generation {
	generations, err := f.admin.ListGenerations(f.ctx, fork.Name)
	require.NoError(f.t, err)
	return generations
}

func TestRepeatedSnapshotCallWithoutDiskSpaceAddsNoGeneration(t *testing.T) {
	runWithForkThatExceedsTheDisk(t, func(f *fixture, fork adminapi.ForkResult) {
		for range 3 {
			f.requireCode(failure.BacklogFull, f.requestSnapshotWithTimeout(fork))
		}
		require.Len(f.t, f.listForkGenerations(fork), 2)
	})
}

func TestResetsOfAForkWithoutHydrationSpaceLeaveSpaceForItsWrites(t *testing.T) {
	runWithForkThatExceedsTheDisk(t, func(f *fixture, fork adminapi.ForkResult) {
		f.requireCode(failure.BacklogFull, f.requestSnapshotWithTimeout(fork))
		var undoTxids []chain.Txid
		for range 12 {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items(payload) VALUES (zeroblob(5e6))"))
			result, err := f.admin.ResetFork(f.ctx, fork.Name, chain.Point{})
			require.NoError(f.t, err)
			undoTxids = append(undoTxids, result.UndoTxid)
			time.Sleep(time.Minute) // The log is released.
		}
		require.NoError(f.t, f.restoreForkTxid(fork, undoTxids[0]))
		require.NoError(f.t, f.restoreForkTxid(fork, undoTxids[11]))
	})
}

// runWithRefusedBaseCopy runs test with a hydrated fork whose node has no space to copy its base, which needs chunkKey.
func runWithRefusedBaseCopy(t *testing.T, test func(f *fixture, fork adminapi.ForkResult, chunkKey string)) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace, settings.MinFreeDiskBytes = 5*time.Second, reserveBytes
	runWithSettings(t, settings, func(f *fixture) {
		chunkKey := f.createSourceOfSeveralChunks(18_000)
		fork, machine := f.createFork(name, "copy", "24h"), f.Machines[1]
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, machine.ID))
		f.requireSuccess(f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)) // It keeps every page.
		time.Sleep(time.Minute)
		machine.Disk.SetCapacity(machine.Disk.UsedBytes() + reserveBytes + 60e6)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, fork.Name))
		test(f, fork, chunkKey)
	})
}

func TestBaseCopyWithoutDiskSpaceBlocksNoLaterSnapshot(t *testing.T) {
	runWithRefusedBaseCopy(t, func(f *fixture, fork adminapi.ForkResult, _ string) {
		isPending := func(generation adminapi.Generation) bool { return generation.SnapshotPending }
		f.requireSuccess(f.admin.ResetFork(f.ctx, fork.Name, chain.Point{}))
		time.Sleep(2 * time.Minute)
		generations := f.listForkGenerations(fork)
		require.Len(f.t, generations, 3)
		require.True(f.t, isPending(generations[0]))
		require.False(f.t, isPending(generations[2]), "the snapshot of the undo point is pending")

		f.Machines[1].Disk.SetCapacity(f.Machines[1].Disk.UsedBytes() + 2*usableBytes)
		require.Eventually(f.t, func() bool { return !slices.ContainsFunc(f.listForkGenerations(fork), isPending) }, 5*time.Minute, time.Second)
	})
}

func TestLostBaseIsListedWithoutDiskSpaceForItsCopy(t *testing.T) {
	runWithRefusedBaseCopy(t, func(f *fixture, fork adminapi.ForkResult, chunkKey string) {
		f.insertRows(1)
		f.damageObjects(emulator.DamageDelete, chunkKey)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, fork.Name))
		result, err := f.admin.VerifyTenant(f.ctx, fork.Name) // This one tries to rebuild the lost snapshot.
		require.NoError(f.t, err)
		require.True(f.t, result.Protected)
		require.NotEmpty(f.t, result.Lost)
		require.Equal(f.t, fork.Receipt.Txid, result.Lost[0].FromTxid)
	})
}

func TestBaseLostAfterARepairIsListedWithoutDiskSpaceForItsCopy(t *testing.T) {
	runWithRefusedBaseCopy(t, func(f *fixture, fork adminapi.ForkResult, chunkKey string) {
		f.insertRows(1)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(fork.ID.KeyPrefix() + "snapshots/")[0])
		_, err := f.admin.VerifyTenant(f.ctx, fork.Name) // It repairs the fork, and finds the base intact.
		f.requireCode(failure.BacklogFull, err)

		f.damageObjects(emulator.DamageDelete, chunkKey)
		result, err := f.admin.VerifyTenant(f.ctx, fork.Name)
		require.NoError(f.t, err)
		require.True(f.t, result.Protected)
		require.NotEmpty(f.t, result.Lost)
		require.Equal(f.t, fork.Receipt.Txid, result.Lost[0].FromTxid)
	})
}

// checkStandbyAfterRefusal has a standby's node refuse a fork's snapshot, which lacks about shortfallBytes.
func checkStandbyAfterRefusal(t *testing.T, shortfallBytes int64, expectsSameStandby bool) {
	const databaseBytes = 70e6
	settings := config.Default()
	settings.MinFreeDiskBytes, settings.StandbySizeBytes = 4<<20, 1<<20
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		require.NoError(f.t, f.insertBytes(name, 10e6))
		standby := f.waitForStandby(nil)
		f.createNeighbor(neighbor, f.owner)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, neighbor, "INSERT INTO items SELECT zeroblob(1e6) FROM generate_series(1, 70)"))
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, neighbor))
		fork := f.createFork(neighbor, "copy", "24h")
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, standby.ID))
		time.Sleep(2 * time.Minute)
		standby.Disk.SetCapacity(standby.Disk.UsedBytes() + settings.MinFreeDiskBytes + databaseBytes - shortfallBytes)
		f.requireCode(failure.BacklogFull, f.requestSnapshotWithTimeout(fork))
		time.Sleep(2 * time.Minute)
		require.Equal(f.t, expectsSameStandby, f.readManifest().Standby == standby.ID)
	})
}

func TestStandbyStaysBesideAForkThatWouldNotFitWithoutIt(t *testing.T) {
	checkStandbyAfterRefusal(t, 45e6, true)
}

func TestStandbyLeavesItsSpaceToAForkThatThenFits(t *testing.T) {
	checkStandbyAfterRefusal(t, 5e6, false)
}
