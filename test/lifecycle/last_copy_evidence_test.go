package lifecycle_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

func (f *fixture) damageOnlySnapshot() {
	f.damageObjects(emulator.DamageFlip, f.listKeys(manifest.KindSnapshot)[0])
}

// hideDamagedPack deletes a pack behind a newer snapshot, so that a restore of the latest point does not notice.
func (f *fixture) hideDamagedPack() (key string) {
	key = f.listKeys(manifest.KindPack)[2]
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	require.Zero(f.t, f.readManifest().Compacted.Txid)
	f.refuseUploads(key) // The log replicas would write the pack again.
	f.damageObjects(emulator.DamageDelete, key)
	require.Error(f.t, f.checkEveryTxid())
	return key
}

func (f *fixture) waitUntilNothingIsLost() {
	f.t.Helper()
	f.waitUntil(f.checkEveryTxid)
	f.waitUntil(func() error {
		if status := f.waitForStatus(); !status.Protected || len(status.Lost) > 0 {
			return errors.New("the status still shows damage")
		}
		return nil
	})
}

func (f *fixture) waitUntilLossIsListed() {
	f.t.Helper()
	f.waitUntil(func() error {
		if len(f.readManifest().Lost) == 0 {
			return errors.New("no loss is listed")
		}
		return nil
	})
}

func (f *fixture) acceptLoss(machine *cluster.Machine) {
	f.t.Helper()
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(f.ctx, machine.ID, adminapi.AcceptLossRequest{Confirm: machine.ID})
		return err
	})
}

func TestMissingManifestOfAFinishedImportDestroysNothing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var file bytes.Buffer
		f.requireSuccess(f.admin.ExportTenant(f.ctx, name, &file))
		imported, err := f.admin.ImportTenant(f.ctx, "imported", &file, int64(file.Len()))
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, "imported"))
		f.id, f.owner = imported.ID, f.FindMachine(imported.Owner)
		snapshotKey := f.listKeys(manifest.KindSnapshot)[0]

		restartNode := f.killNode(f.owner)
		f.deleteRegister(catalog.ManifestKey(f.id))
		time.Sleep(time.Minute)
		restartNode()
		time.Sleep(time.Minute)
		require.Contains(f.t, f.CloneStore().Keys(), snapshotKey)
		require.True(f.t, f.hasDatabaseFile(f.owner))

		// A source fences a fork whose manifest it does not find, and so does an earlier release.
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		f.requireSuccess(catalog.FenceManifest(f.ctx, store, f.id, chain.Now()))
		time.Sleep(2 * time.Minute)
		require.True(f.t, f.hasDatabaseFile(f.owner))
		_, err = f.admin.DrainNode(f.ctx, f.owner.ID)
		f.requireCode(failure.Conflict, err)
	})
}

func TestInterruptedImportLeavesNoObjectAndNoFile(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method == "PUT" && strings.Contains(key, "/snapshots/") {
				f.owner = machine
				machine.Kill()
			}
		})))
		_, err := f.importEmptyTenant()
		f.requireCode(failure.OutcomeUnknown, err)
		require.NotEmpty(f.t, f.owner.ListFiles("tenants/"))
		f.waitUntil(func() error {
			hasSnapshot := slices.ContainsFunc(f.CloneStore().Keys(), func(key string) bool {
				return strings.Contains(key, "/snapshots/")
			})
			if hasSnapshot || len(f.owner.ListFiles("tenants/")) > 0 {
				return errors.New("the creation has not been discarded")
			}
			return nil
		})
	})
}

func TestDrainRepairsUndetectedDamageFirst(t *testing.T) {
	for _, existence := range []string{"live", "deleted"} {
		t.Run(existence, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				if existence == "deleted" {
					f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
				}
				f.damageOnlySnapshot()
				f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
				require.False(f.t, f.hasDatabaseFile(f.owner))
				require.NoError(f.t, f.checkTxids(4))
			})
		})
	}
}

func TestReturningNodeRepairsADeletedTenantThatFailedOver(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.damageOnlySnapshot()
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		restartNode()
		f.waitUntil(func() error { return f.checkTxids(4) })
	})
}

func TestReturningNodeRepairsATenantThatWaitedForIt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.damageOnlySnapshot()
		restartNode := f.killNode(f.owner)
		time.Sleep(time.Minute)
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		restartNode()
		f.waitUntil(func() error { return f.checkTxids(4) })
	})
}

func TestDiskThatReturnsAfterAnAcceptedLossRepairsWithoutAnOperator(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.damageOnlySnapshot()
		restartNode := f.killNode(f.owner)
		f.acceptLoss(f.owner)
		f.waitUntilLossIsListed()
		restartNode()
		f.waitUntil(func() error { return f.checkTxids(4) })
		f.requireRowCount(f.admin, 3)
	})
}

func TestMoveCompactsTheLogBeforeTheHandoff(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		f.hideDamagedPack()
		f.moveTenant(f.Machines[1])
		f.killNode(f.owner)
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestFormerOwnerKeepsALogThatItCouldNotCompact(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		f.hideDamagedPack()
		f.refuseUploads("/segments/")
		f.moveTenant(f.Machines[1])
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		defer cancel()
		_, err := f.admin.DrainNode(ctx, f.owner.ID)
		require.Error(f.t, err, "the node's disk must not be erased yet")
		f.killNode(f.owner)()

		f.refuseUploads()
		f.waitUntilNothingIsLost()
		f.waitUntilFilesAreRemoved(f.owner)
	})
}

