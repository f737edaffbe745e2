package compatibility_test

import (
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

const (
	limitedName     = "limited"
	limitedForkName = "limited-fork"
	maxSizeBytes    = 1 << 20
)

func (e *expectedTenant) isReadOnly() bool {
	return e.Following || e.Settings != nil && *e.Settings.BlockWrites
}

// writeLimitedTenants leaves a tenant with every limit but block_writes, and the fork that fills its quota with that one.
func (g *generator) writeLimitedTenants() {
	ctx := g.t.Context()
	g.createTenant(limitedName, "node-3", adminapi.CreateRequest{TenantSettings: adminapi.TenantSettings{
		Retention: century, MaxSizeBytes: new(int64(maxSizeBytes)), MaxForkCount: new(1), DeleteProtection: new(true),
	}})
	owner, err := g.admin.CreateToken(ctx, limitedName, adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(g.t, err)
	g.requireSuccess(g.connectWithToken(owner.Token).ForkTenant(ctx, limitedName, limitedForkName, chain.Point{}))
	g.recordState(limitedForkName)
	g.insertRows(limitedForkName, 1)
	g.requireSuccess(g.admin.UpdateSettings(ctx, limitedForkName, adminapi.TenantSettings{BlockWrites: new(true)}))
	for _, name := range []string{limitedName, limitedForkName} {
		status, err := g.admin.GetStatus(ctx, name)
		require.NoError(g.t, err)
		g.tenants[name].Settings = &status.Settings
	}
}

// requireLimits checks that the limits of writeLimitedTenants hold. It commits no transaction.
func (f storedFixture) requireLimits(cluster testCluster) {
	if f.tenants[limitedName] == nil {
		return
	}
	t, ctx := cluster.t, cluster.t.Context()
	for _, name := range []string{limitedName, limitedForkName} {
		status, err := cluster.admin.GetStatus(ctx, name)
		require.NoError(t, err)
		require.Equal(t, *f.tenants[name].Settings, status.Settings, name)
	}
	_, err := cluster.admin.ExecuteSQL(ctx, limitedName, "INSERT INTO items(payload) VALUES (zeroblob(?))", maxSizeBytes)
	require.Equal(t, failure.QuotaExceeded, failure.CodeOf(err), "%v", err)
	_, err = cluster.admin.ForkTenant(ctx, limitedName, "beyond-quota", chain.Point{})
	require.Equal(t, failure.QuotaExceeded, failure.CodeOf(err), "%v", err)
	_, err = cluster.admin.DeleteTenant(ctx, limitedName)
	require.ErrorContains(t, err, "delete_protection")

	// The fork inherits the size limit, and has a block_writes of its own.
	cluster.requireSuccess(cluster.admin.UpdateSettings(ctx, limitedName, adminapi.TenantSettings{MaxSizeBytes: new(int64(2 * maxSizeBytes))}))
	status, err := cluster.admin.GetStatus(ctx, limitedForkName)
	require.NoError(t, err)
	require.EqualValues(t, 2*maxSizeBytes, *status.Settings.MaxSizeBytes)
	_, err = cluster.admin.ExecuteSQL(ctx, limitedForkName, insertSQL)
	require.ErrorContains(t, err, "block_writes")
}
