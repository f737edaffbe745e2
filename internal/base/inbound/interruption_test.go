package inbound

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
)

func TestInterruptionIsReportedOnlyIfItCanHideARequest(t *testing.T) {
	for _, testCase := range []struct {
		lastInput             string
		isEvicted, isReported bool
	}{
		{},
		{lastInput: "\r\n"},
		{lastInput: "GET / HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n"},
		{lastInput: "POST / HTTP/1.1\r\nHo", isReported: true},
		{isEvicted: true, isReported: true},
	} {
		var isReported atomic.Bool
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			WatchConnection(request.Context(), func(uint64) { isReported.Store(true) })
		})}
		Attach(server, resource.NewPool(resource.Connections, testCapacity))
		closed, markClosed := context.WithCancel(t.Context())
		observeState := server.ConnState
		server.ConnState = func(connection net.Conn, state http.ConnState) {
			if observeState(connection, state); state == http.StateClosed {
				markClosed()
			}
		}
		listener, err := Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })

		connection := dialServer(t, listener.Addr().String())
		sendRequest(t, connection, "/")
		if testCase.isEvicted {
			for range testCapacity {
				dialServer(t, listener.Addr().String())
			}
		} else {
			_, err = io.WriteString(connection, testCase.lastInput)
			require.NoError(t, err)
			require.NoError(t, connection.Close())
		}
		<-closed.Done()
		require.Equal(t, testCase.isReported, isReported.Load(), testCase)
	}
}
