package inbound

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what the kernel buffers for a client that does not read. It would
// otherwise take 4 MiB of each response, which counts against the cgroup but has no reservation.
const maxUnsentBytes = 128 << 10

// Listen opens a listener whose connections buffer at most maxUnsentBytes beyond the data in flight.
func Listen(ctx context.Context, network, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			// Accepted sockets inherit the option. Some sandboxes lack it, and work without it.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}}
	// Go listens with Multipath TCP by default, and such a socket does not apply the option to a TCP client.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return observedListener{listener}, nil
}

type observedListener struct{ net.Listener }

func (l observedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return &observedConnection{TCPConn: socket}, nil
	}
	return connection, err
}

// observedConnection shows an incomplete header, which http.Server does not report.
type observedConnection struct {
	*net.TCPConn
	hasInput atomic.Bool
}

func (c *observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.TCPConn.Read(buffer)
	if len(bytes.TrimLeft(buffer[:byteCount], "\r\n")) > 0 { // An empty line may follow a body.
		c.hasInput.Store(true)
	}
	return byteCount, err
}
