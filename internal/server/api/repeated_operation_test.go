package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/attempt"
)

func TestRepeatedAttemptStartsOneOperation(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[0].createTenant("shop")
	for action, body := range map[string]string{"restore": `{"txid":1}`, "fork": `{"name":"copy"}`} {
		startAttempt := func(node *fakeNode, id string) (location string) {
			response, text := node.sendRequest(node.handler.options.Config.AdminToken,
				"POST /v1/tenants/shop/"+action, body, "Prefer: respond-async, attempt="+id)
			require.Equal(t, http.StatusAccepted, response.StatusCode, text)
			nodes[0].handler.operations.awaitOperations()
			return response.Header.Get("Location")
		}
		first := startAttempt(nodes[0], "1")
		require.Equal(t, first, startAttempt(nodes[1], "1"), action)
		require.NotEqual(t, first, startAttempt(nodes[0], "2"), action)
	}
}

func TestRepeatedAttemptStartsOneOperationAcrossOwners(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	tenant := nodes[0].createTenant("shop")
	var locations []string
	for _, node := range nodes {
		tenant = tenant.replaceOwner(node)
		response, text := node.sendRequest(node.handler.options.Config.AdminToken,
			"POST /v1/tenants/shop/restore", `{"txid":1}`, "Prefer: respond-async, attempt=1")
		require.Equal(t, http.StatusAccepted, response.StatusCode, text)
		node.handler.operations.awaitOperations()
		locations = append(locations, response.Header.Get("Location"))
	}
	require.Equal(t, locations[0], locations[1], "one attempt started two operations")
}

func TestRefusedRepetitionOfAnAttemptReportsNoFailure(t *testing.T) {
	fake := startCluster(t, 2)
	tenant := fake.nodes[0].createTenant("shop")
	sendAttempt := func(id string) (*http.Response, string) {
		defer fake.nodes[0].handler.operations.awaitOperations()
		return fake.nodes[1].sendRequest(adminToken,
			"POST /v1/tenants/shop/restore?keep_deleted=true", `{"txid":1}`, "Prefer: respond-async, attempt="+id)
	}
	first, _ := sendAttempt("1")
	tenant.replaceOwner(fake.nodes[1])
	requireUnknownOutcomeInOutage := func() {
		fake.isStoreDown.Store(true)
		defer fake.isStoreDown.Store(false)
		_, text := sendAttempt("1")
		require.Contains(t, text, failure.OutcomeUnknown)
	}
	requireUnknownOutcomeInOutage()

	require.NoError(t, getError(fake.nodes[1].admin.DeleteTenant(t.Context(), "shop")))
	repeated, text := sendAttempt("1")
	require.Equal(t, http.StatusAccepted, repeated.StatusCode, text)
	require.Equal(t, first.Header.Get("Location"), repeated.Header.Get("Location"))
	_, text = sendAttempt("2")
	require.Contains(t, text, failure.TenantNotFound)
	requireUnknownOutcomeInOutage()
}

func (n *fakeNode) sendRestoreAttempt() (*http.Response, string) {
	defer n.handler.operations.awaitOperations()
	return n.sendRequest(adminToken, "POST /v1/tenants/shop/restore", `{"txid":1}`, "Prefer: respond-async, attempt=1")
}

func TestAttemptAtTheRequestLimitHasAnUnknownOutcome(t *testing.T) {
	nodes := startCluster(t, 2).nodes
	nodes[0].createTenant("shop")
	nodes[0].handler.limits.adminRequests.waitUntilUsed(t, 0)
	reserved, err := nodes[0].handler.limits.adminRequests.reserve(scope{}, maxAdminRequests)
	require.NoError(t, err)
	defer reserved.release()
	for _, entry := range nodes {
		_, text := entry.sendRestoreAttempt()
		require.Contains(t, text, failure.OutcomeUnknown)
		_, text = entry.sendRequest(adminToken, "POST /v1/tenants/shop/restore", `{"txid":1}`)
		require.Contains(t, text, failure.RateLimited)
	}
}

func (n *fakeNode) ClaimAttempt(ctx context.Context, digest attempt.Digest, proposed adminapi.Operation) (adminapi.Operation, error) {
	if n.cluster.isStoreDown.Load() {
		return adminapi.Operation{}, failure.Errorf(failure.Unavailable, "the store is down")
	}
	return attempt.ClaimOperation(ctx, n.cluster.store, digest, proposed)
}

func (n *fakeNode) ReadAttempt(ctx context.Context, digest attempt.Digest) (adminapi.Operation, error) {
	if n.cluster.isStoreDown.Load() {
		return adminapi.Operation{}, failure.Errorf(failure.Unavailable, "the store is down")
	}
	return attempt.ReadOperation(ctx, n.cluster.store, digest)
}
