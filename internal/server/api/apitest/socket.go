package apitest

import (
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

type Socket struct {
	t *testing.T
	*websocket.Conn
}

func (n *Node) DialSocket(t *testing.T, database string) Socket {
	socket, upgrade, err := new(websocket.Dialer).Dial("ws://"+n.Server.Listener.Addr().String()+"/db/"+database, nil)
	require.NoError(t, err)
	require.NoError(t, upgrade.Body.Close())
	t.Cleanup(func() { _ = socket.Close() })
	return Socket{t, socket}
}

// ExchangeMessage returns the error code of the reply.
func (s Socket) ExchangeMessage(message string) failure.Code {
	var reply struct{ Error struct{ Code failure.Code } }
	require.NoError(s.t, s.WriteMessage(websocket.TextMessage, []byte(message)))
	require.NoError(s.t, s.ReadJSON(&reply))
	return reply.Error.Code
}

func (s Socket) SendHello(token string) failure.Code {
	return s.ExchangeMessage(`{"type":"hello","jwt":"` + token + `"}`)
}

func (s Socket) SendRequest(fields string) failure.Code {
	return s.ExchangeMessage(`{"type":"request","request":{` + fields + `}}`)
}
