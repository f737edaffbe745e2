package peer

import (
	"context"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

const lookupMethod Method[string, int] = "lookup"

func startServer(t *testing.T) (*Client, Address) {
	t.Helper()
	server := NewServer("receiver", "secret")
	lookupMethod.Handle(server, func(_ context.Context, key string) (int, error) {
		if key == "absent" {
			return 0, failure.NewMissing(key)
		}
		return len(key), nil
	})
	server.HandleConnections(func(connection net.Conn) {
		defer connection.Close()
		_, _ = io.CopyN(connection, connection, 4)
	})
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	return &Client{Transport: listener.Client().Transport, DialTCP: new(net.Dialer).DialContext, Secret: "secret"}, Address{Node: "receiver", URL: listener.URL}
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
		failure.Unauthorized: func(client *Client, _ *Address) { client.Secret = "other" },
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
