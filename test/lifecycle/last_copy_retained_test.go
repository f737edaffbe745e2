package lifecycle_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// createLostPoint leaves the only copy of txid 4 on f.owner, which is down. It returns the node that serves txid 5.
func (f *fixture) createLostPoint() (successor *cluster.Machine, restartNode func()) {
	f.createTenant(3)
	snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
	restartNode = f.killNode(f.owner)
	successor = f.waitForFailover(f.owner)
	f.useOtherNode(f.owner, successor)
	f.waitForStatus()
	f.insertRows(1)
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.damageObjects(emulator.DamageDelete, snapshotKey)
	return successor, restartNode
}

// damagedPageOffset is the byte of the database file that createUnrecoverablePoint flips.
const damagedPageOffset = 2*4096 - 1

// createUnrecoverablePoint leaves the only copy of txid 4 in the retired files of f.owner.
// It lies within a lost segment, and the files cannot give a snapshot, because their last page is damaged.
func (f *fixture) createUnrecoverablePoint() {
	f.createTenant(3)
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.killNode(f.owner)()
	time.Sleep(2 * config.Default().IdleTimeout) // The files are at txid 4, and the log of the first epoch is removed.
	restartNode := f.killNode(f.owner)
	f.useOtherNode(f.owner, f.waitForFailover(f.owner))
	f.waitForStatus()
	for range 7 { // Eight segments are merged.
		f.insertRows(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	}
	require.Len(f.t, f.listKeys(manifest.KindSegment), 1)
	f.insertRows(1) // The end of that segment is lost too, and the files do not lead to it.
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	time.Sleep(5 * time.Second) // The successor's log is released.
	f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(f.id.KeyPrefix()+"segments/")...)
	f.deleteCompactedPacks()
	require.NoError(f.t, f.owner.Disk.FlipByte(f.listDatabaseFiles(f.owner, "tenants")[0], damagedPageOffset))
	f.hasDamagedPage = true
	restartNode()
}

// deleteCompactedPacks deletes the packs with compacted transactions of the tenant, as their collection does after gc_grace.
func (f *fixture) deleteCompactedPacks() {
	store, compactedTxid := f.CloneStore(), f.readManifest().Compacted.Txid
	for _, key := range f.listKeysWithPrefix("streams/") {
		object, err := store.Get(f.ctx, key)
		require.NoError(f.t, err)
		if directory, _ := pack.Decode(object.Data); directory != nil && slices.ContainsFunc(directory.Events, func(event pack.Event) bool {
			return event.Tenant == f.id && event.Kind == pack.EventPiece && event.Head.Txid <= compactedTxid
		}) && directory.SealedIndex == nil {
			f.damageObjects(emulator.DamageDelete, key)
		}
	}
}

// requireRecoveredTxids waits until txids, which only the files of f.owner had, restore, and those files are collected.
func (f *fixture) requireRecoveredTxids(txids ...chain.Txid) {
	f.t.Helper()
	f.waitUntil(func() error { return f.checkTxids(txids...) })
	time.Sleep(waitTimeout)
	require.Empty(f.t, f.listDatabaseFiles(f.owner, "retired"))
	require.NoError(f.t, f.checkTxids(txids...))
	for _, txid := range txids {
		lost, isLost := f.readManifest().FindLostRange(txid)
		require.False(f.t, isLost, "%+v", lost)
	}
}

func (f *fixture) drainOtherNodes(excluded ...*cluster.Machine) {
	for _, machine := range f.Machines {
		if !slices.Contains(excluded, machine) {
			f.requireSuccess(f.admin.DrainNode(f.ctx, machine.ID))
		}
	}
}

// drainTenants allows another log to need machine as its replica. It has no tenant and accepts none all the same.
func (f *fixture) drainTenants(machine *cluster.Machine) {
	if _, err := f.admin.DrainNode(f.ctx, machine.ID); err != nil {
		require.ErrorContains(f.t, err, "no other node has replaced it")
	}
}

// requireFileAtTxid checks that the database file at path is at txid.
func (f *fixture) requireFileAtTxid(machine *cluster.Machine, path string, txid chain.Txid) {
	f.t.Helper()
	disk := machine.Disk.Clone()
	if f.hasDamagedPage { // Every other byte must be intact.
		require.NoError(f.t, disk.FlipByte(path, damagedPageOffset))
	}
	pages, err := pagestore.Open(filepath.Dir(path), pagestore.Options{FS: disk.NewProcess(nil)})
	require.NoError(f.t, err)
	defer pages.Close()
	require.NoError(f.t, pages.Verify(f.ctx))
	require.Equal(f.t, f.checksums[txid], pages.Position().Checksum)
}

// waitForRetiredFile returns the one retired database file that outlasts the collector's attempts.
func (f *fixture) waitForRetiredFile(machine *cluster.Machine) (path string) {
	f.t.Helper()
	time.Sleep(waitTimeout)
	retired := f.listDatabaseFiles(machine, "retired")
	require.Len(f.t, retired, 1)
	return retired[0]
}

