package api_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/api"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func listProtectedEndpoints(h *api.Handler) []gateway.Endpoint {
	public := []string{
		"socket", "probe_v2", "probe_v3", "probe_protobuf", "get_openapi", "get_health", "get_readiness", "get_metrics",
	}
	routes := slices.DeleteFunc(h.ListEndpoints(), func(route gateway.Endpoint) bool { return slices.Contains(public, route.Name) })
	return append(routes, gateway.Endpoint{Pattern: "GET /debug/pprof/heap"})
}

func TestNoTenantTokenReachesAnotherTenantThroughAnyRoute(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	owner := cluster.Nodes[1]
	owner.CreateTenant("first")
	owner.CreateTenant("second")
	token := owner.CreateToken("first", adminapi.AccessOwner).Token
	operationID := owner.StartRestore(owner.CreateToken("second", adminapi.AccessOwner).Token, "second")
	for _, node := range cluster.Nodes {
		for _, route := range listProtectedEndpoints(node.Handler) {
			for _, name := range []string{"second", "absent", "First", "first%2F..%2Fsecond", "first/../second"} {
				target, body := apitest.BuildSampleRequest(route, name, operationID)
				expected := http.StatusForbidden
				if route.Name == "get_operation" {
					expected = http.StatusNotFound
				}
				response, _ := node.SendRequest(token, target, body)
				assert.Equal(t, expected, response.StatusCode, "%s on %s", target, node.ID)
			}
		}
	}
}

func TestEachAccessLevelReachesExactlyItsRoutes(t *testing.T) {
	sqlRoutes := []string{"pipeline_v2", "pipeline_v3", "cursor_v3", "pipeline_protobuf", "cursor_protobuf"}
	for access, expected := range map[adminapi.Access][]string{
		adminapi.AccessReadOnly:  sqlRoutes,
		adminapi.AccessReadWrite: sqlRoutes,
		adminapi.AccessOwner: append([]string{
			"get_status", "resolve_point", "list_commits", "read_diff", "fork", "list_forks", "restore", "get_operation",
			"create_mark", "list_marks", "delete_mark", "revert", "restore_table",
		}, sqlRoutes...),
	} {
		cluster := apitest.StartCluster(t, 2)
		cluster.Nodes[1].CreateTenant("shop")
		entry := cluster.Nodes[0]
		token := entry.CreateToken("shop", access).Token
		var permitted []string
		for _, route := range listProtectedEndpoints(entry.Handler) {
			target, body := apitest.BuildSampleRequest(route, "shop", "unknown")
			if response, _ := entry.SendRequest(token, target, body); response.StatusCode != http.StatusForbidden {
				permitted = append(permitted, route.Name)
			}
			for _, invalid := range []string{"", token + "x"} {
				response, _ := entry.SendRequest(invalid, target, body)
				assert.Equal(t, http.StatusUnauthorized, response.StatusCode, target)
			}
		}
		assert.ElementsMatch(t, expected, permitted, access)
		_, err := entry.NewClient(token).ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")
		assert.Equal(t, access == adminapi.AccessReadOnly, err != nil, "write with %s: %v", access, err)
	}
}

func TestBatonIsBoundToItsTenantAndAccess(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("first")
	node.CreateTenant("second")
	for name, access := range map[string]adminapi.Access{"first": adminapi.AccessReadOnly, "second": adminapi.AccessOwner} {
		_, body := node.SendRequest(apitest.AdminToken, "POST /db/first/v2/pipeline", apitest.SelectPipeline)
		var opened struct{ Baton string }
		require.NoError(t, json.Unmarshal([]byte(body), &opened))
		require.NotEmpty(t, opened.Baton)
		response, body := node.SendRequest(node.CreateToken(name, access).Token,
			"POST /db/"+name+"/v2/pipeline", `{"baton":"`+opened.Baton+`",`+apitest.SelectPipeline[1:])
		assert.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest, body)
	}
}

func TestTokenDoesNotOutliveItsTenant(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop")
	customer := node.NewClient(node.CreateToken("shop", adminapi.AccessOwner).Token)
	require.NoError(t, apitest.GetError(node.Admin.DeleteTenant(t.Context(), "shop")))
	apitest.RequireCode(t, failure.TenantNotFound, apitest.GetError(customer.RestoreTenant(t.Context(), "shop", chain.Point{})))
	node.CreateTenant("shop")
	apitest.RequireCode(t, failure.Forbidden, apitest.GetError(customer.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestRevocationAppliesOnEveryNodeAtOnce(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	entry := cluster.Nodes[0]
	cluster.Nodes[1].CreateTenant("shop")
	var tokens [3]adminapi.Token
	for index := range tokens {
		tokens[index] = entry.CreateToken("shop", adminapi.AccessOwner)
	}
	for index, request := range []adminapi.RevokeRequest{{ID: tokens[0].ID}, {Token: tokens[1].Token}, {All: true}} {
		token := tokens[index].Token
		operationID := entry.StartRestore(token, "shop")
		require.NoError(t, apitest.GetError(entry.Admin.RevokeTokens(t.Context(), "shop", request)))
		for _, node := range cluster.Nodes {
			apitest.RequireCode(t, failure.Unauthorized, apitest.GetError(node.NewClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
			response, _ := node.SendRequest(token, "GET /v1/operations/"+operationID, "")
			assert.Equal(t, http.StatusNotFound, response.StatusCode)
		}
	}
	later := entry.NewClient(entry.CreateToken("shop", adminapi.AccessReadOnly).Token)
	require.NoError(t, apitest.GetError(later.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestFencedOwnerNeitherAuthorizesAForkNorIssuesAToken(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	tenant := node.CreateTenant("shop")
	token := node.CreateToken("shop", adminapi.AccessOwner).Token
	tenant.StatusError, node.Handler.Gateway.RouteTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond

	apitest.RequireCode(t, failure.Unavailable, apitest.GetError(node.NewClient(token).ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(1))))
	response, _ := node.SendRequest(apitest.AdminToken, "POST /v1/tenants/shop/tokens", `{"access": "owner"}`)
	assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestPeerHeaderNeedsTheClusterSecret(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	response, _ := node.SendRequest(apitest.AdminToken, "GET /v1/nodes", "", peer.SecretHeader+": wrong")
	assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
	response, _ = node.SendRequest(apitest.AdminToken, "POST "+peer.PathPrefix+"fork", "{}")
	assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
