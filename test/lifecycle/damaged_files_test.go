package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func TestFailedReplayOnDamagedFilesReportsTheDamageOfTheBackup(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		time.Sleep(5 * time.Minute) // The idle database is checkpointed.
		bringBack := f.takeDown(f.owner)
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.waitForStatus()
		f.insertRows(1)
		f.damageOnlySnapshot()
		path := f.owner.ListFiles("tenants/" + f.id.String() + "/database.sqlite")[0]
		require.NoError(f.t, f.owner.Disk.FlipByte(path, 4096+100))
		f.takeDown(successor)
		f.acceptLoss(successor)
		f.waitUntilLossIsListed()
		bringBack()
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

		bringBack := f.takeDown(f.owner)
		f.damageOnlySnapshot()
		bringBack()
		f.requireRowCount(f.admin, 3)
	})
}
