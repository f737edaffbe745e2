package lifecycle_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestUndoReadsTheViewWhileItsSnapshotIsPending(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(5 * time.Second) // The log is released.
		segmentKeys := f.listKeys(manifest.KindSegment)
		f.refuseUploads(manifest.UndoSuffix)
		restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)
		f.damageObjects(emulator.DamageDelete, segmentKeys...)
		require.Equal(f.t, restored.UndoTxid, f.readManifest().CurrentGeneration().Base.Txid)
		require.Error(f.t, f.checkTxids(restored.UndoTxid))

		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(restored.UndoTxid)))
		f.requireRowCount(f.admin, 3)
		f.refuseUploads()
		f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
	})
}

func TestInPlaceRestoreWithoutItsGenerationChangesNothing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.refuseUploads("/manifest")
		_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2))
		f.requireCode(failure.Unavailable, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		f.requireRowCount(f.admin, 4)
	})
}

func TestInPlaceRestoreToASmallStateWritesNoCopyOfTheLargeOne(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.commit("INSERT INTO items VALUES (randomblob(2000000))")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		time.Sleep(5 * time.Second)
		scratchBytes := new(atomic.Int64)
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			isScratch := strings.Contains(call.Path, "/"+localcopy.TemporaryDirectory+"/") || strings.Contains(call.Path, "/backup/")
			if machine == f.owner && call.Operation == memfs.Write && isScratch {
				scratchBytes.Add(int64(len(call.Data)))
			}
			return nil
		})))
		f.refuseUploads("/snapshots/") // An upload records its progress in the scratch directory.
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)))
		require.Less(f.t, scratchBytes.Load(), int64(4096), "a full disk has no space for a second copy")
		f.requireRowCount(f.admin, 1)
	})
}

func TestUndoPointOutlastsEarlierDamageAndTheLossOfTheOwnersDisk(t *testing.T) {
	for _, kind := range []manifest.ObjectKind{manifest.KindSegment, manifest.KindSnapshot} {
		t.Run(string(kind), func(t *testing.T) {
			runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
				f.createTenant(1)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				f.commit("INSERT INTO items VALUES (randomblob(100000))")
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.insertRows(2)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				time.Sleep(5 * time.Second) // The log is released.
				damagedKeys := f.listKeys(kind)
				if kind == manifest.KindSnapshot { // The other path to its base is damaged too.
					damagedKeys = append(damagedKeys, f.listKeysWithPrefix(f.id.KeyPrefix()+"segments/00000000000000000003")...)
				}
				f.damageObjects(emulator.DamageDelete, damagedKeys...)
				f.refuseUploads(manifest.UndoSuffix)

				restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(0))
				require.NoError(f.t, err)
				f.killNode(f.owner)
				f.owner.Disk.Erase()
				require.NoError(f.t, f.checkTxids(restored.UndoTxid))
			})
		})
	}
}

func TestResetLeavesAForkWithALongHistoryShared(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "shared", "1h")
		for range 24 {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "UPDATE items SET payload = randomblob(3900) WHERE rowid BETWEEN 2 AND 65"))
		}
		reset, err := f.admin.ResetFork(f.ctx, fork.Name, chain.Point{})
		require.NoError(f.t, err)
		require.True(f.t, reset.Shared)
		require.NoError(f.t, f.restoreForkTxid(fork, reset.UndoTxid))
	})
}

func TestResetKeepsTheLastCopyOfAPageOfTheSource(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "shared", "1h")
		f.requireExactFork(fork) // The fork now has every page.
		chunkKey := f.listKeys(manifest.KindSnapshot)[0]
		f.commit("UPDATE items SET payload = randomblob(100) || zeroblob(3800) WHERE rowid BETWEEN 2 AND 700")
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(5 * time.Second) // The log is released.
		f.damageObjects(emulator.DamageFlip, chunkKey)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"segments/00000000000000000001")...)

		reset, err := f.admin.ResetFork(f.ctx, fork.Name, chain.Point{})
		require.NoError(f.t, err)
		require.NoError(f.t, f.restoreForkTxid(fork, reset.UndoTxid))
	})
}

func TestResetOfASharedForkOverUndetectedDamageCanBeUndone(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "shared", "1h")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, fork.Name))
		time.Sleep(5 * time.Second) // The log is released.
		before, err := f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)
		require.NoError(f.t, err)
		segmentKeys := f.listKeysWithPrefix(fork.ID.KeyPrefix() + "segments/")
		require.NotEmpty(f.t, segmentKeys)
		f.damageObjects(emulator.DamageDelete, segmentKeys...)

		f.requireSuccess(f.admin.ResetFork(f.ctx, fork.Name, chain.Point{}))
		time.Sleep(5 * time.Second) // The snapshot is uploaded, and its view removed.
		undone, err := f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(before.Txid))
		require.NoError(f.t, err)
		require.Equal(f.t, before.Checksum, undone.Receipt.Checksum)
	})
}

func TestInPlaceRestoreIsAcknowledgedOnlyAfterTheFsyncOfAReplica(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var releaseTime atomic.Pointer[time.Time]
		f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
			if until := releaseTime.Load(); until != nil && machine != f.owner && call.Operation == memfs.Sync {
				time.Sleep(time.Until(*until))
			}
			return nil
		})))
		// The generation of the undo point is the last write before the restore's transaction.
		f.runAfterPut(register.CopyKeys(catalog.ManifestKey(f.id))[1], func(*cluster.Machine) {
			releaseTime.Store(new(time.Now().Add(time.Second)))
		})
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)))
		require.GreaterOrEqual(f.t, time.Now(), *releaseTime.Load())
	})
}

func TestInPlaceRestoreSucceedsIfACommitPrecedesItsRepair(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace = time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.commit("INSERT INTO items VALUES (randomblob(100000))")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(3 * time.Minute) // The log is released, and its packs are collected.
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSegment)...)
		f.insertRows(1)
		// The proof covers the log with a segment after it has chosen its position.
		hasCommitted := f.runAfterPut(register.CopyKeys(catalog.ManifestKey(f.id))[0], func(*cluster.Machine) { f.insertRows(1) })

		restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)
		require.NotEmpty(f.t, restored.Lost)
		require.True(f.t, hasCommitted.Load())
		require.NoError(f.t, f.checkTxids(restored.UndoTxid))
	})
}

func TestInPlaceRestoreOfAPublishedPointIsUnavailableWhileItsUndoPointIsUnpublished(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(5 * time.Second) // The log is released.
		f.refuseUploads("/packs/")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		_, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2))
		f.requireCode(failure.Unavailable, err)
		f.refuseUploads()
		f.requireRowCount(f.admin, 4)
	})
}
