package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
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