func TestReturningNodeRestoresHistoryThatWasListedAsLost(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		f.hideDamagedPack()
		restartNode := f.killNode(f.owner)
		f.waitUntilLossIsListed()
		f.waitForStatus()
		f.insertRows(2)
		restartNode()
		f.waitUntilNothingIsLost()
		f.waitUntilFilesAreRemoved(f.owner)
	})
}

// killNodeWithVoidRecord kills f.owner after it has logged a transaction that no other node receives.
func (f *fixture) killNodeWithVoidRecord() (restartNode func()) {
	var outbound, inbound []network.Link
	for _, machine := range f.Machines {
		if machine != f.owner {
			outbound = append(outbound, network.Link{From: f.owner.ID, To: machine.ID})
			inbound = append(inbound, network.Link{From: machine.ID, To: f.owner.ID})
		}
	}
	// A write starts only after a replica has answered, so the partition begins while it waits for the write lock.
	lockHolder := f.connect(f.owner).OpenStream(name)
	f.requireSuccess(lockHolder.ExecuteBatch(f.ctx, []client.Statement{{SQL: "BEGIN IMMEDIATE"}}))
	wait := startCall(func() (client.Result, error) {
		return f.connect(f.owner).ExecuteSQL(f.ctx, name, "DELETE FROM items")
	})
	time.Sleep(time.Second)
	unblockAnswers, unblockStore := f.Network.Block(inbound...), f.owner.BlockStore()
	waitForClose := startCall(func() (struct{}, error) { return struct{}{}, lockHolder.Close(f.ctx) })
	defer func() { _ = waitForClose() }() // The owner may be down before it answers.
	// The record reaches the owner's disk only after another answer, and must then reach no replica.
	time.Sleep(200 * time.Millisecond)
	unblock := f.Network.Block(outbound...)
	var isWritten atomic.Bool
	f.fileHook.Store(new(fileHook(func(machine *cluster.Machine, call memfs.Call) error {
		if machine == f.owner && call.Operation == memfs.Sync && strings.HasPrefix(call.Path, cluster.DataDirectory+"/log/") {
			isWritten.Store(true)
		}
		return nil
	})))
	unblockAnswers()
	time.Sleep(800 * time.Millisecond)
	f.fileHook.Store(nil)
	require.True(f.t, isWritten.Load(), "the owner has fsynced the record")
	restartNode = f.killNode(f.owner)
	f.Network.ResetConnections(f.owner.ID)
	unblock()
	unblockStore()
	require.Error(f.t, wait())
	return restartNode
}

func TestRecordsThatTheSealLeftOutNeverEnterTheBackup(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		f.hideDamagedPack()
		restartNode := f.killNodeWithVoidRecord()
		f.waitUntilLossIsListed()
		f.requireRowCount(f.admin, 5)
		f.insertRows(1)

		restartNode()
		f.waitUntilNothingIsLost()
		f.moveTenant(f.owner)
		f.requireRowCount(f.admin, 6)
	})
}

func TestDrainOfAFormerOwnerRecoversALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		f.waitForStatus()
		f.insertRows(1)
		f.damageOnlySnapshot()
		require.Error(f.t, f.checkTxids(4))
		restartNode()
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NoError(f.t, f.checkTxids(4, 5))
	})
}

func TestFormerOwnerKeepsTheOnlyCopyOfALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createUnrecoverablePoint()
		f.requireDrainWaitsForTxid(f.owner, 4)
	})
}

func TestTenantThatMovesBackDoesNotOverwriteTheOnlyCopyOfALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createUnrecoverablePoint()
		f.moveTenant(f.owner)
		f.requireRowCount(f.admin, 11)
		f.requireDrainWaitsForTxid(f.owner, 4)
	})
}

func TestInPlaceRestoreOverUndetectedDamageCanBeUndone(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		for range 3 {
			f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
			f.insertRows(2)
		}
		time.Sleep(5 * time.Second) // The log is released.
		keys := f.listKeys(manifest.KindSegment)
		f.damageObjects(emulator.DamageDelete, keys[len(keys)-1])
		restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)
		require.NoError(f.t, f.checkTxids(restored.UndoTxid))
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(restored.UndoTxid)))
		f.requireRowCount(f.admin, 8)
	})
}

func TestInPlaceRestorePreservesACommitThatFollowsItsReads(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.holdSnapshotReads(func() {
			f.insertRows(1)
			packs := f.listKeys(manifest.KindPack)
			f.damageObjects(emulator.DamageDelete, packs[len(packs)-1])
		})
		restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(0))
		require.NoError(f.t, err)
		require.Equal(f.t, chain.Txid(4), restored.UndoTxid)
		require.NoError(f.t, f.checkTxids(restored.UndoTxid))
	})
}

func TestUnrepairableTenantBlocksNoDrainAndNeedsConsentOnce(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.damageOnlySnapshot()
		restartNode := f.killNode(f.owner)
		f.owner.Disk.Erase()
		f.acceptLoss(f.owner)
		f.waitUntilLossIsListed()
		restartNode()

		second := f.FindMachine(f.waitForStatus().Owner)
		f.useOtherNode(second)
		restartNode = f.killNode(second)
		third := f.waitForFailover(second)
		restartNode()
		f.waitForStatus()
		f.requireSuccess(f.admin.DrainNode(f.ctx, third.ID))
		status := f.waitForStatus()
		require.NotEqual(f.t, third.ID, status.Owner)
		require.False(f.t, status.Protected)
	})
}
