package lifecycle_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// requireLostTxids checks that exactly expected are listed as lost, and that every other txid restores.
func (f *fixture) requireLostTxids(expected ...chain.Txid) {
	f.t.Helper()
	var listed []chain.Txid
	for txid := range f.checksums {
		_, isLost := f.readManifest().FindLostRange(txid)
		if require.Equal(f.t, isLost, f.checkTxids(txid) != nil, "txid %d", txid); isLost {
			listed = append(listed, txid)
		}
	}
	require.ElementsMatch(f.t, expected, listed)
}

func TestLostPointWithinASegmentIsRecoveredWithTheLaterTxids(t *testing.T) {
	for location, snapshotCount := range map[string]int{"manifest": 1, "archive": 17} {
		t.Run(location, func(t *testing.T) {
			settings := config.Default()
			settings.GCGrace = 10 * time.Second
			runWithSettings(t, settings, func(f *fixture) {
				f.createTenant(3)
				time.Sleep(2 * settings.IdleTimeout) // The files are checkpointed at txid 4.
				snapshotKey, restartNode := f.listKeys(manifest.KindSnapshot)[0], f.killNode(f.owner)
				f.useOtherNode(f.owner, f.waitForFailover(f.owner))
				f.waitForStatus()
				for range 3 {
					f.insertRows(2)
					f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				}
				segmentKeys := f.listKeys(manifest.KindSegment)
				require.Len(f.t, segmentKeys, 3, "they end at txids 6, 8 and 10")
				for range snapshotCount {
					f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				}
				time.Sleep(time.Minute)
				require.Equal(f.t, location == "archive", len(f.readManifest().Archives) > 0)
				f.damageObjects(emulator.DamageDelete, snapshotKey, segmentKeys[2])
				f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				f.requireLostTxids(1, 2, 3, 4, 5, 6, 7, 8, 9)

				restartNode()
				f.requireRecoveredTxids(4, 5, 6, 7, 8)
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(f.t, err)
				require.True(f.t, report.OK && report.Protected, "%+v", report)
				f.requireLostTxids(1, 2, 3, 9)
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(7)))
				f.requireRowCount(f.admin, 6)
			})
		})
	}
}

// failOverAtCheckpoint leaves files at txid 4, and no log, on f.owner, which is down. The next owner has txid 7.
func (f *fixture) failOverAtCheckpoint() (restartNode func()) {
	f.createTenant(3)
	time.Sleep(2 * config.Default().IdleTimeout)
	image := f.owner.Disk.CaptureImage()
	f.insertRows(2)
	restartNode = f.killNode(f.owner)
	f.useOtherNode(f.owner, f.waitForFailover(f.owner))
	f.waitForStatus()
	f.insertRows(1)
	f.owner.Disk.RestoreImage(image)
	require.NoError(f.t, f.owner.Disk.NewProcess(nil).RemoveAll(cluster.DataDirectory+"/log"))
	return restartNode
}

func TestLostPointWithinADamagedSegmentIsRecoveredAndExpires(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
		t.Run(action, func(t *testing.T) {
			settings := config.Default()
			settings.GCGrace, settings.VerifyInterval = 10*time.Second, 15*time.Second
			const sweepDelay = 3 * time.Minute // It exceeds the period of the orphan sweep.
			runWithSettings(t, settings, func(f *fixture) {
				restartNode := f.failOverAtCheckpoint()
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				segmentKeys := f.listKeys(manifest.KindSegment)
				require.Len(f.t, segmentKeys, 1)
				time.Sleep(time.Minute)
				f.damageObjects(action, segmentKeys[0])
				f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				f.requireLostTxids(1, 2, 3, 4, 5, 6)

				restartNode()
				f.requireRecoveredTxids(4)
				time.Sleep(sweepDelay)
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(f.t, err)
				require.True(f.t, report.OK && report.Protected, "%+v", report)
				f.requireLostTxids(1, 2, 3, 5, 6)
				recovered := f.readManifest().Recovered[0]
				restored, err := f.restorePoint(chain.AtTime(recovered.Base.Time))
				require.NoError(f.t, err)
				require.Equal(f.t, recovered.Base, restored.Position)
				_, err = f.restorePoint(chain.AtTime(recovered.Base.Time + 1))
				require.Equal(f.t, action == emulator.DamageDelete, err != nil, "only the layer's table has the time of txid 5: %v", err)
				fork, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.AtTxid(4))
				require.NoError(f.t, err)
				require.NoError(f.t, f.checkForkBases(fork))
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(4)))
				f.requireRowCount(f.admin, 3)

				f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
				time.Sleep(sweepDelay)
				require.Empty(f.t, f.readManifest().Recovered)
				require.Empty(f.t, f.listKeysWithPrefix(recovered.Snapshot.Chunks[0].Key))
			})
		})
	}
}

func TestLostPointWithinASkippedRangeIsRecoveredAndListedAgainAfterDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.refuseUploads("/segments/")
		restartNode := f.failOverAtCheckpoint()
		time.Sleep(time.Minute) // The next owner is hydrated.
		keys := f.listKeys(manifest.KindPack)
		f.refuseUploads(append(keys, "/segments/")...) // The log replicas would write the packs again.
		f.damageObjects(emulator.DamageDelete, keys...)
		restart := f.killNode(f.FindMachine(f.readManifest().Owner.Stream.Node)) // Its compaction has read the packs.
		f.refuseUploads(keys...)
		restart()
		f.waitForStatus()
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		require.NotEmpty(f.t, f.readManifest().ListSkippedRanges())
		require.Error(f.t, f.checkTxids(4))

		restartNode()
		f.requireRecoveredTxids(4)
		f.requireLostTxids(1, 2, 3, 5, 6)
		f.damageObjects(emulator.DamageFlip, f.readManifest().Recovered[0].Snapshot.Chunks[0].Key)
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
		f.requireLostTxids(1, 2, 3, 4, 5, 6)
	})
}

func TestLostEmptySnapshotOfACreatedTenantIsRegenerated(t *testing.T) {
	for _, files := range []string{"present", "absent"} {
		t.Run(files, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.fillTenant(f.createTenantWithSnapshotObject(), 3)
				f.damageOnlySnapshot()
				require.Error(f.t, f.checkTxids(1))
				if files == "absent" {
					restartNode := f.killNode(f.owner)
					require.NoError(f.t, f.owner.Disk.NewProcess(nil).Remove(f.listDatabaseFiles(f.owner, "tenants")[0]))
					restartNode()
				} else {
					f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				}
				f.requireRowCount(f.admin, 3)
				f.waitUntilNothingIsLost()
				f.insertRows(1)
				f.requireLostTxids()
			})
		})
	}
}

func TestIdleDatabaseIsClosedWithACommitThatArrivedDuringItsCheckpoint(t *testing.T) {
	settings := config.Default()
	settings.IdleTimeout = 100 * time.Millisecond
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		time.Sleep(time.Second)
		f.refuseUploads("/segments/") // No release of the log causes a checkpoint.
		var hasStarted atomic.Bool
		f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
			isSync := call.Operation == memfs.Sync && strings.HasSuffix(call.Path, "/database.sqlite")
			if isSync && hasStarted.CompareAndSwap(false, true) {
				time.Sleep(5 * time.Second)
			}
			return nil
		})))
		f.insertRows(1)
		time.Sleep(time.Second)
		assert.True(f.t, hasStarted.Load())
		f.insertRows(1)
		time.Sleep(10 * time.Second)
		f.requireFileAtTxid(f.owner, f.listDatabaseFiles(f.owner, "tenants")[0], 4)
	})
}
