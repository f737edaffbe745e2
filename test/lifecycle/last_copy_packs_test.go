package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestPacksOutlastASegmentThatIsDamagedDuringTheirGracePeriod(t *testing.T) {
	for label, interrupt := range map[string]func(*fixture){
		"same process": func(*fixture) {},
		"restart":      func(f *fixture) { f.killNode(f.owner)() },
		"failover": func(f *fixture) {
			f.killNode(f.owner)
			f.owner.Disk.Erase()
			f.waitForFailover(f.owner)
		},
	} {
		t.Run(label, func(t *testing.T) {
			settings := newSettingsWithoutVerification()
			settings.GCGrace, settings.CompactionInterval = 3*time.Minute, 5*time.Second
			runWithSettings(t, settings, func(f *fixture) {
				f.useOtherNode(f.owner)
				f.createTenant(3)
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name)) // No later owner needs the segment.
				f.waitUntil(func() error {
					if current := f.readManifest(); current.Compacted.Txid < 4 {
						return fmt.Errorf("the segments end at txid %d", current.Compacted.Txid)
					}
					return nil
				})
				interrupt(f)
				time.Sleep(time.Minute)
				key := f.findSegmentKey(3)
				f.damageObjects(emulator.DamageFlip, key)
				time.Sleep(3 * settings.GCGrace)
				require.NotEqual(f.t, key, f.findSegmentKey(3))
				require.NoError(f.t, f.checkEveryTxid())
			})
		})
	}
}