func (f *fixture) requireRetiredTxid(machine *cluster.Machine, txid chain.Txid) {
	f.t.Helper()
	f.requireFileAtTxid(machine, f.waitForRetiredFile(machine), txid)
}

// requireDrainWaitsForTxid checks that a drain names the only copy of txid, and succeeds once that is removed.
func (f *fixture) requireDrainWaitsForTxid(machine *cluster.Machine, txid chain.Txid) {
	f.t.Helper()
	_, err := f.admin.DrainNode(f.ctx, machine.ID)
	f.requireCode(failure.Conflict, err)
	path := f.waitForRetiredFile(machine)
	require.ErrorContains(f.t, err, filepath.Dir(path))
	require.NotEqual(f.t, machine.ID, f.waitForStatus().Owner)
	f.requireFileAtTxid(machine, path, txid)
	require.NoError(f.t, machine.Disk.NewProcess(nil).RemoveAll(filepath.Dir(path)))
	f.requireSuccess(f.admin.DrainNode(f.ctx, machine.ID))
}

func TestClaimDoesNotOverwriteTheOnlyCopyOfALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		successor, restartNode := f.createLostPoint()
		restartNode()
		f.drainOtherNodes(f.owner, successor)
		f.killNode(successor)
		require.Equal(f.t, f.owner, f.waitForFailover(successor))
		f.requireRowCount(f.admin, 4)
		f.requireRecoveredTxids(4)
	})
}

func TestUndeletionAfterAMoveDoesNotOverwriteTheOnlyCopyOfALostPoint(t *testing.T) {
	runScenario(t, func(f *fixture) {
		successor, restartNode := f.createLostPoint()
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		restartNode()
		f.drainOtherNodes(f.owner, successor)
		f.drainTenants(successor)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(5)))
		f.requireRowCount(f.admin, 4)
		f.requireRecoveredTxids(4)
	})
}

func TestInterruptedRemovalOfAnUnfinishedCreationIsFinished(t *testing.T) {
	runScenario(t, func(f *fixture) {
		var hasFailed atomic.Bool
		f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
			isRemoval := call.Operation == memfs.Remove && strings.HasSuffix(call.Path, "/database.sqlite")
			if isRemoval && f.hook.Load() == nil && hasFailed.CompareAndSwap(false, true) {
				return syscall.EIO
			}
			return nil
		})))
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method == "PUT" && strings.Contains(key, "/snapshots/") {
				f.owner = machine
				machine.Kill()
				f.hook.Store(nil)
			}
		})))
		_, err := f.importEmptyTenant()
		f.requireCode(failure.OutcomeUnknown, err)
		f.waitUntil(func() error {
			if len(f.owner.ListFiles("tenants/")) > 0 {
				return errors.New("the creation has not been discarded")
			}
			return nil
		})
		require.True(f.t, hasFailed.Load())
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
	})
}

func TestOfferThatKeepsFailingIsRepeatedLessOften(t *testing.T) {
	runScenario(t, func(f *fixture) {
		successor, restartNode := f.createLostPoint()
		unblock := f.Network.Block(slices.DeleteFunc(f.ListLinks(f.owner), func(link network.Link) bool {
			return link.To != successor.ID
		})...)
		defer unblock()
		var uploadCount atomic.Int64
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "PUT" && strings.Contains(key, "/segments/") {
				uploadCount.Add(1)
			}
		})))
		restartNode()
		time.Sleep(30 * time.Minute)
		require.Positive(f.t, uploadCount.Load())
		require.Less(f.t, uploadCount.Load(), int64(20))
	})
}

func TestLogOfAnEarlierOwnershipSurvivesAReturnAndARestart(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		f.hideDamagedPack()
		f.refuseUploads("/segments/")
		f.moveTenant(f.Machines[1])
		f.insertRows(2)
		f.moveTenant(f.owner)
		f.insertRows(1)
		f.killNode(f.owner)()

		f.refuseUploads()
		f.waitUntilNothingIsLost()
	})
}

func TestTenantWhoseAttachmentWasLostIsLoadedWithoutARequest(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.refuseUploads("streams/")
		status, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		require.NoError(f.t, err)
		f.id = status.ID
		var releases []func()
		for _, machine := range f.Machines {
			releases = append(releases, machine.KeepDown())
			machine.Kill()
			machine.Disk.Erase()
		}
		f.refuseUploads()
		for _, release := range releases {
			release()
		}
		f.acceptLoss(f.FindMachine(status.Owner))
		f.waitUntil(func() error {
			if len(f.readManifest().Gaps) == 0 {
				return errors.New("the tenant has not been loaded")
			}
			return nil
		})
	})
}

