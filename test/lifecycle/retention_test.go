package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestRetentionOfARequestFollowsTheTenantToItsNextOwner(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		require.Equal(f.t, "720h0m0s", f.waitForStatus().Settings.Retention)
		for _, invalid := range []string{"", "30", "12m", "0s", "-1h"} {
			_, err := f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: invalid})
			f.requireCode(failure.InvalidRequest, err)
		}

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "1000h"}))
		fork, err := f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{})
		require.NoError(f.t, err)
		require.Equal(f.t, "1000h0m0s", fork.Settings.Retention)

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "1min"}))
		former := f.owner
		f.takeDown(former)
		f.useOtherNode(former)
		f.waitForFailover(former)
		time.Sleep(2 * time.Minute)
		_, err = f.restorePoint(chain.AtTxid(1))
		f.requireCode(failure.PointExpired, err)
	})
}
