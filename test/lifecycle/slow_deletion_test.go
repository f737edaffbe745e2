package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestBucketThatIsEmptiedInKeyOrderIsRebuilt(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.admin = f.connect(f.owner)
		for _, key := range f.CloneStore().Keys() {
			if key < "tenants/" {
				f.damageObjects(emulator.DamageDelete, key)
			}
		}
		time.Sleep(2 * time.Minute)
		require.NoError(f.t, f.checkTxids(2))
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("tenants/")...)

		time.Sleep(time.Minute)
		require.NoError(f.t, f.checkTxids(2))
	})
}
