package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestNameAndSnapshotThatBecomeUnreadableTogetherAreRepaired(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		keys := append(register.CopyKeys(catalog.NameKey(name)), catalog.HolderKey(name))
		f.damageObjects(emulator.DamageArchive, append(keys, f.listKeys(manifest.KindSnapshot)...)...)
		result, err := f.connect(f.owner).VerifyTenant(f.ctx, name)
		require.NoError(f.t, err)
		require.False(f.t, result.OK)
		require.NoError(f.t, f.checkTxids(2))
		require.Equal(f.t, f.id, f.requireOneTenant())
	})
}

func TestRunningNodesRebuildAnEmptiedBucket(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		for object, err := range f.CloneStore().List(f.ctx, "", "") {
			require.NoError(f.t, err)
			f.damageObjects(emulator.DamageDelete, object.Key)
		}
		f.admin = f.connect(f.owner)
		f.insertRows(1)
		require.NoError(f.t, f.checkTxids(3), "sync has confirmed the txid")

		time.Sleep(3 * time.Minute)
		nodes, err := f.admin.GetFleet(f.ctx)
		require.NoError(f.t, err)
		require.Len(f.t, nodes.Nodes, len(f.Machines))
		for _, machine := range f.Machines {
			f.requireSuccess(register.Read(f.ctx, f.CloneStore(), "nodes/"+machine.ID+"/index"))
		}
		require.Equal(f.t, f.id, f.requireOneTenant())
		f.takeDown(f.owner)
		f.waitForFailover(f.owner)
		f.requireRowCount(f.admin, 2)
	})
}
