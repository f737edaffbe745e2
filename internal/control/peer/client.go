// Package peer carries authenticated calls and connections between the nodes
// of one store location, on the same listener as the public API.
package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
)

// PathPrefix is the path under which a node serves its peers.
const PathPrefix = "/internal/"

// SecretHeader carries the cluster secret in a forwarded request, whose Authorization is the client's.
const SecretHeader = "Bilberry-Peer-Secret"

const (
	// nodeHeader names the intended receiver, since another node may have taken over its address.
	nodeHeader     = "Bilberry-Target-Node"
	locationHeader = "Bilberry-Location"
	clusterHeader  = "Bilberry-Cluster"
	// refusedHeader marks a response to a request that reached no handler.
	refusedHeader = "Bilberry-Refused"
)

// Address locates a node.
type Address struct {
	Node string `json:"node"`
	URL  string `json:"url"`
}

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// ClientOptions holds the network and the credentials of a Client.
type ClientOptions struct {
	Transport http.RoundTripper
	// DialTCP and GetTLS open the connections that leave HTTP. Only an https:// peer needs GetTLS.
	DialTCP DialFunc
	GetTLS  func() *tls.Config
	Secret  string
}

// Client calls the other nodes of its Location.
type Client struct {
	lifetime context.Context
	location *Location
	options  ClientOptions

	handshakes       singleflight.Group
	handshakeResults sync.Map // Address to handshakeResult
	multiplexers     sync.Map // Address to *multiplexer
}

// NewClient returns a Client whose handshakes end with lifetime.
func NewClient(lifetime context.Context, location *Location, options ClientOptions) *Client {
	if options.DialTCP == nil {
		options.DialTCP = new(net.Dialer).DialContext
	}
	return &Client{lifetime: lifetime, location: location, options: options}
}

// NewTransport returns a transport that delivers requests only to the node of address, and only if it uses
// this node's store. Otherwise its error wraps delivery.ErrNotSent. It adds headers to the request itself.
func (c *Client) NewTransport(address Address) http.RoundTripper { return boundTransport{c, address} }

type boundTransport struct {
	client  *Client
	address Address
}

func (t boundTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set(SecretHeader, t.client.options.Secret)
	response, err := t.client.sendAdmitted(request, t.address, t.client.getMultiplexer(t.address).sendRequest)
	if errors.Is(err, errNotAdmitted) {
		err = fmt.Errorf("%w: %w", delivery.ErrNotSent, err)
	}
	return response, err
}

// errNotAdmitted is distinct from delivery.ErrNotSent, with which the API repeats a client's whole request.
// A call that is one step of such a request must not pass that on.
var errNotAdmitted = errors.New("not admitted by node")

// sendFunc makes one round trip.
type sendFunc func(*http.Request) (*http.Response, error)

// sendAdmitted passes request to send after a handshake. A node that has restarted
// since refuses it, so it is sent a second time after a new handshake.
func (c *Client) sendAdmitted(request *http.Request, address Address, send sendFunc) (*http.Response, error) {
	for isRetry := false; ; isRetry = true {
		if err := c.Connect(request.Context(), address); err != nil {
			return nil, fmt.Errorf("%w %s: %w", errNotAdmitted, address.Node, err)
		}
		request.Header.Set(nodeHeader, address.Node)
		request.Header.Set(locationHeader, string(c.location.GetID()))
		request.Header.Set(clusterHeader, c.location.getCluster())
		response, err := send(request)
		if err != nil || response.Header.Get(refusedHeader) == "" {
			return response, err
		}
		c.handshakeResults.Delete(address)
		err = errors.Join(decodeError(response, address), response.Body.Close())
		if isRetry || request.GetBody == nil {
			return nil, fmt.Errorf("%w %s: %w", errNotAdmitted, address.Node, err)
		}
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
}

func (c *Client) newRequest(ctx context.Context, address Address, path string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.options.Secret)
	request.Header.Set(nodeHeader, address.Node)
	return request, nil
}

// errUnknownMethod reports a node of a release that lacks the method.
var errUnknownMethod = errors.New("the node runs a release without this call")

// errUnreadableReply reports a reply that says nothing about the effect of its request.
var errUnreadableReply = errors.New("unreadable reply")

func decodeError(response *http.Response, address Address) error {
	remote := new(failure.Error)
	if json.NewDecoder(response.Body).Decode(remote) == nil && remote.Code != "" {
		return remote
	}
	cause := errUnreadableReply
	if response.StatusCode == http.StatusNotFound {
		cause = errUnknownMethod
	}
	return failure.Errorf(failure.Unavailable, "node %s at %s answered %s: %w", address.Node, address.URL, response.Status, cause)
}
