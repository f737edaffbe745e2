package sqlapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestPastSQLOnAnOpenStreamIsAuditedForEachToken(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop")
	first, second := node.CreateToken("shop", adminapi.AccessOwner), node.CreateToken("shop", adminapi.AccessOwner)
	socket := node.DialSocket(t, "shop@1")
	require.Empty(t, socket.SendHello(first.Token))
	require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":0`))
	require.Empty(t, socket.SendRequest(`"type":"execute","stmt":{"sql":"BEGIN"}`))
	require.Empty(t, socket.SendHello(second.Token))
	require.Empty(t, socket.SendRequest(`"type":"execute","stmt":{"sql":"SELECT 1"}`))
	content, err := node.ReadAuditLog()
	require.NoError(t, err)
	require.Contains(t, string(content), `"action":"past_sql","actor":"token:`+second.ID)
}
