package lifecycle_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) startMove(target *cluster.Machine) (wait func() error) {
	return startCall(func() (adminapi.TenantStatus, error) { return f.admin.MoveTenant(f.ctx, name, target.ID) })
}

// leaveUndoPointInView restores in place, and then damages the backup while the undo point's snapshot cannot be uploaded.
func (f *fixture) leaveUndoPointInView(chunkKey string) adminapi.RestoreResult {
	f.insertRows(1)
	f.refuseUploads("/snapshots/")
	restored, err := f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(5))
	require.NoError(f.t, err)
	f.damageObjects(emulator.DamageFlip, chunkKey)
	require.Error(f.t, f.checkTxids(restored.UndoTxid))
	return restored
}

func TestMoveKeepsAnUndoPointWhoseSnapshotIsPending(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, chunkKey string) {
		restored := f.leaveUndoPointInView(chunkKey)
		waitForMove := f.startMove(standby)
		time.Sleep(10 * time.Second)
		f.refuseUploads()
		require.NoError(f.t, waitForMove())
		f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
	})
}

func TestSharedForkThatMovesOverUndetectedDamageKeepsItsRows(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		fork := f.createFork(name, "shared", "1h")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name,
			"INSERT INTO items SELECT randomblob(3000) FROM generate_series(1, 2000)"))
		f.requireSuccess(f.admin.SyncTenant(f.ctx, fork.Name))
		f.requireSuccess(f.admin.CompactTenant(f.ctx, fork.Name))
		time.Sleep(5 * time.Second) // The log is released.
		before, err := f.admin.ExportTenant(f.ctx, fork.Name, io.Discard)
		require.NoError(f.t, err)
		f.damageObjects(emulator.DamageFlip, f.listKeysWithPrefix(fork.ID.KeyPrefix()+"segments/")...)
		index := slices.IndexFunc(f.Machines, func(machine *cluster.Machine) bool { return machine.ID != fork.Owner })
		f.requireSuccess(f.admin.MoveTenant(f.ctx, fork.Name, f.Machines[index].ID))
		time.Sleep(time.Minute) // The former owner's proof fails, and the new one repairs the backup.
		require.Equal(f.t, before.Checksum, f.requireExactFork(fork).Checksum)
	})
}

func TestFormerOwnerThatWasNotHydratedProvidesThePagesThatItHad(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		fetchedKey := f.listKeys(manifest.KindSnapshot)[3]
		f.refuseDownloads(secondChunk)
		second, _ := f.failOverAndInsert(f.owner)
		time.Sleep(time.Minute) // The second owner replaces its lost log replica, and fetches the other chunks.
		f.refuseDownloads(fetchedKey)
		_, restartNode := f.failOverAndInsert(second)
		f.damageObjects(emulator.DamageDelete, fetchedKey)
		f.endStoreFaults()
		restartNode()
		f.requireWholeDatabase(5)
	})
}

func TestForkIsHydratedOnceItStopsSharing(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createForkSource()
		f.commit("CREATE TABLE bulk AS SELECT zeroblob(9e5) AS content FROM generate_series(1, 20)")
		fork := f.createFork(name, "shared", "1h")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, fork.Name))
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, fork.Name, chain.AtTxid(fork.Receipt.Txid)))
		f.waitUntil(func() error {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "SELECT 1")) // The database stays open.
			status, err := f.admin.GetStatusIncludingDeleted(f.ctx, fork.Name)
			if err == nil && !status.Hydrated {
				return errors.New("the fork is not hydrated")
			}
			return err
		})
	})
}

func TestStandbyThatAMoveHasAdvancedIgnoresAnEarlierPosition(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		inserted := make(chan struct{})
		var readCount atomic.Int64
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, key string) {
			switch {
			case machine != standby:
			case strings.Contains(key, "/snapshots/"):
				readCount.Add(1)
			case strings.Contains(key, "/manifest"):
				<-inserted
			}
		})))
		waitForMove := f.startMove(standby)
		time.Sleep(500 * time.Millisecond)
		f.insertRows(1)
		time.Sleep(2500 * time.Millisecond) // The owner sends this position, which waits for the move's step.
		f.insertRows(1)
		close(inserted)
		require.NoError(f.t, waitForMove())
		f.requireRowCount(f.admin, 5)
		require.Zero(f.t, readCount.Load())
	})
}

// listViewFiles returns the files of the tenant's snapshot views. The first of each view holds its position.
func (f *fixture) listViewFiles(machine *cluster.Machine) []string {
	return slices.Sorted(slices.Values(machine.ListFiles("tenants/" + f.id.String() + "/pages-view-")))
}

func TestUndoPointThatAFailoverLeftBehindIsRecoveredFromTheFormerOwner(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, chunkKey string) {
		restored := f.leaveUndoPointInView(chunkKey)
		restartNode := f.killNode(f.owner)
		f.waitForFailover(f.owner)
		time.Sleep(time.Minute)
		startSuccessor := f.killNode(standby)
		require.NoError(f.t, standby.Disk.FlipByte(f.listViewFiles(standby)[0], 20)) // It loses its own view.
		startSuccessor()
		f.refuseUploads()
		time.Sleep(time.Minute)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		require.Error(f.t, f.checkTxids(restored.UndoTxid))

		restartNode()
		f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(restored.UndoTxid)))
		f.requireWholeDatabase(4)
	})
}

func TestStandbyKeepsAnUndoPointThroughDamageAndTheLossOfTheOwnersDisk(t *testing.T) {
	for testName, followTime := range map[string]time.Duration{"followed": time.Minute, "behind": 0} {
		t.Run(testName, func(t *testing.T) {
			runWithStandby(t, func(f *fixture, _ *cluster.Machine, chunkKey string) {
				restored := f.leaveUndoPointInView(chunkKey)
				time.Sleep(followTime)
				f.killNode(f.owner)
				f.owner.Disk.Erase()
				f.waitForFailover(f.owner)
				f.refuseUploads()
				f.waitUntil(func() error { return f.checkTxids(restored.UndoTxid) })
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(restored.UndoTxid)))
				f.requireWholeDatabase(4)
			})
		})
	}
}

func TestIdleStandbyRemovesItsViewOnceTheUndoPointIsUploaded(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		f.insertRows(1)
		f.refuseUploads("/snapshots/")
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(5)))
		time.Sleep(time.Minute)
		require.NotEmpty(f.t, f.listViewFiles(standby))
		readCount := f.countRequests(standby, "/snapshots/")
		f.refuseUploads()
		time.Sleep(3 * time.Minute)
		require.Empty(f.t, f.listViewFiles(standby))
		require.Zero(f.t, readCount.Load())
	})
}
