package network

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectHosts(t *testing.T, n *Network) (dialer *Endpoint, dialed, accepted net.Conn) {
	listener, err := n.NewEndpoint("b").Listen(t.Context(), "tcp", "b:1")
	require.NoError(t, err)
	dialer = n.NewEndpoint("a")
	dialed, err = dialer.Dial(t.Context(), "tcp", "b:1")
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	return dialer, dialed, accepted
}

func TestBlockedLinkDelaysDataAndTheEndOfAProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		dialer, dialed, accepted := connectHosts(t, n)
		unblock := n.Block(Link{From: "a", To: "b"})
		for _, text := range []string{"one", "two"} {
			_, err := io.WriteString(dialed, text)
			require.NoError(t, err)
		}
		dialer.Close()

		require.NoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, accepted.SetReadDeadline(time.Time{}))
		time.AfterFunc(time.Minute, unblock)
		received, err := io.ReadAll(accepted)
		require.NoError(t, err)
		assert.Equal(t, "onetwo", string(received))
	})
}

func TestDialIsRefusedWithoutListenerAndWaitsInAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		_, err := n.NewEndpoint("a").Dial(t.Context(), "tcp", "b:1")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		n.Block(Link{From: "b", To: "a"})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = n.NewEndpoint("a").Dial(ctx, "tcp", "b:1")
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestResetDiscardsDataInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		_, dialed, accepted := connectHosts(t, n)
		_, err := io.WriteString(dialed, "lost")
		require.NoError(t, err)
		n.ResetConnections("b")
		_, err = accepted.Read(make([]byte, 4))
		assert.ErrorIs(t, err, syscall.ECONNRESET)
	})
}
