package operation_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/operation"
)

func TestOperationIsHiddenFromATokenThatTheCurrentOwnerRefuses(t *testing.T) {
	for name, invalidate := range apitest.Invalidations {
		for ownerIndex := range 2 {
			nodes := apitest.StartCluster(t, 2).Nodes
			tenant := nodes[0].CreateTenant("shop")
			token := nodes[0].CreateToken("shop", adminapi.AccessOwner).Token
			poll := "GET " + operation.OperationsPath + nodes[0].StartRestore(token, "shop") + "?wait=30s"
			requireStatus := func(expected int) {
				for _, node := range nodes {
					response, body := node.SendRequest(token, poll, "")
					require.Equal(t, expected, response.StatusCode, "%s: %s", name, body)
				}
			}
			requireStatus(http.StatusOK)
			if ownerIndex > 0 {
				tenant.ReplaceOwner(nodes[ownerIndex])
			}
			requireStatus(http.StatusOK)
			invalidate(nodes[0])
			requireStatus(http.StatusNotFound)
		}
	}
}

// preparePollWithoutOwner returns a poll of a token's finished operation, its node and that token. change precedes the stop of the owner.
func preparePollWithoutOwner(t *testing.T, change func(*apitest.Node)) (poll func(token string) int, _ *apitest.Node, token string) {
	nodes := apitest.StartCluster(t, 2).Nodes
	tenant := nodes[0].CreateTenant("shop")
	token = nodes[0].CreateToken("shop", adminapi.AccessOwner).Token
	target := "GET " + operation.OperationsPath + nodes[0].StartRestore(token, "shop") + "?wait=30s"
	nodes[0].Handler.Operations.AwaitOperations()
	tenant.ReplaceOwner(nodes[1])
	change(nodes[0])
	nodes[1].Handler.Close()
	nodes[1].Server.Close()
	return func(token string) int {
		response, _ := nodes[0].SendRequest(token, target, "")
		return response.StatusCode
	}, nodes[0], token
}

func pollWithoutOwner(t *testing.T, change func(*apitest.Node)) int {
	poll, _, token := preparePollWithoutOwner(t, change)
	return poll(token)
}

func TestStoreAuthorizesAPollWhileTheOwnerIsDown(t *testing.T) {
	t.Parallel()
	require.Equal(t, http.StatusOK, pollWithoutOwner(t, func(*apitest.Node) {}))
	for name, invalidate := range apitest.Invalidations {
		require.Equal(t, http.StatusNotFound, pollWithoutOwner(t, invalidate), name)
	}
}

// The token may have been revoked, and the result may hold a fork's token.
func TestPollOfATokenIsRefusedWhileTheOwnerAndTheStoreAreDown(t *testing.T) {
	t.Parallel()
	poll, node, token := preparePollWithoutOwner(t, func(node *apitest.Node) { node.Cluster.IsStoreDown.Store(true) })
	require.Equal(t, http.StatusServiceUnavailable, poll(token))
	require.Equal(t, http.StatusOK, poll(apitest.AdminToken))
	node.Cluster.IsStoreDown.Store(false)
	require.Equal(t, http.StatusOK, poll(token))
}
