package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// a604
func TestSegmentIsRewrittenFromTheStreamThatItsTenantHasLeft(t *testing.T) {
	settings := newSettingsWithoutVerification()
	settings.GCGrace, settings.CompactionInterval = 5*time.Minute, 5*time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name)) // No later owner needs the segment.
		f.waitUntil(func() error {
			if current := f.readManifest(); current.Compacted.Txid < 4 {
				return fmt.Errorf("the segments end at txid %d", current.Compacted.Txid)
			}
			return nil
		})
		for _, machine := range f.Machines {
			if machine != f.owner {
				f.moveTenant(machine)
				break
			}
		}
		// The commits of a neighbour make the former owner store an index without the tenant.
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "neighbour", adminapi.CreateRequest{}))
		f.requireSuccess(f.admin.MoveTenant(f.ctx, "neighbour", f.owner.ID))
		time.Sleep(150 * time.Second)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "neighbour", "CREATE TABLE items(payload)"))
		time.Sleep(time.Minute)

		key := f.findSegmentKey(3)
		f.damageObjects(emulator.DamageDelete, key)
		time.Sleep(3 * settings.GCGrace)
		require.NotEqual(f.t, key, f.findSegmentKey(3))
		require.NoError(f.t, f.checkEveryTxid())
	})
}
