package inbound

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
)

const testCapacity = 32

// startServer serves /OWNER. With the query "hold", a request stays protected after its header is sent.
// With "yield", the status 410 reports ShouldClose.
func startServer(t *testing.T) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		release, err := Protect(request.Context(), resource.Owner(request.URL.Path[1:]))
		if err != nil {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		defer release()
		if request.URL.RawQuery == "yield" && ShouldClose(request.Context()) {
			writer.WriteHeader(http.StatusGone)
		}
		if request.URL.RawQuery == "hold" {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}
	}))
	Attach(server.Config, resource.NewPool(resource.Connections, testCapacity))
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func dialServer(t *testing.T, address string) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	return connection
}

func sendRequest(t *testing.T, connection net.Conn, target string) int {
	t.Helper()
	_, err := fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", target)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	return response.StatusCode
}

func TestOldestConnectionOfTheLargestOwnerIsEvicted(t *testing.T) {
	for name, useConnection := range map[string]func(*testing.T, net.Conn){
		"silent":     func(*testing.T, net.Conn) {},
		"keep-alive": func(t *testing.T, connection net.Conn) { sendRequest(t, connection, "/busy") },
	} {
		t.Run(name, func(t *testing.T) {
			address := startServer(t)
			quiet, held := dialServer(t, address), dialServer(t, address)
			sendRequest(t, quiet, "/quiet")
			sendRequest(t, held, "/busy?hold")
			var connections []net.Conn
			for index := range 3 * testCapacity {
				connections = append(connections, dialServer(t, address))
				useConnection(t, connections[index])
			}
			for _, evicted := range connections[:2*testCapacity] {
				_, err := evicted.Read(make([]byte, 1))
				require.ErrorIs(t, err, io.EOF)
			}
			require.Equal(t, http.StatusOK, sendRequest(t, quiet, "/quiet"))
			require.Equal(t, http.StatusOK, sendRequest(t, dialServer(t, address), "/other"))
			require.NoError(t, held.SetDeadline(time.Now().Add(10*time.Millisecond)))
			_, err := held.Read(make([]byte, 1))
			require.ErrorContains(t, err, "timeout")
		})
	}
}

func TestRequestsOfAnOwnerHoldOnlyItsShare(t *testing.T) {
	address, heldCount := startServer(t), 0
	for range 2 * testCapacity {
		if sendRequest(t, dialServer(t, address), "/busy?hold") == http.StatusOK {
			heldCount++
		}
	}
	require.Equal(t, testCapacity*3/8, heldCount)
	require.Equal(t, http.StatusOK, sendRequest(t, dialServer(t, address), "/other"))
}

func TestOnlyAnOwnerWithSpareConnectionsIsAskedToClose(t *testing.T) {
	address := startServer(t)
	for range testCapacity * 3 / 4 {
		require.Equal(t, http.StatusOK, sendRequest(t, dialServer(t, address), "/busy?yield"))
	}
	require.Equal(t, http.StatusGone, sendRequest(t, dialServer(t, address), "/busy?yield"))
	require.Equal(t, http.StatusOK, sendRequest(t, dialServer(t, address), "/quiet?yield"))
}
