package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySQLRoutesAllowTheConfiguredOrigins(t *testing.T) {
	const origin, allowOrigin, pipeline = "https://app.example.com", "Access-Control-Allow-Origin", " /db/shop/v3/pipeline"
	sendPreflight := func(node *fakeNode, path, origin string) *http.Response {
		response, _ := node.sendRequest("", "OPTIONS"+path, "", "Origin: "+origin,
			"Access-Control-Request-Method: POST", "Access-Control-Request-Headers: authorization,content-type")
		return response
	}
	require.Empty(t, sendPreflight(startCluster(t, 1).nodes[0], pipeline, origin).Header.Get(allowOrigin))

	nodes := startCluster(t, 2, "cors_allowed_origins=http://localhost:3000,"+origin).nodes
	nodes[0].createTenant("shop")
	for _, node := range nodes {
		preflight := sendPreflight(node, pipeline, origin)
		require.Equal(t, http.StatusNoContent, preflight.StatusCode)
		require.Equal(t, origin, preflight.Header.Get(allowOrigin))
		require.Equal(t, "authorization,content-type", preflight.Header.Get("Access-Control-Allow-Headers"))
		require.Empty(t, preflight.Header.Get("Access-Control-Allow-Credentials"))
		for token, expectedStatus := range map[string]int{adminToken: http.StatusOK, "invalid": http.StatusUnauthorized} {
			response, _ := node.sendRequest(token, "POST"+pipeline, selectPipeline, "Origin: "+origin)
			require.Equal(t, expectedStatus, response.StatusCode)
			require.Equal(t, []string{origin}, response.Header.Values(allowOrigin))
		}
		require.Empty(t, sendPreflight(node, pipeline, "https://other.example.com").Header.Get(allowOrigin))
		require.Empty(t, sendPreflight(node, " /v1/tenants/shop/fork", origin).Header.Get(allowOrigin))
	}
}