func TestDeletedTenantReturnsToANodeWithRecordsThatTheSealLeftOut(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(5)
		restartNode := f.killNodeWithVoidRecord()
		f.requireRowCount(f.admin, 5)
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.damageOnlySnapshot()
		f.killNode(successor)
		f.waitForFailover(successor)
		restartNode()
		f.waitUntil(func() error { return f.checkTxids(6) })
	})
}

// createLostCheckpoint leaves the only copy of txid 4 in the files of f.owner, whose log reaches the restorable txid 6.
func (f *fixture) createLostCheckpoint() {
	f.createTenant(3)
	time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed.
	snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
	f.insertRows(2)
	restartNode := f.killNode(f.owner)
	f.waitForFailover(f.owner)
	f.waitForStatus()
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.damageObjects(emulator.DamageDelete, snapshotKey)
	require.NoError(f.t, f.checkTxids(6))
	require.Error(f.t, f.checkTxids(4))
	restartNode()
}

func TestFormerOwnerKeepsFilesThatAreOlderThanTheOnlyIntactSnapshot(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLostCheckpoint()
		f.requireRecoveredTxids(4, 5)
	})
}

func TestReturningTenantDoesNotOverwriteFilesThatAreOlderThanTheOnlyIntactSnapshot(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLostCheckpoint()
		f.insertRows(1)
		f.moveTenant(f.owner)
		f.requireRowCount(f.admin, 6)
		f.requireRecoveredTxids(4)
	})
}

// rollBackFilesOfALostPoint leaves the stopped owner of a deleted tenant with the only copy of txid 4.
// Its result starts that node on a disk so full that it evicts those files.
func (f *fixture) rollBackFilesOfALostPoint() (startOnFullDisk func()) {
	f.createTenant(3)
	time.Sleep(2 * config.Default().IdleTimeout) // The files are checkpointed at txid 4.
	image := f.owner.Disk.CaptureImage()
	f.insertRows(2)
	snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
	f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	f.killNode(f.owner)()
	time.Sleep(2 * config.Default().IdleTimeout) // The log of the first epoch is removed.
	paths := f.owner.ListFiles("tenants/" + f.id.String())
	f.damageObjects(emulator.DamageDelete, snapshotKey)
	restartNode := f.killNode(f.owner)
	for _, path := range paths {
		require.NoError(f.t, f.owner.Disk.RestoreFile(image, path))
	}
	return func() {
		restartNode()
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + 1<<20)
	}
}

func TestEvictionRetiresRolledBackFilesThatTheBackupLacks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		startOnFullDisk := f.rollBackFilesOfALostPoint()
		f.refuseUploads("/snapshots/") // The retired files would end the loss, which needs no disk space.
		startOnFullDisk()
		f.requireRetiredTxid(f.owner, 4)
		require.Empty(f.t, f.listDatabaseFiles(f.owner, "tenants"))

		f.refuseUploads()
		f.requireRecoveredTxids(4)
	})
}

func TestEvictionWithAHealthyStoreKeepsTheTxidOfRolledBackFiles(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.rollBackFilesOfALostPoint()()
		f.requireRecoveredTxids(4)
		require.Empty(f.t, f.listDatabaseFiles(f.owner, "tenants"))
	})
}

func TestViewOfAnUncommittedGenerationIsRetiredIfTheBackupLacksIt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		snapshotKey := f.listKeys(manifest.KindSnapshot)[0]
		f.refuseUploads("/manifest")
		waitForSnapshot := startCall(func() (adminapi.TenantStatus, error) { return f.admin.SnapshotTenant(f.ctx, name) })
		time.Sleep(100 * time.Millisecond)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (randomblob(100))"))
		restartNode := f.killNode(f.owner)
		require.Error(f.t, waitForSnapshot())
		f.damageObjects(emulator.DamageDelete, snapshotKey)
		f.refuseUploads()
		time.Sleep(2 * config.Default().FailoverTimeout)
		restartNode()
		f.requireRowCount(f.admin, 4)
		f.requireRecoveredTxids(4)
	})
}

func TestRecordsThatNothingConfirmsAreRetired(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		image, obsolete := f.owner.Disk.CaptureImage(), f.readManifest().Owner.Stream
		f.insertRows(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		segmentKey := f.listKeys(manifest.KindSegment)[0]
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		settings := f.owner.GetSettings()
		settings.GCGrace = 10 * time.Second
		f.owner.SetSettings(settings)
		f.killNode(f.owner)()
		time.Sleep(3 * time.Minute) // The seal of the first epoch is emptied.
		require.Equal(f.t, obsolete, f.readManifest().Owner.Stream)
		restartNode := f.killNode(f.owner)
		f.owner.Disk.RestoreImage(image)
		f.damageObjects(emulator.DamageDelete, segmentKey)
		restartNode()
		f.requireRowCount(f.admin, 5)
		time.Sleep(time.Minute)
		require.Error(f.t, f.checkTxids(4))
		require.Equal(f.t, f.checksums[4], f.readRetiredRecords(f.owner)[4])
	})
}
