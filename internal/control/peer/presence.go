package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
)

// absenceStatusCodes are the replies of another node, of a proxy that cannot reach
// the node, and of a server without the handshake route, which every node has.
var absenceStatusCodes = []int{
	http.StatusMisdirectedRequest, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
	http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusGone, http.StatusNotImplemented,
}

// IsAnsweredAt reports whether a process that may be the node of address answers there,
// even if only to refuse this node's secret or to fail the TLS handshake.
func (c *Client) IsAnsweredAt(ctx context.Context, address Address) bool {
	return c.ServesMethodAt(ctx, address, string(handshakeMethod))
}

// ServesMethodAt is IsAnsweredAt for the route of method. The request has no valid body, so it has no effect.
func (c *Client) ServesMethodAt(ctx context.Context, address Address, method string) bool {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	request, err := c.newRequest(ctx, address, PathPrefix+method, nil)
	if err != nil {
		return false // The address has no valid URL.
	}
	request.Header["Idempotency-Key"] = nil // The transport then retries on a closed pooled connection.
	response, err := c.options.Transport.RoundTrip(request)
	if err != nil {
		return isTLSFailure(err)
	}
	defer response.Body.Close()
	return !slices.Contains(absenceStatusCodes, response.StatusCode)
}

func isTLSFailure(err error) bool {
	// The tls package has no exported type for an alert that it receives.
	if operation, ok := errors.AsType[*net.OpError](err); ok && operation.Op == "remote error" {
		return true
	}
	return errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(tls.RecordHeaderError))
}
