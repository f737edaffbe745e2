package inbound

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestListenerDoesNotUseMultipathTCP(t *testing.T) {
	listener, err := Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(observedListener).Listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()
	protocol, err := unix.GetsockoptInt(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_PROTOCOL)
	require.NoError(t, err)
	require.Equal(t, unix.IPPROTO_TCP, protocol)
}
