package operation_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func TestRepeatedAttemptStartsOneOperation(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].CreateTenant("shop")
	for action, body := range map[string]string{"restore": `{"txid":1}`, "fork": `{"name":"copy"}`} {
		startAttempt := func(node *apitest.Node, id string) (location string) {
			response, text := node.SendRequest(node.Handler.Gateway.Config.AdminToken,
				"POST /v1/tenants/shop/"+action, body, "Prefer: respond-async, attempt="+id)
			require.Equal(t, http.StatusAccepted, response.StatusCode, text)
			nodes[0].Handler.Operations.AwaitOperations()
			return response.Header.Get("Location")
		}
		first := startAttempt(nodes[0], "1")
		require.Equal(t, first, startAttempt(nodes[1], "1"), action)
		require.NotEqual(t, first, startAttempt(nodes[0], "2"), action)
	}
}

func TestRepeatedAttemptStartsOneOperationAcrossOwners(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	tenant := nodes[0].CreateTenant("shop")
	var locations []string
	for _, node := range nodes {
		tenant = tenant.ReplaceOwner(node)
		response, text := node.SendRequest(node.Handler.Gateway.Config.AdminToken,
			"POST /v1/tenants/shop/restore", `{"txid":1}`, "Prefer: respond-async, attempt=1")
		require.Equal(t, http.StatusAccepted, response.StatusCode, text)
		node.Handler.Operations.AwaitOperations()
		locations = append(locations, response.Header.Get("Location"))
	}
	require.Equal(t, locations[0], locations[1], "one attempt started two operations")
}

func TestRefusedRepetitionOfAnAttemptReportsNoFailure(t *testing.T) {
	fake := apitest.StartCluster(t, 2)
	tenant := fake.Nodes[0].CreateTenant("shop")
	sendAttempt := func(id string) (*http.Response, string) {
		defer fake.Nodes[0].Handler.Operations.AwaitOperations()
		return fake.Nodes[1].SendRequest(apitest.AdminToken,
			"POST /v1/tenants/shop/restore?keep_deleted=true", `{"txid":1}`, "Prefer: respond-async, attempt="+id)
	}
	first, _ := sendAttempt("1")
	tenant.ReplaceOwner(fake.Nodes[1])
	requireUnknownOutcomeInOutage := func() {
		fake.IsStoreDown.Store(true)
		defer fake.IsStoreDown.Store(false)
		_, text := sendAttempt("1")
		require.Contains(t, text, failure.OutcomeUnknown)
	}
	requireUnknownOutcomeInOutage()

	require.NoError(t, apitest.GetError(fake.Nodes[1].Admin.DeleteTenant(t.Context(), "shop")))
	repeated, text := sendAttempt("1")
	require.Equal(t, http.StatusAccepted, repeated.StatusCode, text)
	require.Equal(t, first.Header.Get("Location"), repeated.Header.Get("Location"))
	_, text = sendAttempt("2")
	require.Contains(t, text, failure.TenantNotFound)
	requireUnknownOutcomeInOutage()
}

func sendRestoreAttempt(n *apitest.Node) (*http.Response, string) {
	defer n.Handler.Operations.AwaitOperations()
	return n.SendRequest(apitest.AdminToken, "POST /v1/tenants/shop/restore", `{"txid":1}`, "Prefer: respond-async, attempt=1")
}

func TestAttemptAtTheRequestLimitHasAnUnknownOutcome(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].CreateTenant("shop")
	apitest.WaitUntilUsed(t, nodes[0].Handler.Gateway.Limits.AdminRequests, 0)
	reserved, err := nodes[0].Handler.Gateway.Limits.AdminRequests.Reserve(gateway.Scope{}, gateway.MaxAdminRequests)
	require.NoError(t, err)
	defer reserved.Release()
	for _, entry := range nodes {
		_, text := sendRestoreAttempt(entry)
		require.Contains(t, text, failure.OutcomeUnknown)
		_, text = entry.SendRequest(apitest.AdminToken, "POST /v1/tenants/shop/restore", `{"txid":1}`)
		require.Contains(t, text, failure.RateLimited)
	}
}
