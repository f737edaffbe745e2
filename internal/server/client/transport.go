package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/delivery"
)

const dialTimeout = 3 * time.Second

// ErrNotSent is wrapped by the error of a request that provably had no effect, because it reached no node.
var ErrNotSent = delivery.ErrNotSent

// NewTransport returns a transport for many concurrent requests to a node. tlsConfig may be nil.
func NewTransport(tlsConfig *tls.Config) *http.Transport {
	return NewTransportWithDialer(tlsConfig, new(net.Dialer).DialContext)
}

// NewTransportWithDialer is NewTransport with connections from dial.
func NewTransportWithDialer(tlsConfig *tls.Config, dial func(ctx context.Context, network, address string) (net.Conn, error)) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return dial(ctx, network, address)
		},
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConns:        4096,
		MaxIdleConnsPerHost: 1024,
		// Below the server's idle timeout: a write that races with the server
		// closing an idle connection would have an unknown outcome.
		IdleConnTimeout:       30 * time.Second,
		ExpectContinueTimeout: 10 * time.Second,
		DisableCompression:    true,
	}
}
