package api

import (
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/peer"
)

func (n *fakeNode) startRestore(token, tenant string) (operationID string) {
	response, body := n.sendRequest(token, "POST /v1/tenants/"+tenant+"/restore", "", "Prefer: respond-async")
	require.Equal(n.cluster.t, http.StatusAccepted, response.StatusCode, body)
	return path.Base(response.Header.Get("Location"))
}

func listProtectedEndpoints(h *Handler) []endpoint {
	public := []string{
		"socket", "probe_v2", "probe_v3", "probe_protobuf", "get_openapi", "get_health", "get_readiness", "get_metrics",
	}
	routes := slices.DeleteFunc(h.listEndpoints(), func(route endpoint) bool { return slices.Contains(public, route.name) })
	return append(routes, endpoint{pattern: "GET /debug/pprof/heap"})
}

func TestNoTenantTokenReachesAnotherTenantThroughAnyRoute(t *testing.T) {
	cluster := startCluster(t, 2)
	owner := cluster.nodes[1]
	owner.createTenant("first")
	owner.createTenant("second")
	token := owner.createToken("first", adminapi.AccessOwner).Token
	operationID := owner.startRestore(owner.createToken("second", adminapi.AccessOwner).Token, "second")
	for _, node := range cluster.nodes {
		for _, route := range listProtectedEndpoints(node.handler) {
			for _, name := range []string{"second", "absent", "First", "first%2F..%2Fsecond", "first/../second"} {
				target, body := buildSampleRequest(route, name, operationID)
				expected := http.StatusForbidden
				if route.name == "get_operation" {
					expected = http.StatusNotFound
				}
				response, _ := node.sendRequest(token, target, body)
				assert.Equal(t, expected, response.StatusCode, "%s on %s", target, node.id)
			}
		}
	}
}

func TestEachAccessLevelReachesExactlyItsRoutes(t *testing.T) {
	sqlRoutes := []string{"pipeline_v2", "pipeline_v3", "cursor_v3", "pipeline_protobuf", "cursor_protobuf"}
	for access, expected := range map[adminapi.Access][]string{
		adminapi.AccessReadOnly:  sqlRoutes,
		adminapi.AccessReadWrite: sqlRoutes,
		adminapi.AccessOwner:     append([]string{"get_status", "resolve_point", "fork", "list_forks", "restore", "get_operation"}, sqlRoutes...),
	} {
		cluster := startCluster(t, 2)
		cluster.nodes[1].createTenant("shop")
		entry := cluster.nodes[0]
		token := entry.createToken("shop", access).Token
		var permitted []string
		for _, route := range listProtectedEndpoints(entry.handler) {
			target, body := buildSampleRequest(route, "shop", "unknown")
			if response, _ := entry.sendRequest(token, target, body); response.StatusCode != http.StatusForbidden {
				permitted = append(permitted, route.name)
			}
			for _, invalid := range []string{"", token + "x"} {
				response, _ := entry.sendRequest(invalid, target, body)
				assert.Equal(t, http.StatusUnauthorized, response.StatusCode, target)
			}
		}
		assert.ElementsMatch(t, expected, permitted, access)
		_, err := entry.newClient(token).ExecuteSQL(t.Context(), "shop", "CREATE TABLE t (x)")
		assert.Equal(t, access == adminapi.AccessReadOnly, err != nil, "write with %s: %v", access, err)
	}
}

func TestBatonIsBoundToItsTenantAndAccess(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("first")
	node.createTenant("second")
	for name, access := range map[string]adminapi.Access{"first": adminapi.AccessReadOnly, "second": adminapi.AccessOwner} {
		_, body := node.sendRequest(adminToken, "POST /db/first/v2/pipeline", selectPipeline)
		var opened struct{ Baton string }
		require.NoError(t, json.Unmarshal([]byte(body), &opened))
		require.NotEmpty(t, opened.Baton)
		response, body := node.sendRequest(node.createToken(name, access).Token,
			"POST /db/"+name+"/v2/pipeline", `{"baton":"`+opened.Baton+`",`+selectPipeline[1:])
		assert.GreaterOrEqual(t, response.StatusCode, http.StatusBadRequest, body)
	}
}

