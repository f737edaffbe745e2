package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestOnlySQLRoutesAllowTheConfiguredOrigins(t *testing.T) {
	const origin, allowOrigin, pipeline = "https://app.example.com", "Access-Control-Allow-Origin", " /db/shop/v3/pipeline"
	sendPreflight := func(node *apitest.Node, path, origin string) *http.Response {
		response, _ := node.SendRequest("", "OPTIONS"+path, "", "Origin: "+origin,
			"Access-Control-Request-Method: POST", "Access-Control-Request-Headers: authorization,content-type")
		return response
	}
	require.Empty(t, sendPreflight(apitest.StartCluster(t, 1).Nodes[0], pipeline, origin).Header.Get(allowOrigin))

	nodes := apitest.StartCluster(t, 2, "cors_allowed_origins=http://localhost:3000,"+origin).Nodes
	nodes[0].CreateTenant("shop")
	for _, node := range nodes {
		preflight := sendPreflight(node, pipeline, origin)
		require.Equal(t, http.StatusNoContent, preflight.StatusCode)
		require.Equal(t, origin, preflight.Header.Get(allowOrigin))
		require.Equal(t, "authorization,content-type", preflight.Header.Get("Access-Control-Allow-Headers"))
		require.Empty(t, preflight.Header.Get("Access-Control-Allow-Credentials"))
		for token, expectedStatus := range map[string]int{apitest.AdminToken: http.StatusOK, "invalid": http.StatusUnauthorized} {
			response, _ := node.SendRequest(token, "POST"+pipeline, apitest.SelectPipeline, "Origin: "+origin)
			require.Equal(t, expectedStatus, response.StatusCode)
			require.Equal(t, []string{origin}, response.Header.Values(allowOrigin))
		}
		require.Empty(t, sendPreflight(node, pipeline, "https://other.example.com").Header.Get(allowOrigin))
		require.Empty(t, sendPreflight(node, " /v1/tenants/shop/fork", origin).Header.Get(allowOrigin))
	}
}
