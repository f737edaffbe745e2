package inbound

import (
	"context"
	"net"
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
	return config.Listen(ctx, network, address)
}
