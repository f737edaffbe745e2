package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func TestOwnerTokensCannotLockTheAdministratorOut(t *testing.T) {
	cluster := apitest.StartCluster(t, 1, "max_operations=2")
	node := cluster.Nodes[0]
	node.CreateTenant("shop")
	node.CreateTenant("other")
	cluster.SetJob(func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
	token := node.CreateToken("shop", adminapi.AccessOwner).Token
	node.StartRestore(token, "shop")
	node.SendRequest(node.CreateToken("other", adminapi.AccessOwner).Token, "POST /v1/tenants/other/restore", "", "Prefer: respond-async")
	apitest.WaitUntilUsed(t, node.Handler.Gateway.Limits.AdminRequests, 0)
	for range gateway.MaxTenantAdminRequests {
		node.StartUpload(t, token, "/v1/tenants/shop/fork")
	}
	apitest.WaitUntilUsed(t, node.Handler.Gateway.Limits.AdminRequests, gateway.MaxTenantAdminRequests)
	require.NoError(t, apitest.GetError(node.Admin.VerifyTenant(t.Context(), "shop")))
	node.RevokeAllTokens("shop")
}

func TestReadOnlyTokenTakesNoSlotOfAWrite(t *testing.T) {
	node := apitest.StartCluster(t, 1, "max_tenant_requests=1", "max_requests=2").Nodes[0]
	node.CreateTenant("shop")
	node.CreateTenant("other")
	node.StartUpload(t, node.CreateToken("shop", adminapi.AccessReadOnly).Token, "/db/shop/v2/pipeline")
	apitest.WaitUntilUsed(t, node.Handler.Gateway.Limits.SQLRequests, 1)
	writer := node.NewClient(node.CreateToken("shop", adminapi.AccessReadWrite).Token)
	require.NoError(t, apitest.GetError(writer.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
	reader := node.NewClient(node.CreateToken("other", adminapi.AccessReadOnly).Token)
	apitest.RequireCode(t, failure.RateLimited, apitest.GetError(reader.ExecuteSQL(t.Context(), "other", "SELECT 1")))
}

func TestReadOnlyTokenUsesNoRateOfAWrite(t *testing.T) {
	node := apitest.StartCluster(t, 1, "tenant_request_rate=1").Nodes[0]
	node.CreateTenant("shop")
	reader := node.NewClient(node.CreateToken("shop", adminapi.AccessReadOnly).Token)
	var err error
	for attempt := 0; attempt < 100 && err == nil; attempt++ {
		_, err = reader.ExecuteSQL(t.Context(), "shop", "SELECT 1")
	}
	apitest.RequireCode(t, failure.RateLimited, err)
	require.NoError(t, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")))
}

func TestForkCountsAgainstItsSourceAndNotAgainstALaterTenantOfThatName(t *testing.T) {
	node := apitest.StartCluster(t, 1, "max_tenant_requests=1").Nodes[0]
	node.CreateTenant("copy").Share = node.CreateTenant("shop").GetShare()
	node.StartUpload(t, node.CreateToken("copy", adminapi.AccessReadWrite).Token, "/db/copy/v2/pipeline")
	apitest.WaitUntilUsed(t, node.Handler.Gateway.Limits.SQLRequests, 1)
	queryShop := func() error {
		return apitest.GetError(node.NewClient(node.CreateToken("shop", adminapi.AccessReadWrite).Token).ExecuteSQL(t.Context(), "shop", "SELECT 1"))
	}
	apitest.RequireCode(t, failure.RateLimited, queryShop())
	require.NoError(t, apitest.GetError(node.Admin.DeleteTenant(t.Context(), "shop")))
	node.CreateTenant("shop")
	require.NoError(t, queryShop())
}

func TestRefusedForksWriteLittleToTheAuditLog(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.Handler.Gateway.Limits.SetAuditRate(0, 3)
	node.CreateTenant("shop")
	token, body := node.CreateToken("shop", adminapi.AccessOwner).Token, `{"name":"shop","expires_in":"`+strings.Repeat("0", 60_000)+`1h"}`
	for _, expected := range []int{http.StatusConflict, http.StatusConflict, http.StatusConflict, http.StatusTooManyRequests} {
		response, reply := node.SendRequest(token, "POST /v1/tenants/shop/fork", body)
		require.Equal(t, expected, response.StatusCode, reply)
	}
	content, err := node.ReadAuditLog()
	require.NoError(t, err)
	require.Equal(t, 6, strings.Count(string(content), `"expires_in":"1h0m0s"`))
	require.Less(t, len(content), 10_000)
	require.NoError(t, apitest.GetError(node.Admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})))
}
