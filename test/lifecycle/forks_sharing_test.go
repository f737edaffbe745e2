package lifecycle_test

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) readForkStatus(fork adminapi.ForkResult) adminapi.TenantStatus {
	status, err := f.admin.GetStatus(f.ctx, fork.Name)
	require.NoError(f.t, err)
	return status
}

// runWithForkThatExceedsTheDisk runs test with a shared fork on the node of neighbor, which has no space to hydrate it.
func runWithForkThatExceedsTheDisk(t *testing.T, test func(*fixture, adminapi.ForkResult)) {
	settings := config.Default()
	settings.MinFreeDiskBytes = reserveBytes
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		for range 40 {
			require.NoError(f.t, f.insertBytes(name, 5e6))
		}
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		fork, machine := f.createFork(name, "copy", "24h"), f.Machines[1]
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, machine.ID))
		f.createNeighbor(neighbor, machine)
		time.Sleep(time.Minute)
		machine.Disk.SetCapacity(machine.Disk.UsedBytes() + reserveBytes + 40e6)
		test(f, fork)
	})
}

func (f *fixture) requestSnapshotWithTimeout(fork adminapi.ForkResult) error {
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
	defer cancel()
	_, err := f.admin.SnapshotTenant(ctx, fork.Name)
	return err
}

func TestHydrationThatExceedsTheDiskWaitsAndLeavesOtherTenantsWritable(t *testing.T) {
	runWithForkThatExceedsTheDisk(t, func(f *fixture, fork adminapi.ForkResult) {
		require.Error(f.t, f.requestSnapshotWithTimeout(fork))
		require.NoError(f.t, f.insertBytes(neighbor, 20_000))

		disk := f.Machines[1].Disk
		disk.SetCapacity(disk.UsedBytes() + 2*usableBytes)
		require.Eventually(f.t, func() bool { return f.readForkStatus(fork).Hydrated }, 5*time.Minute, time.Second)
	})
}

// A request and a job share the wait for hydration, and a job holds a worker during it.
func TestSnapshotWithoutDiskSpaceFailsAndIsRetried(t *testing.T) {
	runWithForkThatExceedsTheDisk(t, func(f *fixture, fork adminapi.ForkResult) {
		f.requireCode(failure.BacklogFull, f.requestSnapshotWithTimeout(fork))
		disk := f.Machines[1].Disk
		disk.SetCapacity(disk.UsedBytes() + 4*usableBytes)
		require.Eventually(f.t, func() bool { return f.readForkStatus(fork).SnapshotPendingSince == nil }, 5*time.Minute, time.Second)
	})
}

func TestRestoredForkWithoutDiskSpaceMovesAndKeepsItsUndoPoint(t *testing.T) {
	runWithForkThatExceedsTheDisk(t, func(f *fixture, fork adminapi.ForkResult) {
		require.NoError(f.t, f.insertBytes(fork.Name, 100))
		require.Error(f.t, f.requestSnapshotWithTimeout(fork))
		var restored adminapi.RestoreResult
		f.waitUntil(func() (err error) {
			restored, err = f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(fork.CommitTxid))
			return err
		})
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		f.requireSuccess(f.admin.MoveTenant(ctx, fork.Name, f.Machines[2].ID))
		require.NoError(f.t, f.restoreForkTxid(fork, restored.UndoTxid))
	})
}

func TestForkWithALostBaseFailsItsSnapshotAndIsNotHydratedAfterAMove(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		key := f.createSourceOfSeveralChunks(18_000)
		fork := f.createFork(name, "copy", "24h")
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, f.Machines[1].ID))
		f.insertRows(1)
		f.damageObjects(emulator.DamageDelete, key)

		_, snapshotErr := f.admin.SnapshotTenant(f.ctx, fork.Name)
		time.Sleep(time.Minute)
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, f.Machines[2].ID))
		if f.readForkStatus(fork).Hydrated {
			f.t.Error("Hydrated is true for a tenant without files, expected false")
		}
		f.requireCode(failure.ObjectMissing, snapshotErr)
		require.ErrorContains(f.t, snapshotErr, key)
	})
}

