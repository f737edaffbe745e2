package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func TestRetentionOfATenantWhoseNameWasReusedIsSetByID(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		address, settings := "id:"+f.id.String(), adminapi.TenantSettings{Retention: "168h0m0s", DoubleQuotedStrings: new(true)}
		for _, machine := range f.Machines {
			status, err := f.connect(machine).UpdateSettings(f.ctx, address, settings)
			require.NoError(f.t, err)
			require.Equal(f.t, []any{f.id, settings}, []any{status.ID, status.Settings})
		}
		former := f.owner
		f.takeDown(former)
		f.useOtherNode(former)
		f.waitUntil(func() error {
			status, err := f.admin.GetStatusIncludingDeleted(f.ctx, address)
			if err == nil {
				require.Equal(f.t, settings, status.Settings)
			}
			return err
		})
		require.Equal(f.t, "720h0m0s", f.waitForStatus().Settings.Retention)

		_, err := f.admin.UpdateSettings(f.ctx, "id:"+chain.NewTenantID().String(), settings)
		f.requireCode(failure.TenantNotFound, err)
		_, err = f.admin.RestoreTenant(f.ctx, address, chain.Point{})
		f.requireCode(failure.InvalidRequest, err)
		token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(f.t, err)
		_, err = f.NewClient(f.Machines[3], token.Token).GetStatus(f.ctx, address)
		f.requireCode(failure.Forbidden, err)
	})
}
