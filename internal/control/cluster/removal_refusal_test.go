package cluster

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestRemovalRefusesANodeThatAnswersWithAnError(t *testing.T) {
	store := memstore.New()
	startServer := func(node, secret string, store objectstore.Store) *httptest.Server {
		server := httptest.NewServer(peer.NewServer(node, secret, peer.NewLocation(store), http.NotFoundHandler()))
		t.Cleanup(server.Close)
		return server
	}
	stopped := startServer("subject", "secret", store)
	stopped.Close()
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadGateway)
	}))
	defer gateway.Close()
	unrouted := httptest.NewServer(http.NotFoundHandler())
	defer unrouted.Close()

	for name, example := range map[string]struct{ url, expectedRefusal string }{
		"other secret":          {startServer("subject", "rotated", store).URL, "cluster_secret"},
		"untrusted certificate": {untrusted.URL, "certificate"},
		"plaintext port":        {strings.Replace(gateway.URL, "http:", "https:", 1), "TLS"},
		"TLS port":              {strings.Replace(untrusted.URL, "https:", "http:", 1), "400"},
		"stopped":               {stopped.URL, ""},
		"stopped behind proxy":  {gateway.URL, ""},
		"proxy without a route": {unrouted.URL, ""},
		"other node":            {startServer("other", "secret", store).URL, ""},
		"other store":           {startServer("subject", "secret", memstore.New()).URL, ""},
	} {
		t.Run(name, func(t *testing.T) {
			record := Record{Address: peer.Address{Node: "subject", URL: example.url}}
			_, err := NewMembership(store, nil, record).Register(t.Context(), func(*Record) {})
			require.NoError(t, err)
			options := peer.ClientOptions{Transport: &http.Transport{DisableKeepAlives: true}, Secret: "secret"}
			client := peer.NewClient(t.Context(), peer.NewLocation(store), options)
			membership := NewMembership(store, client, Record{Address: peer.Address{Node: "caller"}})

			require.Equal(t, example.expectedRefusal != "", membership.IsRunning(t.Context(), "subject"))
			err = membership.RemoveNode(t.Context(), "subject")
			require.Equal(t, example.expectedRefusal == "", membership.IsRemoved(t.Context(), "subject"), err)
			if example.expectedRefusal != "" {
				require.Equal(t, failure.Conflict, failure.CodeOf(err))
				require.ErrorContains(t, err, example.expectedRefusal)
			}
		})
	}
}

func TestRemovalRefusesARunningNodeOfAnEarlierRelease(t *testing.T) {
	fleet := newMemoryFleet()
	upgraded := fleet.addNode(t, "")
	checkUpgrade(t, upgraded)
	outdated := fleet.addNode(t, "")
	registerMaxFormat(t, outdated, formatgate.MinPeerFormat)
	require.True(t, upgraded.IsRunning(t.Context(), outdated.nodeID))
	err := upgraded.RemoveNode(t.Context(), outdated.nodeID)
	require.Equal(t, failure.Conflict, failure.CodeOf(err), err)
}
