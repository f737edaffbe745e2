package lifecycle_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	// secondChunk is in the key of the snapshot chunk that only the table bulk uses.
	secondChunk = "/000001-"
	bulkQuery   = "SELECT 1 FROM bulk WHERE content = zeroblob(9e5)"
)

// createLargeTenant leaves 3 rows at txid 5, which only one snapshot restores. That is large
// enough to be read by page. It returns the key of the second chunk.
func (f *fixture) createLargeTenant() (chunkKey string) {
	f.createTenant(3)
	f.commit("CREATE TABLE bulk AS SELECT zeroblob(9e5) AS content FROM generate_series(1, 75)")
	firstKey := f.listKeys(manifest.KindSnapshot)[0]
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	f.damageObjects(emulator.DamageDelete, firstKey)
	f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
	keys := f.listKeys(manifest.KindSnapshot)
	return keys[slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, secondChunk) })]
}

// refuseDownloads fails every GET of a key that contains part, until the faults are next set.
func (f *fixture) refuseDownloads(part string) {
	rule := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: part}
	require.NoError(f.t, f.Store.SetFaults(1, rule))
}

func (f *fixture) endStoreFaults() { require.NoError(f.t, f.Store.SetFaults(1)) }

// failOverAndInsert kills owner, and adds a row on a successor that is not hydrated.
func (f *fixture) failOverAndInsert(owner *cluster.Machine) (successor *cluster.Machine, restartNode func()) {
	f.t.Helper()
	restartNode = f.killNode(owner)
	successor = f.waitForFailover(owner)
	f.useOtherNode(f.owner, owner, successor)
	f.waitForStatus()
	f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
	require.False(f.t, f.waitForStatus().Hydrated)
	return successor, restartNode
}

// requireWholeDatabase waits until the tenant is hydrated and protected, and compares its backup with it.
func (f *fixture) requireWholeDatabase(rowCount int) {
	f.t.Helper()
	f.waitUntil(func() error {
		if status := f.waitForStatus(); !status.Hydrated || !status.Protected {
			return fmt.Errorf("hydrated is %t and protected is %t", status.Hydrated, status.Protected)
		}
		return nil
	})
	f.requireRowCount(f.admin, rowCount)
	result, err := f.admin.ExecuteSQL(f.ctx, name, bulkQuery)
	require.NoError(f.t, err)
	require.Len(f.t, result.Rows, 75)
	f.commit("SELECT 1")
	f.waitUntil(func() error { return f.checkTxids(f.waitForStatus().CommitTxid) })
}

func TestClaimServesBeforeItsHydrationWhichOutlastsAnOutageAndARestart(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		f.refuseDownloads(secondChunk)
		successor, _ := f.failOverAndInsert(f.owner)
		_, err := f.admin.ExecuteSQL(f.ctx, name, bulkQuery)
		f.requireCode(failure.Unavailable, err)

		f.killNode(successor)()
		f.requireRowCount(f.admin, 4)
		status := f.waitForStatus()
		require.Equal(f.t, []any{successor.ID, false, true}, []any{status.Owner, status.Hydrated, status.Protected})
		require.Empty(f.t, successor.ListFiles("retired/"))
		f.endStoreFaults()
		f.requireWholeDatabase(4)
	})
}

func TestFormerOwnerOfAnIdleTenantKeepsItsFilesUntilTheNewOneIsHydrated(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		time.Sleep(10 * time.Second)
		target := f.Machines[1]
		require.NoError(f.t, f.Store.SetFaults(1,
			emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: secondChunk, Client: target.ID}))
		f.moveTenant(target)
		f.requireRowCount(f.admin, 3)
		f.requireRetiredTxid(f.owner, 5)
		f.endStoreFaults()
		f.requireWholeDatabase(3)
		f.waitUntilFilesAreRemoved(f.owner)
	})
}

func TestTenantInUseIsHydratedBeforeItMoves(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		f.insertRows(1)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultSlowStream, Method: "GET", KeyContains: secondChunk, DelayMilliseconds: 2000,
		}))
		status, err := f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID)
		require.NoError(f.t, err)
		require.True(f.t, status.Hydrated)
	})
}

func TestDrainOfAnIdleTenantRepairsUndetectedDamageFromTheDrainedNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.damageObjects(emulator.DamageDelete, f.createLargeTenant())
		time.Sleep(10 * time.Second)
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		f.requireEmptyNode(f.owner)
		require.NoError(f.t, f.checkTxids(5))
	})
}

