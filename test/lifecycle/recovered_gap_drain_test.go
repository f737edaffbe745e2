package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestDiskThatReturnsAfterTheRecoveryOfAGapRetiresNoRecords(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(3)
		key := f.listKeys(manifest.KindPack)[2]
		time.Sleep(30 * time.Second) // The stream index covers the packs.
		putBack, bringBack := f.saveObjects(key), f.takeDown(f.owner)
		f.damageObjects(emulator.DamageDelete, key)
		f.loseDisks(f.Machines[1:])
		f.acceptLoss(f.owner)
		f.requireRowCount(f.admin, 1)
		time.Sleep(time.Minute)
		putBack()
		f.requireRecoveredGap()

		bringBack()
		time.Sleep(2 * time.Minute)
		for _, path := range f.owner.ListFiles("retired") {
			require.NotContains(f.t, path, ".records")
		}
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NoError(f.t, f.checkEveryTxid())
	})
}
