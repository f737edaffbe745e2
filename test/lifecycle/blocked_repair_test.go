package lifecycle_test

import (
	"context"
	"io"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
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
