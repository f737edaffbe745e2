package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestInvalidRequestsNameTheCauseAndHaveNoEffect(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	cluster.Nodes[1].CreateTenant("shop")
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
		{"POST /db/shop/v2/pipeline?txid=1", apitest.SelectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v2/pipeline?txdi=1", apitest.SelectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v2/pipeline?at=2026-01-01T00:00:00Z", apitest.SelectPipeline, "/db/NAME@POINT/"},
		{"POST /db/shop/v3/cursor?secure=true&Timestamp=2026-03-01T14:03:07Z", `{"batch":{"steps":[]}}`, `"Timestamp"`},
		{"POST /db/shop/v3/pipeline?expected_id=1", apitest.SelectPipeline, `"expected_id"`},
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
		_, body := cluster.Nodes[0].SendRequest(apitest.AdminToken, test.target, test.body)
		var decoded failure.Error
		require.NoError(t, json.Unmarshal([]byte(body), &decoded), body)
		assert.Equal(t, failure.InvalidRequest, decoded.Code, "%s %s", test.target, test.body)
		assert.Contains(t, decoded.Message, test.expected)
	}
	assert.Zero(t, cluster.JobCount.Load())
}

func TestNullBodyIsAcceptedWhereNoBodyIsNeeded(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	for _, target := range []string{"PUT /v1/tenants/shop", "POST /v1/tenants/shop/sync"} {
		response, body := node.SendRequest(apitest.AdminToken, target, "null\n")
		assert.Equal(t, http.StatusOK, response.StatusCode, body)
	}
}

func TestSQLRouteIgnoresTheQueryParametersOfDrivers(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	cluster.Nodes[1].CreateTenant("shop")
	response, body := cluster.Nodes[0].SendRequest(apitest.AdminToken, "POST /db/shop/v3/pipeline?secure=true&tls=0&timeout=30&mode=rw&authToken=a%", apitest.SelectPipeline)
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}
