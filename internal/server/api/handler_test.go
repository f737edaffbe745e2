package api

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestInvalidRequestsNameTheCauseAndHaveNoEffect(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.nodes[1].createTenant("shop")
	const restore, tokens = "POST /v1/tenants/shop/restore", "POST /v1/tenants/shop/tokens"
	for _, test := range []struct{ target, body, expected string }{
		{restore, `{"timestmap": "2026-03-01T14:03:07Z"}`, `unknown field "timestmap"`},
		{restore, `{"txid": "7"}`, `field "txid" is a JSON string`},
		{restore, `{"txid": -1}`, `field "txid" is a JSON number -1`},
		{restore, `{"txid": 1, "timestamp": "2026-03-01T14:03:07Z"}`, "mutually exclusive"},
		{restore, `{"timestamp": "2026-03-01 14:03"}`, "RFC 3339"},
		{restore, `{"timestamp": 1772373787}`, "RFC 3339"},
		{restore, `{} {"txid": 1}`, "after top-level value"},
		{restore, `{"txid": null}`, `field "txid" is null`},
		{restore, `{"timestamp": null}`, `field "timestamp" is null`},
		{restore, `{"timestamp": ""}`, "RFC 3339"},
		{restore, `null`, "expected an object"},
		{restore, `{"txid": 1, "txid": 0}`, `field "txid" is repeated`},
		{restore, `{"txid": 1, "\u0074xid": 0}`, `field "txid" is repeated`},
		{restore, `{"txid": 1, "TXID": 0}`, `unknown field "TXID"`},
		{"POST /v1/tenants/shop/fork", `{"name": "copy", "timestamp": null}`, `field "timestamp" is null`},
		{"POST /v1/tenants/shop/move", "{\"node\": \"caf\xe9\"}", "invalid UTF-8"},
		{"POST /v1/nodes/node-1/accept-loss", `{"dry_run": null, "confirm": "node-1"}`, `field "dry_run" is null`},
		{"POST /v1/nodes/node-1/accept-loss", `{"dry_run": true, "dry_run": false, "confirm": "node-1"}`, "repeated"},
		{tokens, `{"access": "owner", "expires_at": null}`, `field "expires_at" is null`},
		{tokens, `{"access": "owner", "expires_in": ""}`, `field "expires_in" is an empty string`},
		{restore, `{"txid": 1`, "unexpected EOF"},
		{restore, `txid=1`, "syntax error at byte 2"},
		{restore, `[1]`, "expected an object"},
		{restore + "?txid=1", "", `unknown query parameter "txid"; this call accepts expected_id`},
		{"GET /v1/tenants/shop/export?txid=1", "", `unknown query parameter "txid"`},
		{"POST /db/shop/v2/pipeline?txid=1", selectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v2/pipeline?txdi=1", selectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v2/pipeline?at=2026-01-01T00:00:00Z", selectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v3/cursor?secure=true&Timestamp=2026-03-01T14:03:07Z", `{"batch":{"steps":[]}}`, `"Timestamp"`},
		{"POST /db/shop/v3/pipeline?expected_id=1", selectPipeline, `"expected_id"`},
		{"GET /db/shop/?txid=1", "", "/db/NAME@POINT/"},
		{"GET /v1/tenants/shop/download", `{"txid": 1}`, `unknown field "txid"`},
		{"GET /v1/tenants/shop/point?txid=", "", "non-negative integer"},
		{"GET /v1/tenants/shop/point?txid=1&txid=2", "", "2 times"},
		{"GET /v1/tenants/shop/point?timestamp=2026-03-01T14:03:07+01:00", "", "%2B"},
		{"POST /v1/tenants/shop/fork", `{"name": "../other"}`, "is invalid"},
		{"PUT /v1/tenants/a%20b", "", "is invalid"},
		{"PUT /v1/tenants/new", `{"page_size": 1000}`, "page_size is 1000"},
		{"PUT /v1/tenants/new", `{"auto_vacuum": 3}`, "auto_vacuum is 3"},
		{"PUT /v1/tenants/new", chain.SQLiteMagic, adminapi.SQLiteMediaType},
		{tokens, `{"access": "admin"}`, "expected read_only"},
		{tokens, `{"access": "owner", "expires_in": "30d"}`, "720h"},
		{tokens, `{"access": "owner", "expires_at": "2001-01-01T00:00:00Z"}`, "in the past"},
		{tokens, `{"access": "owner", "expires_at": "9999-12-31T23:59:59-08:00"}`, "after the year 9999"},
		{tokens + "/revoke", `{}`, "exactly one"},
		{tokens + "/revoke", `{"id": "x"}`, "not a token id"},
		{"POST /v1/nodes/node-1/accept-loss", "", `"confirm": "node-1"`},
		{"GET /v1/tenants?limit=0", "", "from 1 to 1000"},
		{"POST /v1/tenants/shop", "", "expected GET or PUT or PATCH or DELETE"},
	} {
		_, body := cluster.nodes[0].sendRequest(adminToken, test.target, test.body)
		var decoded failure.Error
		require.NoError(t, json.Unmarshal([]byte(body), &decoded), body)
		assert.Equal(t, failure.InvalidRequest, decoded.Code, "%s %s", test.target, test.body)
		assert.Contains(t, decoded.Message, test.expected)
	}
	assert.Zero(t, cluster.jobCount.Load())
}

func TestNullBodyIsAcceptedWhereNoBodyIsNeeded(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	for _, target := range []string{"PUT /v1/tenants/shop", "POST /v1/tenants/shop/sync"} {
		response, body := node.sendRequest(adminToken, target, "null\n")
		assert.Equal(t, http.StatusOK, response.StatusCode, body)
	}
}

func FuzzDecodeBody(f *testing.F) {
	f.Add([]byte(`{"name": "copy", "txid": 1, "timestamp": "2026-03-01T14:03:07Z"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if err := (&call{body: body}).decodeBody(&adminapi.ForkRequest{}); err != nil {
			requireCode(t, failure.InvalidRequest, err)
		} else {
			assert.True(t, json.Valid(body) || len(bytes.TrimSpace(body)) == 0)
		}
	})
}

func TestDeletedTenantIsHiddenButRestorable(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	require.NoError(t, getError(node.admin.DeleteTenant(t.Context(), "shop")))
	requireCode(t, failure.TenantNotFound, getError(node.admin.GetStatus(t.Context(), "shop")))
	requireCode(t, failure.TenantNotFound, getError(node.admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	require.NoError(t, getError(node.admin.GetStatusIncludingDeleted(t.Context(), "shop")))
	for includeDeleted, expectedCount := range map[bool]int{false: 0, true: 1} {
		tenants, err := node.admin.ListTenants(t.Context(), includeDeleted)
		require.NoError(t, err)
		assert.Len(t, tenants, expectedCount)
	}
	restored, err := node.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(0))
	require.NoError(t, err)
	assert.EqualValues(t, 0, restored.Receipt.Txid)
	assert.EqualValues(t, 99, restored.UndoTxid)
}

func TestDownloadCarriesItsReceipt(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[1].createTenant("shop")
	var output strings.Builder
	receipt, err := nodes[0].admin.DownloadPoint(t.Context(), "shop", chain.AtTxid(5), &output)
	require.NoError(t, err)
	assert.Equal(t, "restored txid 5", output.String())
	assert.Equal(t, adminapi.NewReceipt(resolveFakePoint(chain.AtTxid(5))), receipt)
}

func TestExportOfCorruptPagesNeverCompletes(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[1].createTenant("shop").corruptsExport = true
	require.ErrorContains(t, getError(nodes[0].admin.ExportTenant(t.Context(), "shop", io.Discard)), "checksum")
	require.NoError(t, getError(nodes[0].admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t AS SELECT zeroblob(3000000)")))
	for _, node := range nodes {
		require.ErrorIs(t, getError(node.admin.ExportTenant(t.Context(), "shop", io.Discard)), io.ErrUnexpectedEOF)
	}
}

func TestNodeListIsPaginated(t *testing.T) {
	admin := startCluster(t, 3).nodes[0].admin
	first, err := client.Call[adminapi.NodeList](t.Context(), admin, http.MethodGet, "/v1/nodes?limit=2", nil)
	require.NoError(t, err)
	second, err := client.Call[adminapi.NodeList](t.Context(), admin, http.MethodGet, "/v1/nodes?cursor="+first.NextCursor, nil)
	require.NoError(t, err)
	require.Len(t, first.Nodes, 2)
	require.Len(t, second.Nodes, 1)
	assert.Equal(t, "node-2", second.Nodes[0].ID)
	assert.Empty(t, second.NextCursor)
}

func TestDrainRunsOnTheNamedNode(t *testing.T) {
	admin := startCluster(t, 2).nodes[0].newPollingClient()
	result, err := admin.DrainNode(t.Context(), "node-1")
	require.NoError(t, err)
	assert.Equal(t, "node-1", result.Node)
	requireCode(t, failure.NotFound, getError(admin.DrainNode(t.Context(), "absent")))
}

func TestStoreOutageShowsInHealthAndKeepsTheNodeReady(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[0].health.StoreAvailable, nodes[1].health.Ready = false, false
	for _, target := range []string{"GET /healthz", "GET /readyz"} {
		response, body := nodes[0].sendRequest("", target, "")
		assert.Equal(t, http.StatusOK, response.StatusCode)
		assert.JSONEq(t, `{"status": "degraded", "ready": true, "store_available": false, "problems": []}`, body)
	}
	response, _ := nodes[1].sendRequest("", "GET /readyz", "")
	assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestAuditLogRecordsEachChangeWithoutSecrets(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[1].createTenant("shop")
	ctx, admin := t.Context(), nodes[0].admin
	token := nodes[0].createToken("shop", adminapi.AccessOwner)
	customer := nodes[0].newClient(token.Token)
	fork, err := customer.ForkTenant(ctx, "shop", "copy", chain.AtTxid(3))
	require.NoError(t, err)
	require.Error(t, getError(admin.ForkTenant(ctx, "shop", "copy", chain.AtTxid(3))))
	require.NoError(t, getError(admin.RestoreTenant(ctx, "shop", chain.AtTxid(3))))
	require.NoError(t, getError(admin.RevokeTokens(ctx, "shop", adminapi.RevokeRequest{Token: token.Token})))
	require.NoError(t, getError(admin.DeleteTenant(ctx, "copy")))
	require.NoError(t, getError(admin.MoveTenant(ctx, "shop", "node-0")))
	require.NoError(t, getError(nodes[1].admin.AcceptLoss(ctx, "node-0", adminapi.AcceptLossRequest{Confirm: "node-0"})))

	content, events := readAuditLog(t, nodes[1])
	assert.Equal(t, []string{
		"create_token admin ok", "fork token:" + token.ID + " ok", "fork admin tenant_exists", "restore admin ok",
		"revoke_tokens admin ok", "delete admin ok", "move admin ok", "accept_loss admin ok",
	}, events)
	for _, secret := range []string{adminToken, clusterSecret, token.Token, fork.Token} {
		assert.NotContains(t, string(content), secret)
	}
}

func TestSQLRouteIgnoresTheQueryParametersOfDrivers(t *testing.T) {
	cluster := startCluster(t, 2)
	cluster.nodes[1].createTenant("shop")
	response, body := cluster.nodes[0].sendRequest(adminToken, "POST /db/shop/v3/pipeline?secure=true&tls=0&timeout=30&mode=rw&authToken=a%", selectPipeline)
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}
