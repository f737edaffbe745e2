package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/config"
)

func TestExpiredTenantIsEvictedBeforeItsGarbageIsDeleted(t *testing.T) {
	settings := config.Default()
	settings.Retention = 2 * time.Minute
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(2 * settings.Retention)
		require.True(f.t, f.readManifest().IsTombstone())
		require.True(f.t, f.hasDatabaseFile(f.owner))

		f.owner.Disk.SetCapacity(f.owner.Disk.UsedBytes() + settings.MinFreeDiskBytes)
		f.waitUntilFilesAreRemoved(f.owner)
		require.NotEmpty(f.t, f.readManifest().Garbage)
	})
}
