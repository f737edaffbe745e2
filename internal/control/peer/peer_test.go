package peer

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const lookupMethod Method[string, int] = "lookup"

// testNode is a process on a store. Its address outlives a restart.
type testNode struct {
	t        *testing.T
	address  Address
	store    *memstore.Store
	location *Location
	client   *Client
	server   *Server
	handler  atomic.Pointer[http.Handler]
	// servedCount counts the requests that reached a method, a connection handler or the public API.
	servedCount atomic.Int64
}

func startNode(t *testing.T, id string, store *memstore.Store) *testNode {
	node := &testNode{t: t, store: store}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(*node.handler.Load()).ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	node.address = Address{Node: id, URL: listener.URL}
	node.restart()
	return node
}

func (n *testNode) restart() {
	n.location = NewLocation(n.store)
	transport := new(http.Transport)
	n.t.Cleanup(transport.CloseIdleConnections)
	n.client = NewClient(n.t.Context(), n.location, ClientOptions{Transport: transport, DialTCP: new(net.Dialer).DialContext, Secret: "secret"})
	n.server = NewServer(n.address.Node, "secret", n.location, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { n.servedCount.Add(1) }))
	lookupMethod.Handle(n.server, func(_ context.Context, key string) (int, error) {
		n.servedCount.Add(1)
		if key == "absent" {
			return 0, failure.NewMissing(key)
		}
		return len(key), nil
	})
	n.server.HandleConnections(func(connection net.Conn) {
		defer connection.Close()
		n.servedCount.Add(1)
		_, _ = io.CopyN(connection, connection, 4)
	})
	n.handler.Store(new(http.Handler(n.server)))
}

func startServer(t *testing.T) (*Client, Address) {
	store := memstore.New()
	return startNode(t, "caller", store).client, startNode(t, "receiver", store).address
}

func TestCallsCarryResultsAndCodedErrors(t *testing.T) {
	client, address := startServer(t)
	length, err := lookupMethod.Call(t.Context(), client, address, "key")
	require.NoError(t, err)
	require.Equal(t, 3, length)
	_, err = lookupMethod.Call(t.Context(), client, address, "absent")
	require.Equal(t, failure.ObjectMissing, failure.CodeOf(err))
	require.Equal(t, "absent", failure.From(err).Key)
}

func TestDialedConnectionOutlivesItsContext(t *testing.T) {
	client, address := startServer(t)
	ctx, cancel := context.WithCancel(t.Context())
	connection, err := client.Dial(ctx, address)
	cancel()
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "ping")
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, "ping", string(reply))
}

func TestWrongSecretOrReceiverIsRefused(t *testing.T) {
	for expected, change := range map[failure.Code]func(*Client, *Address){
		failure.Unauthorized: func(client *Client, _ *Address) { client.options.Secret = "other" },
		failure.Unavailable:  func(_ *Client, address *Address) { address.Node = "former-receiver" },
	} {
		client, address := startServer(t)
		change(client, &address)
		_, err := lookupMethod.Call(t.Context(), client, address, "key")
		require.Equal(t, expected, failure.CodeOf(err))
		_, err = client.Dial(t.Context(), address)
		require.Equal(t, expected, failure.CodeOf(err))
	}
}

func TestCallOnceTellsAnUnknownMethodFromALostReply(t *testing.T) {
	store := memstore.New()
	caller, receiver := startNode(t, "caller", store), startNode(t, "receiver", store)
	const abortMethod Method[string, int] = "abort"
	_, err := abortMethod.CallOnce(t.Context(), caller.client, receiver.address, "key")
	require.ErrorIs(t, err, delivery.ErrNotSent)

	abortMethod.Handle(receiver.server, func(context.Context, string) (int, error) {
		receiver.servedCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	_, err = abortMethod.CallOnce(t.Context(), caller.client, receiver.address, "key")
	require.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
	require.NotErrorIs(t, err, delivery.ErrNotSent)
	require.EqualValues(t, 1, receiver.servedCount.Load())
}
