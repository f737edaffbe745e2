// Package delivery sends an HTTP request once, and tells a failure without effect from an unknown outcome.
package delivery

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ErrNotSent is wrapped by the error of a request that provably reached no handler.
var ErrNotSent = errors.New("request not sent")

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
