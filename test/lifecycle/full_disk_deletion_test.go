package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestDeletionFreesADiskThatIsTooFullForACheckpoint(t *testing.T) {
	settings := config.Default()
	settings.MinFreeDiskBytes, settings.Rebalance = reserveBytes, false
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(0)
		f.createNeighbor(neighbor, f.owner)
		f.commit("INSERT INTO items VALUES (zeroblob(60e6))")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(2 * time.Minute) // The log is released.
		f.commit("INSERT INTO items VALUES (zeroblob(500e3))")
		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes())

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.waitUntilFilesAreRemoved(f.owner)
		time.Sleep(time.Minute)
		f.waitUntilFilesAreRemoved(f.owner) // The release of the log has not rebuilt them.
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, neighbor, "INSERT INTO items VALUES (1)"))

		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + 4*usableBytes)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		result, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT sum(length(payload)) FROM items")
		require.NoError(f.t, err)
		require.EqualValues(f.t, 60_500_000, result.Rows[0][0])
	})
}
