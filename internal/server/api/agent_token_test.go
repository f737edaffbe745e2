package api_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestAgentTokenReachesOnlyTheRoutesOfAnAgentUnderItsPrefix(t *testing.T) {
	cluster := apitest.StartCluster(t, 2)
	entry := cluster.Nodes[0]
	token, err := entry.Admin.CreateAgentToken(t.Context(), adminapi.AgentTokenRequest{NamePrefix: "shop"})
	require.NoError(t, err)
	feeding := []string{"register_source", "read_page_hashes", "stage_pages", "commit_transactions", "report_cutover", "send_heartbeat"}
	for name, expected := range map[string][]string{"shop": feeding, "shop-2": feeding, "sho": {"send_heartbeat"}} {
		cluster.Nodes[1].CreateTenant(name)
		var permitted []string
		for _, route := range listProtectedEndpoints(entry.Handler) {
			target, body := apitest.BuildSampleRequest(route, name, "unknown")
			if response, _ := entry.SendRequest(token.Token, target, body); response.StatusCode != http.StatusForbidden {
				permitted = append(permitted, route.Name)
			}
		}
		assert.ElementsMatch(t, expected, permitted, name)
	}
	socket := entry.DialSocket(t, "shop")
	if socket.SendHello(token.Token) == "" {
		assert.NotEmpty(t, socket.SendRequest(`"type":"open_stream","stream_id":1`)+
			socket.SendRequest(`"type":"execute","stream_id":1,"stmt":{"sql":"SELECT 1"}`))
	}
}