func TestTokenDoesNotOutliveItsTenant(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	customer := node.newClient(node.createToken("shop", adminapi.AccessOwner).Token)
	require.NoError(t, getError(node.admin.DeleteTenant(t.Context(), "shop")))
	requireCode(t, failure.TenantNotFound, getError(customer.RestoreTenant(t.Context(), "shop", chain.Point{})))
	node.createTenant("shop")
	requireCode(t, failure.Forbidden, getError(customer.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestRevocationAppliesOnEveryNodeAtOnce(t *testing.T) {
	cluster := startCluster(t, 2)
	entry := cluster.nodes[0]
	cluster.nodes[1].createTenant("shop")
	var tokens [3]adminapi.Token
	for index := range tokens {
		tokens[index] = entry.createToken("shop", adminapi.AccessOwner)
	}
	for index, request := range []adminapi.RevokeRequest{{ID: tokens[0].ID}, {Token: tokens[1].Token}, {All: true}} {
		token := tokens[index].Token
		operationID := entry.startRestore(token, "shop")
		require.NoError(t, getError(entry.admin.RevokeTokens(t.Context(), "shop", request)))
		for _, node := range cluster.nodes {
			requireCode(t, failure.Unauthorized, getError(node.newClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
			response, _ := node.sendRequest(token, "GET "+operationsPath+operationID, "")
			assert.Equal(t, http.StatusNotFound, response.StatusCode)
		}
	}
	later := entry.newClient(entry.createToken("shop", adminapi.AccessReadOnly).Token)
	require.NoError(t, getError(later.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestFencedOwnerNeitherAuthorizesAForkNorIssuesAToken(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	tenant := node.createTenant("shop")
	token := node.createToken("shop", adminapi.AccessOwner).Token
	tenant.statusError, node.handler.routeTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond

	requireCode(t, failure.Unavailable, getError(node.newClient(token).ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(1))))
	response, _ := node.sendRequest(adminToken, "POST /v1/tenants/shop/tokens", `{"access": "owner"}`)
	assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestStatusAfterAChangeIsNeverThatOfANewerTenantOfTheName(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("copy")
	replaced := node.createTenant("replaced")
	replaced.statusError = failure.Errorf(failure.NotOwner, "moved")

	requireCode(t, failure.OutcomeUnknown, getError(node.handler.getStatusAfterChange(t.Context(), "copy", replaced)))
}

func TestOwnerTokenThatForksGetsATokenForTheForkOnly(t *testing.T) {
	cluster := startCluster(t, 3)
	entry := cluster.nodes[0]
	cluster.nodes[1].createTenant("shop")
	token := entry.createToken("shop", adminapi.AccessOwner)
	fork, err := entry.newClient(token.Token).ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(7))
	require.NoError(t, err)
	assert.Equal(t, "node-2", fork.Owner)
	assert.EqualValues(t, 7, fork.Receipt.Txid)
	require.NoError(t, getError(entry.newClient(fork.Token).GetStatus(t.Context(), "copy")))
	requireCode(t, failure.Forbidden, getError(entry.newClient(fork.Token).GetStatus(t.Context(), "shop")))
	identity, err := entry.handler.authenticator.ParseToken(fork.Token)
	require.NoError(t, err)
	assert.Equal(t, token.ExpiresAt, identity.ExpiresAt)
}

func TestPeerHeaderNeedsTheClusterSecret(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	response, _ := node.sendRequest(adminToken, "GET /v1/nodes", "", peer.SecretHeader+": wrong")
	assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
	response, _ = node.sendRequest(adminToken, "POST "+peer.PathPrefix+string(forkMethod), "{}")
	assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
