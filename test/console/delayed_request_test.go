package console_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestDelayedRestoreDoesNotRunAfterItsRepetitionWasRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	point := f.writeSegment(1)
	latest := f.executeSQL("INSERT INTO orders(payload) VALUES ('later')")
	status, err := f.admin.GetStatus(t.Context(), "shop")
	require.NoError(t, err)
	owner := f.FindNode(status.Owner)
	target, err := url.Parse(f.consoleURL)
	require.NoError(t, err)

	// The proxy holds the first restore and closes its connection, so that Chromium repeats it while the owner is down.
	forwarder, delayed := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
	var restoreCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Prefer"), "attempt=") || restoreCount.Add(1) > 1 {
			forwarder.ServeHTTP(writer, request)
			return
		}
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		held := request.Clone(t.Context())
		held.Body = io.NopCloser(bytes.NewReader(body))
		delayed <- held
		assert.NoError(t, owner.Kill())
		// Until the console's node has noticed that, the repetition could be sent on a dead connection and have an unknown outcome.
		_, err = client.New(target.String(), f.Info.AdminToken, client.Options{}).GetStatus(t.Context(), "shop")
		assert.Equal(t, failure.Unavailable, failure.CodeOf(err), err)
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)
	f.consoleURL = proxy.URL
	b := f.openLatestPoint(point)
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restore failed")

	require.NoError(t, owner.Start())
	require.NoError(t, owner.WaitReady(t.Context()))
	require.Equal(t, latest.Txid, f.exportTenant("shop").Txid)
	reply := httptest.NewRecorder()
	forwarder.ServeHTTP(reply, <-delayed)
	require.Equal(t, http.StatusServiceUnavailable, reply.Code, reply.Body.String())
	require.Equal(t, latest.Txid, f.exportTenant("shop").Txid)
}
