package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

type testSocket struct {
	t *testing.T
	*websocket.Conn
}

func (n *fakeNode) dialSocket(t *testing.T, database string) testSocket {
	socket, upgrade, err := new(websocket.Dialer).Dial("ws://"+n.server.Listener.Addr().String()+"/db/"+database, nil)
	require.NoError(t, err)
	require.NoError(t, upgrade.Body.Close())
	t.Cleanup(func() { _ = socket.Close() })
	return testSocket{t, socket}
}

// exchangeMessage returns the error code of the reply.
func (s testSocket) exchangeMessage(message string) failure.Code {
	var reply struct{ Error struct{ Code failure.Code } }
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(message)))
	require.NoError(s.t, s.ReadJSON(&reply))
	return reply.Error.Code
}

func (s testSocket) sendHello(token string) failure.Code {
	return s.exchangeMessage(`{"type":"hello","jwt":"` + token + `"}`)
}

func (s testSocket) sendRequest(fields string) failure.Code {
	return s.exchangeMessage(`{"type":"request","request":{` + fields + `}}`)
}

// startUpload sends a request whose body never ends.
func (n *fakeNode) startUpload(t *testing.T, token, path string) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.server.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n{", path, token)
	require.NoError(t, err)
	return connection
}

func (n *fakeNode) revokeAllTokens(name string) {
	require.NoError(n.cluster.t, getError(n.admin.RevokeTokens(n.cluster.t.Context(), name, adminapi.RevokeRequest{All: true})))
}

// replaceOwner is a move after which the former owner's object keeps its state.
func (f *fakeTenant) replaceOwner(owner *fakeNode) *fakeTenant {
	defer f.cluster.lock()()
	moved := &fakeTenant{cluster: f.cluster, id: f.id, name: f.name, fixture: f.fixture, owner: owner}
	f.cluster.tenants[f.name] = moved
	return moved
}

// invalidations make the tokens of the tenant "shop" invalid.
var invalidations = map[string]func(*fakeNode){
	"revocation": func(n *fakeNode) { n.revokeAllTokens("shop") },
	"deletion": func(n *fakeNode) {
		require.NoError(n.cluster.t, getError(n.admin.DeleteTenant(n.cluster.t.Context(), "shop")))
	},
}

func TestOperationIsHiddenFromATokenThatTheCurrentOwnerRefuses(t *testing.T) {
	for name, invalidate := range invalidations {
		for ownerIndex := range 2 {
			nodes := startCluster(t, 2).nodes
			tenant := nodes[0].createTenant("shop")
			token := nodes[0].createToken("shop", adminapi.AccessOwner).Token
			poll := "GET " + operationsPath + nodes[0].startRestore(token, "shop") + "?wait=30s"
			requireStatus := func(expected int) {
				for _, node := range nodes {
					response, body := node.sendRequest(token, poll, "")
					require.Equal(t, expected, response.StatusCode, "%s: %s", name, body)
				}
			}
			requireStatus(http.StatusOK)
			if ownerIndex > 0 {
				tenant.replaceOwner(nodes[ownerIndex])
			}
			requireStatus(http.StatusOK)
			invalidate(nodes[0])
			requireStatus(http.StatusNotFound)
		}
	}
}

func TestEachFetchOfACursorIsAuthorized(t *testing.T) {
	const fetch = `"type":"fetch_cursor","cursor_id":0,"max_count":1`
	for name, invalidate := range invalidations {
		for entryIndex := range 2 {
			nodes := startCluster(t, 2).nodes
			nodes[0].createTenant("shop")
			nodes[0].createTenant("other")
			token, socket := nodes[0].createToken("shop", adminapi.AccessReadOnly).Token, nodes[entryIndex].dialSocket(t, "shop")
			require.Empty(t, socket.sendHello(token))
			require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
			require.Empty(t, socket.sendRequest(`"type":"open_cursor","batch":{"steps":[{"stmt":{"sql":"VALUES (1), (2)"}}]}`))
			require.Empty(t, socket.sendHello(nodes[0].createToken("other", adminapi.AccessOwner).Token))
			require.Equal(t, failure.Forbidden, socket.sendRequest(fetch))
			require.Empty(t, socket.sendHello(token))
			require.Empty(t, socket.sendRequest(fetch))
			invalidate(nodes[0])
			require.Contains(t, []failure.Code{failure.Unauthorized, failure.TenantNotFound}, socket.sendRequest(fetch), name)
		}
	}
}

func TestRevokedTokenHoldsNoRequestSlot(t *testing.T) {
	for entryIndex := range 2 {
		nodes := startCluster(t, 2, "max_tenant_requests=1").nodes
		entry := nodes[entryIndex]
		nodes[0].createTenant("shop")
		revoked := entry.createToken("shop", adminapi.AccessReadWrite).Token
		entry.revokeAllTokens("shop")
		upload := entry.startUpload(t, revoked, "/db/shop/v2/pipeline")
		require.NoError(t, upload.SetReadDeadline(time.Now().Add(30*time.Second)))
		response, err := http.ReadResponse(bufio.NewReader(upload), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
		entry.startUpload(t, revoked, "/db/shop/v2/pipeline")
		valid := entry.newClient(entry.createToken("shop", adminapi.AccessReadWrite).Token)
		require.NoError(t, getError(valid.ExecuteSQL(t.Context(), "shop", "SELECT 1")))
		require.Equal(t, failure.Unauthorized, entry.dialSocket(t, "shop").sendHello(revoked))
	}
}

func TestRefusedTokenWorksAgainAfterAnUndeletion(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	tenant := node.createTenant("shop")
	token := node.createToken("shop", adminapi.AccessReadWrite).Token
	invalidations["deletion"](node)
	require.Empty(t, node.dialSocket(t, "shop").sendHello(token))
	requireCode(t, failure.TenantNotFound, getError(node.newClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
	tenant.deletedAt.Store(nil)
	require.NoError(t, getError(node.newClient(token).ExecuteSQL(t.Context(), "shop", "SELECT 1")))
}

func TestFencedOwnerRefusesNothingFromItsOutdatedTenant(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	other := node.createTenant("other")
	token := node.createToken("other", adminapi.AccessOwner)
	node.createTenant("shop").statusError, node.handler.routeTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond
	requireCode(t, failure.Unavailable, getError(node.admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{ID: token.ID})))
	response, _ := node.sendRequest(adminToken, "POST /v1/tenants/shop/fork?expected_id="+other.id.String(), `{"name":"copy"}`)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestPastSQLOnAnOpenStreamIsAuditedForEachToken(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop")
	first, second := node.createToken("shop", adminapi.AccessOwner), node.createToken("shop", adminapi.AccessOwner)
	socket := node.dialSocket(t, "shop@1")
	require.Empty(t, socket.sendHello(first.Token))
	require.Empty(t, socket.sendRequest(`"type":"open_stream","stream_id":0`))
	require.Empty(t, socket.sendRequest(`"type":"execute","stmt":{"sql":"BEGIN"}`))
	require.Empty(t, socket.sendHello(second.Token))
	require.Empty(t, socket.sendRequest(`"type":"execute","stmt":{"sql":"SELECT 1"}`))
	content, err := os.ReadFile(node.handler.auditLog.path)
	require.NoError(t, err)
	require.Contains(t, string(content), `"action":"past_sql","actor":"token:`+second.ID)
}
