package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

const dialTimeout = 3 * time.Second

// ErrNotSent is wrapped by the error of a request of which no byte left this process.
var ErrNotSent = errors.New("request not sent")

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

// SendRequest makes one round trip. Its error is failure.Unavailable if the request provably
// had no effect, because it was not sent or is a GET, and failure.OutcomeUnknown otherwise.
func SendRequest(transport http.RoundTripper, request *http.Request) (*http.Response, error) {
	if cause := context.Cause(request.Context()); cause != nil {
		return nil, failure.Errorf(failure.Unavailable, "%w: %w", ErrNotSent, cause)
	}
	// http.Transport asks for a second connection for a write only if it wrote nothing to the first.
	var connecting atomic.Bool
	trace := &httptrace.ClientTrace{
		GetConn: func(string) { connecting.Store(true) },
		GotConn: func(httptrace.GotConnInfo) { connecting.Store(false) },
	}
	response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	switch {
	case err == nil:
		return response, nil
	case errors.Is(err, ErrNotSent):
		return nil, failure.Errorf(failure.Unavailable, "cannot reach %s: %w", request.URL.Host, err)
	case connecting.Load():
		return nil, failure.Errorf(failure.Unavailable, "cannot reach %s: %w: %w", request.URL.Host, ErrNotSent, err)
	}
	return nil, NewLostResponseError(request, err)
}

// NewLostResponseError reports that request was sent but no complete response arrived.
func NewLostResponseError(request *http.Request, cause error) error {
	if request.Method == http.MethodGet || request.Method == http.MethodHead {
		return failure.Errorf(failure.Unavailable, "no complete response from %s: %w", request.URL.Host, cause)
	}
	return failure.Errorf(failure.OutcomeUnknown,
		"no complete response from %s, so the request may or may not have taken effect: %w", request.URL.Host, cause)
}
