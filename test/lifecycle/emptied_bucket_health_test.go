package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestIdleNodeIsHealthyOnlyOnceItHasRebuiltAnEmptiedBucket(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(20 * time.Second) // The stream index has no change left to write.
		f.damageObjects(emulator.DamageDelete, f.CloneStore().Keys()...)

		owner := f.connect(f.owner)
		f.waitUntil(func() error {
			health, err := owner.GetHealth(f.ctx)
			if err == nil && len(health.Problems) > 0 {
				return fmt.Errorf("the node has the problems %q", health.Problems)
			}
			return err
		})
		require.NoError(f.t, f.checkTxids(2))
	})
}
