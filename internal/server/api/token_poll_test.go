package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// preparePollWithoutOwner returns a poll of a token's finished operation, its node and that token. change precedes the stop of the owner.
func preparePollWithoutOwner(t *testing.T, change func(*fakeNode)) (poll func(token string) int, _ *fakeNode, token string) {
	nodes := startCluster(t, 2).nodes
	tenant := nodes[0].createTenant("shop")
	token = nodes[0].createToken("shop", adminapi.AccessOwner).Token
	target := "GET " + operationsPath + nodes[0].startRestore(token, "shop") + "?wait=30s"
	nodes[0].handler.operations.awaitOperations()
	tenant.replaceOwner(nodes[1])
	change(nodes[0])
	nodes[1].handler.Close()
	nodes[1].server.Close()
	return func(token string) int {
		response, _ := nodes[0].sendRequest(token, target, "")
		return response.StatusCode
	}, nodes[0], token
}

func pollWithoutOwner(t *testing.T, change func(*fakeNode)) int {
	poll, _, token := preparePollWithoutOwner(t, change)
	return poll(token)
}

func TestStoreAuthorizesAPollWhileTheOwnerIsDown(t *testing.T) {
	t.Parallel()
	require.Equal(t, http.StatusOK, pollWithoutOwner(t, func(*fakeNode) {}))
	for name, invalidate := range invalidations {
		require.Equal(t, http.StatusNotFound, pollWithoutOwner(t, invalidate), name)
	}
}

// The token may have been revoked, and the result may hold a fork's token.
func TestPollOfATokenIsRefusedWhileTheOwnerAndTheStoreAreDown(t *testing.T) {
	t.Parallel()
	poll, node, token := preparePollWithoutOwner(t, func(node *fakeNode) { node.cluster.isStoreDown.Store(true) })
	require.Equal(t, http.StatusServiceUnavailable, poll(token))
	require.Equal(t, http.StatusOK, poll(adminToken))
	node.cluster.isStoreDown.Store(false)
	require.Equal(t, http.StatusOK, poll(token))
}
