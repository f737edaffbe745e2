package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestVerifyThatAMoveInterruptsStillReportsTheDamage(t *testing.T) {
	f := startFixture(t, 3, nil)
	ctx := t.Context()
	f.createTenant("shop")
	f.syncTenant("shop")
	_, others := f.findOwner("shop")
	key := f.openStore().BucketKey(register.CopyKeys(catalog.ManifestKey(f.waitForStatus("shop").ID))[1])
	require.NoError(t, f.Emulator.Damage(ctx, emulator.Damage{Key: key, Action: emulator.DamageDelete}))
	f.refuseUploads("/snapshots/")

	var report adminapi.VerifyResult
	var verification errgroup.Group
	verification.Go(func() (err error) {
		report, err = f.admin.VerifyTenant(ctx, "shop")
		return err
	})
	f.waitForPendingSnapshot("shop")
	_, err := f.admin.MoveTenant(ctx, "shop", others[1].ID)
	require.NoError(t, err)
	require.NoError(t, f.Emulator.ClearFaults(ctx))

	require.NoError(t, verification.Wait())
	generations, err := f.admin.ListGenerations(ctx, "shop")
	require.NoError(t, err)
	require.Len(t, generations, 3)
	require.Equal(t, []string{"repair", "repair"}, []string{generations[1].Reason, generations[2].Reason})
	require.True(t, generations[1].Superseded)
	require.False(t, report.OK)
	require.Len(t, report.Damaged, 1)
	require.Equal(t, key, report.Damaged[0].Key)

	report, err = f.admin.VerifyTenant(ctx, "shop")
	require.NoError(t, err)
	require.True(t, report.OK)
}
