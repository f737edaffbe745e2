// Package peer carries authenticated calls and connections between nodes, on
// the same listener as the public API.
package peer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"bilberry.dev/bilberry/internal/base/failure"
)

// PathPrefix is the path under which a node serves its peers.
const PathPrefix = "/internal/"

const (
	connectionPath  = PathPrefix + "connection"
	upgradeProtocol = "bilberry-replication"
	// nodeHeader names the intended receiver, since another node may have taken over its address.
	nodeHeader = "Bilberry-Target-Node"
)

// Address locates a node.
type Address struct {
	Node string `json:"node"`
	URL  string `json:"url"`
}

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Client calls other nodes.
type Client struct {
	Transport http.RoundTripper
	// DialTCP and TLS open the connections of Dial.
	DialTCP DialFunc
	TLS     *tls.Config
	Secret  string
}

// Method is the name and the types of a call.
type Method[Request, Response any] string

// Call invokes the method on the node at address. A transport error is
// failure.Unavailable, so every method must be safe to repeat.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, address Address, request Request) (result Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	httpRequest, err := client.newRequest(ctx, address, PathPrefix+string(m), body)
	if err != nil {
		return result, err
	}
	// This makes the transport retry when a pooled connection turns out to be closed.
	httpRequest.Header["Idempotency-Key"] = nil
	response, err := client.Transport.RoundTrip(httpRequest)
	if err != nil {
		return result, failure.Errorf(failure.Unavailable, "call %s on node %s: %w", m, address.Node, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return result, decodeError(response, address)
	}
	if err := json.NewDecoder(response.Body).Decode(&result); err != nil {
		return result, failure.Errorf(failure.Unavailable, "read the reply of node %s to %s: %w", address.Node, m, err)
	}
	return result, nil
}

func (c *Client) newRequest(ctx context.Context, address Address, path string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Secret)
	request.Header.Set(nodeHeader, address.Node)
	return request, nil
}

func decodeError(response *http.Response, address Address) error {
	remote := new(failure.Error)
	if json.NewDecoder(response.Body).Decode(remote) != nil || remote.Code == "" {
		return failure.Errorf(failure.Unavailable, "node %s at %s answered %s", address.Node, address.URL, response.Status)
	}
	return remote
}

// Dial returns a connection that the node at address passes to its connection handler.
func (c *Client) Dial(ctx context.Context, address Address) (net.Conn, error) {
	request, err := c.newRequest(ctx, address, connectionPath, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	connection, err := c.dialURL(ctx, request.URL)
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = connection.Close() })
	err = upgradeConnection(connection, request, address)
	if !stopCancellation() || err != nil {
		return nil, fmt.Errorf("connect to node %s: %w", address.Node, errors.Join(err, ctx.Err(), connection.Close()))
	}
	return connection, nil
}

func (c *Client) dialURL(ctx context.Context, target *url.URL) (net.Conn, error) {
	host := target.Host
	if target.Port() == "" {
		host = net.JoinHostPort(target.Hostname(), target.Scheme)
	}
	connection, err := c.DialTCP(ctx, "tcp", host)
	if err != nil || target.Scheme != "https" {
		return connection, err
	}
	settings := cmp.Or(c.TLS, new(tls.Config)).Clone()
	settings.ServerName = cmp.Or(settings.ServerName, target.Hostname())
	return tls.Client(connection, settings), nil
}

// upgradeConnection relies on the dialer speaking first, so that neither side buffers protocol bytes.
func upgradeConnection(connection net.Conn, request *http.Request, address Address) error {
	if err := request.Write(connection); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return decodeError(response, address)
	}
	return nil
}
