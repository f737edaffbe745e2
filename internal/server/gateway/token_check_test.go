package gateway_test

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestRevokedTokenHoldsNoRequestSlot(t *testing.T) {
	for entryIndex := range 2 {
		nodes := apitest.StartCluster(t, 2, "max_tenant_requests=1").Nodes
		entry := nodes[entryIndex]
		nodes[0].CreateTenant("shop")
		revoked := entry.CreateToken("shop", adminapi.AccessReadWrite).Token
		entry.RevokeAllTokens("shop")
		upload := entry.StartUpload(t, revoked, "/db/shop/v2/pipeline")
		require.NoError(t, upload.SetReadDeadline(time.Now().Add(30*time.Second)))
		response, err := http.ReadResponse(bufio.NewReader(upload), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
		entry.StartUpload(t, revoked, "/db/shop/v2/pipeline")
		valid := entry.NewClient(entry.CreateToken("shop", adminapi.AccessReadWrite).Token)
		require.NoError(t, apitest.GetError(valid.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
		require.Equal(t, failure.Unauthorized, entry.DialSocket(t, "shop").SendHello(revoked))
	}
}

func TestRefusedTokenWorksAgainAfterAnUndeletion(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	tenant := node.CreateTenant("shop")
	token := node.CreateToken("shop", adminapi.AccessReadWrite).Token
	apitest.Invalidations["deletion"](node)
	require.Empty(t, node.DialSocket(t, "shop").SendHello(token))
	apitest.RequireCode(t, failure.TenantNotFound, apitest.GetError(node.NewClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	tenant.DeletedAt.Store(nil)
	require.NoError(t, apitest.GetError(node.NewClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestFencedOwnerRefusesNothingFromItsOutdatedTenant(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	other := node.CreateTenant("other")
	token := node.CreateToken("other", adminapi.AccessOwner)
	node.CreateTenant("shop").StatusError, node.Handler.Gateway.RouteTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond
	apitest.RequireCode(t, failure.Unavailable, apitest.GetError(node.Admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{ID: token.ID})))
	response, _ := node.SendRequest(apitest.AdminToken, "POST /v1/tenants/shop/fork?expected_id="+other.ID().String(), `{"name":"copy"}`)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