// checkDamageReachesGrandchild damages a source after changeChild has run on the fork between it and a shared fork.
func checkDamageReachesGrandchild(t *testing.T, changeChild func(f *fixture, child adminapi.ForkResult)) {
	runWithDamagedGrandparent(t, changeChild, func(f *fixture, _, grandchild adminapi.ForkResult) {
		require.False(f.t, f.readForkStatus(grandchild).Protected)
	})
}

func runWithDamagedGrandparent(
	t *testing.T, changeChild func(*fixture, adminapi.ForkResult), check func(f *fixture, child, grandchild adminapi.ForkResult),
) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace, settings.BackgroundBandwidth = 5*time.Second, 50_000 // The source's scrub outlasts the assertions.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.commit("CREATE TABLE large AS SELECT randomblob(3000) content FROM generate_series(1, 3000)")
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.insertRows(1)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		child := f.createFork(name, "child", "24h")
		grandchild := f.createFork(child.Name, "grandchild", "24h")
		changeChild(f, child)

		segments := f.readManifest().CurrentGeneration().Segments
		f.damageObjects(emulator.DamageDelete, segments[len(segments)-1].Objects[0].Key)
		_, err := f.admin.DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
		f.requireCode(failure.ObjectMissing, err)
		f.refuseUploads("/snapshots/", "/segments/")
		time.Sleep(10 * time.Second)
		check(f, child, grandchild)
	})
}

func TestExpiredForkForwardsTheDamageReportOfItsSource(t *testing.T) {
	checkDamageReachesGrandchild(t, func(f *fixture, child adminapi.ForkResult) {
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, child.Name))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, child.Name, adminapi.TenantSettings{Retention: "10s"}))
		require.Eventually(f.t, func() bool {
			current, err := catalog.ReadManifest(f.ctx, f.CloneStore(), child.ID)
			return err == nil && current.Manifest.IsTombstone()
		}, 5*time.Minute, time.Second)
	})
}

func TestForkWithALaterSnapshotForwardsTheDamageReportOfItsSource(t *testing.T) {
	checkDamageReachesGrandchild(t, (*fixture).createSnapshotAfterPendingBase)
}

func (f *fixture) createSnapshotAfterPendingBase(child adminapi.ForkResult) {
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, child.Name, "CREATE TABLE later(value)"))
	f.refuseUploads("/snapshots/" + child.Generation)
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, child.Name))
	time.Sleep(10 * time.Minute) // The copy of the base has then read the source, and meets no damage.
}

func TestForkWithALaterSnapshotOmitsThePointsThatNeedItsDamagedSource(t *testing.T) {
	runWithDamagedGrandparent(t, (*fixture).createSnapshotAfterPendingBase, func(f *fixture, child, _ adminapi.ForkResult) {
		for _, restorable := range f.readForkStatus(child).Restorable {
			require.Greater(f.t, restorable.FromTxid, child.CommitTxid)
		}

		f.refuseUploads(f.id.KeyPrefix()+"segments/", f.id.KeyPrefix()+"snapshots/") // The source stays damaged.
		require.Eventually(f.t, func() bool {
			status := f.readForkStatus(child)
			return status.Protected && status.SnapshotPendingSince == nil
		}, time.Hour, 10*time.Second)
		require.Equal(f.t, child.CommitTxid, f.readForkStatus(child).Restorable[0].FromTxid)
		require.NoError(f.t, f.restoreForkTxid(child, child.CommitTxid))
		f.requireSuccess(f.admin.SyncTenant(f.ctx, child.Name))
	})
}

func TestVerificationThatHealsARecordLeavesAForkShared(t *testing.T) {
	runWithUndetectedDamage(t, func(f *fixture) {
		f.createTenant(1)
		fork := f.createFork(name, "copy", "24h")
		time.Sleep(time.Minute)
		f.damageObjects(emulator.DamageDelete, catalog.ManifestKey(fork.ID)+".0")
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, fork.Name))
		require.True(f.t, f.readForkStatus(fork).Shared)
	})
}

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
