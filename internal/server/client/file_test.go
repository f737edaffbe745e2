package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/failure"
)

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestExportIsUnavailableAfterAResetButNotAfterAnOutputError(t *testing.T) {
	for outputError, expected := range map[error]failure.Code{nil: failure.Unavailable, syscall.ENOSPC: failure.Internal} {
		connections := make(chan *net.TCPConn, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if connection, _, err := http.NewResponseController(w).Hijack(); assert.NoError(t, err) {
				connections <- connection.(*net.TCPConn)
				_, _ = connection.Write([]byte("HTTP/1.1 200 OK\r\nContent-Length: 4096\r\n\r\nS"))
			}
		}))
		_, err := New(server.URL, "token", Options{}).ExportTenant(t.Context(), "shop", writerFunc(func(data []byte) (int, error) {
			connection := <-connections
			assert.NoError(t, connection.SetLinger(0))
			assert.NoError(t, connection.Close())
			return len(data), outputError
		}))
		server.Close()
		assert.Equal(t, expected, failure.CodeOf(err), "%v", err)
	}
}
