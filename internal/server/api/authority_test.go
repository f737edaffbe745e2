package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/client"
)

func requireStatusCode(t *testing.T, node *apitest.Node, expected int, token, target, body string, headers ...string) {
	t.Helper()
	response, content := node.SendRequest(token, target, body, headers...)
	require.Equal(t, expected, response.StatusCode, "%s: %s", target, content)
}

func TestStaffTokenPollsOnlyItsOwnOperations(t *testing.T) {
	node := startShop(t)
	ofCustomer := "GET /v1/operations/" + node.StartRestore(node.CreateToken("shop", adminapi.AccessOwner).Token, "shop")
	requireStatusCode(t, node, http.StatusOK, apitest.AdminToken, ofCustomer, "")
	for _, role := range []adminapi.Role{adminapi.RoleSupport, adminapi.RoleAdmin} {
		token := node.CreateStaffToken("ada", role).Token
		requireStatusCode(t, node, http.StatusNotFound, token, ofCustomer, "")
		requireStatusCode(t, node, http.StatusOK, token, "GET /v1/operations/"+node.StartRestore(token, "shop"), "")
	}
}

func TestEachDiffOfAStaffTokenIsAuditedWithItsTable(t *testing.T) {
	node := startShop(t)
	token, tables := node.CreateStaffToken("ada", adminapi.RoleSupport).Token, []string{"users", "salaries", "users"}
	for _, table := range tables {
		requireStatusCode(t, node, http.StatusOK, token, "GET /v1/tenants/shop/diff?from_txid=0&table="+table, "")
	}
	page, err := node.Admin.ReadAuditLog(t.Context(), adminapi.AuditQuery{Holder: "ada"}, "", 1000)
	require.NoError(t, err)
	require.Len(t, page.Records, len(tables))
	for index, record := range page.Records {
		require.Contains(t, string(record.Details), `"table":"`+tables[index]+`"`)
	}
}

func TestSupportCannotDoWhatOnlyAnAdministratorUndoes(t *testing.T) {
	node := startShop(t)
	for _, testCase := range []struct {
		role           adminapi.Role
		expectedStatus int
		expectedEvents []string
	}{
		{adminapi.RoleSupport, http.StatusForbidden, []string{"verify forbidden", "restore forbidden"}},
		{adminapi.RoleAdmin, http.StatusOK, []string{"sql started SELECT 1", "verify started", "verify ok", "restore started", "restore ok"}},
	} {
		token := node.CreateStaffToken("as-"+string(testCase.role), testCase.role).Token
		requireStatusCode(t, node, testCase.expectedStatus, token, "POST /db/shop/v2/pipeline", apitest.SelectPipeline, client.QueryTimeoutHeader+": 2h")
		requireStatusCode(t, node, testCase.expectedStatus, token, "POST /v1/tenants/shop/verify", `{"manifest":"e30="}`)
		require.NoError(t, apitest.GetError(node.Admin.DeleteTenant(t.Context(), "shop")))
		requireStatusCode(t, node, testCase.expectedStatus, token, "POST /v1/tenants/shop/restore", "")
		require.Equal(t, testCase.expectedEvents, listAuditEvents(t, node, "as-"+string(testCase.role)))
		requireStatusCode(t, node, http.StatusOK, apitest.AdminToken, "POST /v1/tenants/shop/restore", "")
	}
}
