package gateway_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func waitUntilReserved(t *testing.T, memory *resource.Pool, minBytes, maxBytes int64) {
	t.Helper()
	require.Eventually(t, func() bool {
		reserved := memory.GetUsage().Reserved
		return minBytes <= reserved && reserved <= maxBytes
	}, 30*time.Second, time.Millisecond)
}

func TestStalledUploadsHoldOnlyWhatHasArrived(t *testing.T) {
	const uploadCount, sentBytes = 16, 68_000
	node := apitest.StartCluster(t, 1).Nodes[0]
	memory := node.Handler.Gateway.Resources.Memory
	node.CreateTenant("other")
	var connections []net.Conn
	for index := range uploadCount {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.Server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
		framing := []string{"Content-Length: 33000000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nffffff\r\n"}[index%2]
		_, err = fmt.Fprintf(connection, "POST /db/busy%d/v3/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s%s",
			index%2, apitest.AdminToken, framing, strings.Repeat(" ", sentBytes))
		require.NoError(t, err)
	}
	waitUntilReserved(t, memory, uploadCount*2*sentBytes, uploadCount*3*sentBytes)
	require.NoError(t, apitest.GetError(node.Admin.ExecuteSQL(t.Context(), "other", "SELECT length(?)", make([]byte, 1<<20))))
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	waitUntilReserved(t, memory, 0, 0)
}

func TestEntryNodeAndOwnerEachChargeARequest(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[1].CreateTenant("shop")
	for _, node := range nodes {
		memory := node.Handler.Gateway.Resources.Memory
		memory.SetCapacity(1 << 20)
		apitest.RequireCode(t, failure.RateLimited, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT ?", make([]byte, 400_000))))
		memory.SetCapacity(1 << 30)
		require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "SELECT ?", make([]byte, 400_000))))
		waitUntilReserved(t, memory, 0, 0)
	}
}

func TestEntryNodeOfASocketRefusesAResponseBeyondItsMemory(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[1].CreateTenant("shop")
	socket, upgrade, err := new(websocket.Dialer).Dial("ws://"+nodes[0].Server.Listener.Addr().String()+"/db/shop", nil)
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, upgrade.Body.Close())
	requireReply := func(message string, expected failure.Code) {
		t.Helper()
		var reply struct{ Error struct{ Code failure.Code } }
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(message)))
		require.NoError(t, socket.ReadJSON(&reply))
		require.Equal(t, expected, reply.Error.Code)
	}
	const query = `{"type":"request","request_id":2,
		"request":{"type":"execute","stream_id":0,"stmt":{"sql":"SELECT zeroblob(6000000)"}}}`
	requireReply(`{"type":"hello","jwt":"`+apitest.AdminToken+`"}`, "")
	requireReply(`{"type":"request","request_id":1,"request":{"type":"open_stream","stream_id":0}}`, "")
	memory := nodes[0].Handler.Gateway.Resources.Memory
	memory.SetCapacity(4 << 20)
	requireReply(query, failure.OutcomeUnknown)
	memory.SetCapacity(1 << 30)
	requireReply(query, "")
}

func TestForwardingReservesADescriptor(t *testing.T) {
	nodes := apitest.StartCluster(t, 2).Nodes
	nodes[0].CreateTenant("local")
	nodes[1].CreateTenant("remote")
	nodes[0].Handler.Gateway.Resources.Descriptors.SetCapacity(0)
	apitest.RequireCode(t, failure.RateLimited, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "remote", "SELECT 1")))
	require.NoError(t, apitest.GetError(nodes[0].Admin.ExecuteSQL(t.Context(), "local", "SELECT 1")))
}

func TestRefusalReachesAClientThatWritesItsWholeBodyFirst(t *testing.T) {
	const bodyBytes = 30 << 20
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.Handler.Gateway.Resources.Memory.SetCapacity(8 << 20)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.Server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /db/shop/v3/pipeline HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n"+
		"Content-Length: %d\r\n\r\n%s", apitest.AdminToken, bodyBytes, strings.Repeat(" ", bodyBytes))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
}
