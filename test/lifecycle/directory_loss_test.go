package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestRemovedDirectoryNodeBlocksNoNameAfterALossInTheStore(t *testing.T) {
	settings := config.Default()
	settings.LogReplicas = 0
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 2}, func(f *fixture) {
		f.owner.KeepDown()
		f.owner.Kill()
		f.deleteRegister(getRecordKey(f.Machines[1]))
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.Unavailable, err)

		f.requireSuccess(f.admin.RemoveNode(f.ctx, f.owner.ID))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
	})
}

func TestUndeletedTenantOfASilentOwnerKeepsItsNameIfOnlyNamesAreDeleted(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		for _, machine := range f.Machines[1:] {
			f.takeDown(machine)() // A cached route would keep the name taken too.
		}
		time.Sleep(time.Minute)
		f.requireSuccess(f.connect(f.owner).RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		defer f.takeDown(f.owner)()
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
		_, err := f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		f.requireCode(failure.TenantExists, err)
	})
}