func TestFailoverOntoADamagedBackupIsHydratedFromTheFormerOwner(t *testing.T) {
	runScenario(t, func(f *fixture) {
		chunkKey := f.createLargeTenant()
		f.insertRows(1) // Only the former owner's log has this commit, not its files.
		f.refuseDownloads(secondChunk)
		successor, restartNode := f.failOverAndInsert(f.owner)
		f.damageObjects(emulator.DamageDelete, chunkKey)
		f.endStoreFaults()
		time.Sleep(5 * time.Minute)
		require.False(f.t, f.waitForStatus().Protected)
		f.requireRowCount(f.admin, 5)
		for _, statement := range []string{bulkQuery, "INSERT INTO items VALUES (2)"} {
			_, err := f.admin.ExecuteSQL(f.ctx, name, statement)
			require.ErrorContains(f.t, err, chunkKey)
		}
		require.Less(f.t, len(f.readManifest().Generations), 5)

		restartNode()
		f.requireWholeDatabase(5)
		require.Equal(f.t, successor.ID, f.waitForStatus().Owner)
		f.requireRecoveredTxids(5, 6, 7)
	})
}

func TestSecondFailureDuringHydrationLosesNothing(t *testing.T) {
	for _, backup := range []string{"intact", "damaged"} {
		t.Run(backup, func(t *testing.T) {
			runWithOptions(t, cluster.Options{Settings: config.Default(), NodeCount: 5}, func(f *fixture) {
				chunkKey := f.createLargeTenant()
				f.refuseDownloads(secondChunk)
				second, restartNode := f.failOverAndInsert(f.owner)
				time.Sleep(time.Minute) // The second owner replaces its lost log replica.
				f.failOverAndInsert(second)
				second.Disk.Erase()
				if backup == "damaged" {
					f.damageObjects(emulator.DamageDelete, chunkKey)
					restartNode()
				}
				f.endStoreFaults()
				f.requireWholeDatabase(5)
			})
		})
	}
}

func TestRebuildIsHydratedFromItsRetiredFilesIfTheBackupIsDamaged(t *testing.T) {
	runScenario(t, func(f *fixture) {
		earlierKey := f.createLargeTenant()
		image := f.owner.Disk.CaptureImage()
		f.insertRows(2)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
		keys, paths := f.listKeys(manifest.KindSnapshot), f.owner.ListFiles("tenants/"+f.id.String()+"/database")
		restartNode := f.killNode(f.owner)
		f.damageObjects(emulator.DamageDelete, earlierKey, keys[1])
		for _, path := range paths {
			require.NoError(f.t, f.owner.Disk.RestoreFile(image, path))
		}
		restartNode()
		f.requireRowCount(f.admin, 5)
		f.requireWholeDatabase(5)
		f.requireRecoveredTxids(5, 6, 7)
	})
}

func TestRetentionKeepsTheBaseOfSparseFiles(t *testing.T) {
	settings := config.Default()
	settings.Retention, settings.GCGrace = time.Minute, 10*time.Second
	runWithSettings(t, settings, func(f *fixture) {
		chunkKey := f.createLargeTenant()
		f.refuseDownloads(secondChunk)
		successor, _ := f.failOverAndInsert(f.owner)
		time.Sleep(10 * settings.Retention)
		require.Contains(f.t, f.CloneStore().Keys(), chunkKey)
		require.Empty(f.t, successor.ListFiles("retired/"))
		f.endStoreFaults()
		f.requireWholeDatabase(4)
		time.Sleep(3 * settings.Retention)
		require.NotContains(f.t, f.CloneStore().Keys(), chunkKey)
	})
}

func TestVerifyOfASparseCopyReturnsAfterItsRepair(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createLargeTenant()
		for range 2 {
			f.commit("UPDATE bulk SET content = randomblob(9e5) WHERE rowid IN (12, 13, 14)")
			time.Sleep(10 * time.Minute)
		}
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name)) // The inputs of the merge can repair its output.
		f.damageObjects(emulator.DamageFlip, f.listKeys(manifest.KindSegment)[0])
		f.refuseUploads("/segments/")
		f.killNode(f.owner)
		f.useOtherNode(f.owner, f.waitForFailover(f.owner))
		time.Sleep(5 * time.Minute)
		require.False(f.t, f.waitForStatus().Hydrated)
		f.endStoreFaults()

		report, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.True(f.t, report.Protected)
		report, err = f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.Empty(f.t, report.Damaged)
		require.NoError(f.t, f.checkTxids(5, 6, 7))
	})
}

func TestDeletedTenantIsNotHydratedAfterAFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.killNode(f.owner)
		f.waitForFailover(f.owner)
		require.False(f.t, f.waitForStatus().Hydrated)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		require.True(f.t, f.waitForStatus().Hydrated)
	})
}
