package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// pollWithoutOwner returns the status of a token's poll of its finished operation. change precedes the stop of the owner.
func pollWithoutOwner(t *testing.T, change func(*fakeNode)) int {
	nodes := startCluster(t, 2).nodes
	tenant := nodes[0].createTenant("shop")
	token := nodes[0].createToken("shop", adminapi.AccessOwner).Token
	poll := "GET " + operationsPath + nodes[0].startRestore(token, "shop") + "?wait=30s"
	nodes[0].handler.operations.awaitOperations()
	tenant.replaceOwner(nodes[1])
	change(nodes[0])
	nodes[1].handler.Close()
	nodes[1].server.Close()
	response, _ := nodes[0].sendRequest(token, poll, "")
	return response.StatusCode
}

func TestStoreAuthorizesAPollWhileTheOwnerIsDown(t *testing.T) {
	t.Parallel()
	require.Equal(t, http.StatusOK, pollWithoutOwner(t, func(*fakeNode) {}))
	for name, invalidate := range invalidations {
		require.Equal(t, http.StatusNotFound, pollWithoutOwner(t, invalidate), name)
	}
}

func TestTokenPollsWhileTheOwnerAndTheStoreAreDown(t *testing.T) {
	t.Parallel()
	var violation error
	if status := pollWithoutOwner(t, func(node *fakeNode) { node.cluster.isStoreDown.Store(true) }); status != http.StatusOK {
		violation = fmt.Errorf("the poll has status %d", status)
	}
	knownbug.ExpectFailure(t, "s43", "status 503", violation)
}
