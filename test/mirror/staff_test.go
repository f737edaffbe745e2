package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestRecoveredClusterHasTheStaffTokensAndTheAuditLog(t *testing.T) {
	f, ctx := startFixture(t, devcluster.Options{NodeCount: 1}), t.Context()
	f.importTenant("shop")
	connect := func(token string) *client.Client { return client.New(f.Nodes[0].URL, token, client.Options{}) }
	tokens := map[string]string{}
	for _, holder := range []string{"ada", "bob"} {
		token, err := f.admin.CreateStaffToken(ctx, adminapi.StaffTokenRequest{Name: holder, Role: adminapi.RoleSupport})
		require.NoError(t, err)
		tokens[holder] = token.Token
		f.requireSuccess(connect(token.Token).ExecuteSQL(ctx, "shop", "SELECT 42"))
	}
	f.mirrorOnce()
	f.requireSuccess(f.admin.RevokeStaffTokens(ctx, adminapi.StaffRevokeRequest{Name: "bob"}))
	expected, err := f.admin.ReadAuditLog(ctx, adminapi.AuditQuery{}, "", 100)
	require.NoError(t, err)
	require.Equal(t, "revoke_staff_tokens", expected.Records[len(expected.Records)-1].Action)
	f.mirrorOnce()

	f.destroyCluster()
	f.recoverTarget()
	f.startRecoveredCluster(1, nil)
	actual, err := connect(tokens["ada"]).ReadAuditLog(ctx, adminapi.AuditQuery{}, "", 100)
	require.NoError(t, err)
	require.Equal(t, expected.Records, actual.Records)
	_, err = connect(tokens["bob"]).GetCaller(ctx)
	require.Equal(t, failure.Unauthorized, failure.CodeOf(err))
}
