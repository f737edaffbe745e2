package lifecycle_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestRepairDoesNotWaitBehindARefusedSnapshot(t *testing.T) {
	runWithSettings(t, newSettingsWithoutVerification(), func(f *fixture) {
		f.createCompactedTenant()
		segments := f.readManifest().CurrentGeneration().Segments
		f.refuseUploads("/snapshots/")
		snapshotCtx, cancelSnapshot := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancelSnapshot()
		_, _ = f.admin.SnapshotTenant(snapshotCtx, name)
		f.refuseUploads("/snapshots/" + f.readManifest().CurrentGeneration().ID)
		time.Sleep(time.Minute) // The job has then taken over the upload.

		f.damageObjects(emulator.DamageDelete, segments[len(segments)-1].Objects[0].Key)
		_, err := f.admin.DownloadPoint(f.ctx, name, chain.Point{}, io.Discard)
		f.requireCode(failure.ObjectMissing, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		syncCtx, cancelSync := context.WithTimeout(f.ctx, 5*time.Minute)
		defer cancelSync()
		f.requireSuccess(f.admin.SyncTenant(syncCtx, name))

		f.refuseUploads()
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.requireRowCount(f.admin, 2)
	})
}

// createRepairWithoutSource leaves a pending repair at txid 4 with an owner that has no view and no usable database.
func (f *fixture) createRepairWithoutSource(damageFiles func()) {
	f.createTenant(3)
	time.Sleep(5 * time.Minute) // The idle database is checkpointed.
	f.damageOnlySnapshot()
	f.refuseUploads("/snapshots/")
	waitForVerify := startCall(func() (adminapi.VerifyResult, error) { return f.admin.VerifyTenant(f.ctx, name) })
	time.Sleep(2 * time.Second) // The scrub, and the manifest writes of the pending damage and of the repair.
	require.Equal(f.t, manifest.Repairing, f.readManifest().Protection())
	restartNode := f.killNode(f.owner)
	require.Error(f.t, waitForVerify())
	f.refuseUploads()
	damageFiles()
	restartNode()
}

func TestVerifyListsTheBaseOfARepairWithoutSourceAsLost(t *testing.T) {
	for state, damageFiles := range map[string]func(*fixture){
		"erased": func(f *fixture) { f.owner.Disk.Erase() },
		"flipped": func(f *fixture) {
			path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
			require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))
		},
	} {
		t.Run(state, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createRepairWithoutSource(func() { damageFiles(f) })
				f.waitForStatus()
				report, err := f.admin.VerifyTenant(f.ctx, name)
				require.NoError(t, err)
				require.False(t, report.OK)
				require.False(t, report.Protected)
				require.Len(t, report.Lost, 1)
				require.Equal(t, chain.Txid(4), report.Lost[0].ToTxid)
				require.Error(t, f.checkTxids(4))
			})
		})
	}
}

func TestFailedReplayOnDamagedFilesReportsTheDamageOfTheBackup(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(5 * time.Minute) // The idle database is checkpointed.
		restartNode := f.killNode(f.owner)
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.waitForStatus()
		f.insertRows(1)
		f.damageOnlySnapshot()
		path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
		require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))
		f.killNode(successor)
		f.acceptLoss(successor)
		f.waitUntilLossIsListed()
		restartNode()
		f.moveTenant(f.owner)

		_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1 FROM items")
		f.requireCode(failure.ObjectCorrupt, err)
		report, err := f.admin.VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.False(f.t, report.Protected)
		require.Error(f.t, f.checkTxids(5))
	})
}

func TestVerificationHealsAPageOfTheFileThatMemoryHides(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
		require.NoError(f.t, f.owner.Disk.FlipByte(path, 3)) // Page 1 has changed since the checkpoint.
		f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))

		restartNode := f.killNode(f.owner)
		f.damageOnlySnapshot()
		restartNode()
		f.requireRowCount(f.admin, 3)
	})
}

func TestVerifyFailsDuringAStoreOutage(t *testing.T) {
	for _, fault := range []emulator.Fault{emulator.FaultUnavailable, emulator.FaultTimeout} {
		t.Run(string(fault), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(3)
				f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
				require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: fault}))
				defer f.endStoreFaults()
				ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second) // simulated time
				defer cancel()
				_, err := f.connect(f.owner).VerifyTenant(ctx, name)
				require.NoError(f.t, ctx.Err())
				f.requireCode(failure.Unavailable, err)
			})
		})
	}
}
