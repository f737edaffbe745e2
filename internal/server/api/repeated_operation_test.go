package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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
	var violation error
	if locations[0] != locations[1] {
		violation = fmt.Errorf("one attempt started two operations: %q", locations)
	}
	knownbug.ExpectFailure(t, "n1659", "one attempt started two operations", violation)
}
