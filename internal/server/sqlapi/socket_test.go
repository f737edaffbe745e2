package sqlapi_test

import (
	"context"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestStopWaitsForTheQueuedMessagesOfASocket(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	fixture := node.CreateTenant("shop").Fixture
	writer := fixture.OpenSession(t)
	require.NoError(t, writer.ExecuteScript(t.Context(), "CREATE TABLE queued(value); BEGIN IMMEDIATE"))
	socket, initialTxid := node.DialSocket(t, "shop"), fixture.Store.Position().Txid
	require.Empty(t, socket.SendHello(apitest.AdminToken))
	require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":0`))
	for range 10 {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"type":"request","request":{"type":"execute",`+
			`"stmt":{"sql":"INSERT INTO queued SELECT count(*) FROM generate_series(1, 100000)"}}}`)))
	}
	// The inserts wait for the write lock, and this reply shows that the node has read them.
	require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":1`))
	context.AfterFunc(node.Handler.Gateway.Running.Context(), writer.Close)
	node.Handler.WaitForRunningCalls(t.Context())
	require.Equal(t, initialTxid+10, fixture.Store.Position().Txid)
}

func TestMessageWithinTheLimitRunsThroughEveryNode(t *testing.T) {
	nodes := apitest.StartCluster(t, 2, "max_request_bytes=1MiB").Nodes
	nodes[0].CreateTenant("shop")
	text := strings.Repeat("x", 600_000)
	for _, node := range nodes {
		socket := node.DialSocket(t, "shop")
		require.Empty(t, socket.SendHello(node.CreateToken("shop", adminapi.AccessReadOnly).Token))
		require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":0`))
		require.Empty(t, socket.SendRequest(`"type":"store_sql","sql_id":1,"sql":"SELECT length(?) AS n --`+text+`"`))
		require.Empty(t, socket.SendRequest(`"type":"execute","stmt":{"sql_id":1,"args":[{"type":"text","value":"`+text+`"}]}`))
	}
}

func TestEachFetchOfACursorIsAuthorized(t *testing.T) {
	const fetch = `"type":"fetch_cursor","cursor_id":0,"max_count":1`
	for name, invalidate := range apitest.Invalidations {
		for entryIndex := range 2 {
			nodes := apitest.StartCluster(t, 2).Nodes
			nodes[0].CreateTenant("shop")
			nodes[0].CreateTenant("other")
			token, socket := nodes[0].CreateToken("shop", adminapi.AccessReadOnly).Token, nodes[entryIndex].DialSocket(t, "shop")
			require.Empty(t, socket.SendHello(token))
			require.Empty(t, socket.SendRequest(`"type":"open_stream","stream_id":0`))
			require.Empty(t, socket.SendRequest(`"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"VALUES (1), (2)"}}]}`))
			require.Empty(t, socket.SendHello(nodes[0].CreateToken("other", adminapi.AccessOwner).Token))
			require.Equal(t, failure.Forbidden, socket.SendRequest(fetch))
			require.Empty(t, socket.SendHello(token))
			require.Empty(t, socket.SendRequest(fetch))
			invalidate(nodes[0])
			require.Contains(t, []failure.Code{failure.Unauthorized, failure.TenantNotFound}, socket.SendRequest(fetch), name)
		}
	}
}
