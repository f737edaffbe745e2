package service

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestSilentEntryNodeLosesItsRequestsAndGetsNoMore(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer silent.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer healthy.Close()
	s, err := Connect("", devcluster.Info{
		Store: devcluster.StoreInfo{URL: emulator.FormatStoreURL("bucket/prefix", healthy.URL)},
		Nodes: []devcluster.NodeInfo{{ID: "silent", URL: silent.URL}, {ID: "healthy", URL: healthy.URL}},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	checks.Go(func() { s.checkEntryNodes(ctx) })

	err = s.Nodes[0].pool.sendRequest(ctx, []byte("GET / HTTP/1.1\r\nHost: test\r\n\r\n"), new(bytes.Buffer))
	assert.Equal(t, failure.OutcomeUnknown, failure.CodeOf(err))
	for range 100 {
		require.Equal(t, "healthy", s.ChooseNode().ID)
	}
}
