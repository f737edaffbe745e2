package admin_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestDeletedTenantIsHiddenButRestorable(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop")
	require.NoError(t, apitest.GetError(node.Admin.DeleteTenant(t.Context(), "shop")))
	apitest.RequireCode(t, failure.TenantNotFound, apitest.GetError(node.Admin.GetStatus(t.Context(), "shop")))
	apitest.RequireCode(t, failure.TenantNotFound, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	require.NoError(t, apitest.GetError(node.Admin.GetStatusIncludingDeleted(t.Context(), "shop")))
	for includeDeleted, expectedCount := range map[bool]int{false: 0, true: 1} {
		tenants, err := node.Admin.ListTenants(t.Context(), includeDeleted)
		require.NoError(t, err)
		assert.Len(t, tenants, expectedCount)
	}
	restored, err := node.Admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(0))
	require.NoError(t, err)
	assert.EqualValues(t, 0, restored.Receipt.Txid)
	assert.EqualValues(t, 99, restored.UndoTxid)
}

func TestDownloadCarriesItsReceipt(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[1].CreateTenant("shop")
	var output strings.Builder
	receipt, err := nodes[0].Admin.DownloadPoint(t.Context(), "shop", chain.AtTxid(5), &output)
	require.NoError(t, err)
	assert.Equal(t, "restored txid 5", output.String())
	assert.Equal(t, adminapi.NewReceipt(apitest.ResolveFakePoint(chain.AtTxid(5))), receipt)
}

func TestExportOfCorruptPagesNeverCompletes(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[1].CreateTenant("shop").CorruptsExport = true
	require.ErrorContains(t, apitest.GetError(nodes[0].Admin.ExportTenant(t.Context(), "shop", io.Discard)), "checksum")
	require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE t AS SELECT zeroblob(3000000)")))
	for _, node := range nodes {
		require.ErrorIs(t, apitest.GetError(node.Admin.ExportTenant(t.Context(), "shop", io.Discard)), io.ErrUnexpectedEOF)
	}
}

func TestNodeListIsPaginated(t *testing.T) {
	admin := apitest.StartCluster(t, 3).Nodes[0].Admin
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
	admin := apitest.StartCluster(t, 2).Nodes[0].NewPollingClient()
	result, err := admin.DrainNode(t.Context(), "node-1")
	require.NoError(t, err)
	assert.Equal(t, "node-1", result.Node)
	apitest.RequireCode(t, failure.NotFound, apitest.GetError(admin.DrainNode(t.Context(), "absent")))
}

func TestStoreOutageShowsInHealthAndKeepsTheNodeReady(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].HealthReport.StoreAvailable, nodes[1].HealthReport.Ready = false, false
	for _, target := range []string{"GET /healthz", "GET /readyz"} {
		response, body := nodes[0].SendRequest("", target, "")
		assert.Equal(t, http.StatusOK, response.StatusCode)
		assert.JSONEq(t, `{"status": "degraded", "ready": true, "store_available": false, "problems": []}`, body)
	}
	response, _ := nodes[1].SendRequest("", "GET /readyz", "")
	assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
