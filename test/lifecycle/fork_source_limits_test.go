package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func (f *fixture) requireBlockedTenants(expected map[string]bool) {
	f.t.Helper()
	for tenant, isBlocked := range expected {
		status, err := f.admin.GetStatus(f.ctx, tenant)
		require.NoError(f.t, err)
		require.Equal(f.t, isBlocked, *status.Settings.BlockWrites, tenant)
	}
}

func TestLimitsOfAnAdministratorsForkReachItsOwnForks(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.setLimits(name, adminapi.TenantSettings{MaxForkCount: new(10)})
		f.createFork(name, "customer", "1h")
		token, err := f.admin.CreateToken(f.ctx, "customer", adminapi.TokenRequest{Access: adminapi.AccessOwner})
		require.NoError(t, err)
		f.forkWithToken(f.NewClient(f.owner, token.Token), "customer", "preview")

		f.setLimits("customer", adminapi.TenantSettings{MaxSizeBytes: new(int64(100_000))})
		f.requireSQLCode("quota_exceeded", "preview", growingSQL)
		f.setLimits("customer", adminapi.TenantSettings{BlockWrites: new(true)})
		f.setLimits(name, adminapi.TenantSettings{BlockWrites: new(false)})
		f.requireBlockedTenants(map[string]bool{name: false, "customer": true, "preview": true})
	})
}

func TestForkFollowsTheNearestSourceWithItsOwnLimit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		owner := f.connectAsOwner()
		f.forkWithToken(f.forkWithToken(f.forkWithToken(owner, name, "staging"), "staging", "deleted"), "deleted", "preview")
		f.forkWithToken(owner, name, "sibling")
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "deleted"))

		f.setLimits("staging", adminapi.TenantSettings{BlockWrites: new(true)})
		f.requireBlockedTenants(map[string]bool{"preview": true, "sibling": false})
		f.setLimits(name, adminapi.TenantSettings{MaxSizeBytes: new(int64(100_000))})
		f.requireBlockedTenants(map[string]bool{"preview": true})
		f.setLimits("staging", adminapi.TenantSettings{BlockWrites: new(false)})
		f.requireSQLCode("quota_exceeded", "preview", growingSQL)
	})
}
