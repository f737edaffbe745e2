// Package peertest delivers the peer calls of nodes without sockets.
package peertest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// Network is an http.RoundTripper, and the store of its nodes.
type Network struct {
	Store *memstore.Store
	// Servers maps the host of a URL to its server.
	Servers map[string]*peer.Server
	// CallCount excludes handshakes, of which a pair of nodes makes one.
	CallCount atomic.Int64
	// IsPoweredOff leaves every request without a response.
	IsPoweredOff atomic.Bool
	// Latency is the time.Duration that each request waits.
	Latency atomic.Int64
}

// NewNetwork returns a Network with an empty store and no node.
func NewNetwork() *Network {
	return &Network{Store: memstore.New(), Servers: map[string]*peer.Server{}}
}

// AddNode adds a server without handlers to Servers, and returns its address and its node's client.
func (n *Network) AddNode(ctx context.Context) (peer.Address, *peer.Client) {
	node, location := fmt.Sprint("node-", len(n.Servers)), peer.NewLocation(n.Store)
	n.Servers[node] = peer.NewServer(node, "secret", location, http.NotFoundHandler())
	client := peer.NewClient(ctx, location, peer.ClientOptions{Transport: n, Secret: "secret"})
	return peer.Address{Node: node, URL: "http://" + node}, client
}

// RoundTrip calls the server of the request's host.
func (n *Network) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/handshake") {
		n.CallCount.Add(1)
	}
	if n.IsPoweredOff.Load() {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	if latency := time.Duration(n.Latency.Load()); latency > 0 && !contextutil.Sleep(request.Context(), latency) {
		return nil, context.Cause(request.Context())
	}
	recorder := httptest.NewRecorder()
	n.Servers[request.URL.Host].ServeHTTP(recorder, request)
	return recorder.Result(), nil
}
