package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
)

const maxErrorBytes = 1 << 20

const (
	connectionPath  = PathPrefix + "connection"
	upgradeProtocol = "bilberry-replication"
)

// Dial returns a connection that the node at address passes to its connection handler.
func (c *Client) Dial(ctx context.Context, address Address) (net.Conn, error) {
	return c.dialProtocol(ctx, address, connectionPath, upgradeProtocol)
}

func (c *Client) dialProtocol(ctx context.Context, address Address, path, protocol string) (net.Conn, error) {
	request, err := c.newRequest(ctx, address, path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	response, err := c.sendAdmitted(request, address, c.sendUpgrade)
	if err == nil {
		if body, ok := response.Body.(connectionBody); ok && response.StatusCode == http.StatusSwitchingProtocols {
			return &dialedConnection{Conn: body.connection, lineage: strings.Fields(response.Header.Get(lineageHeader))}, nil
		}
		err = errors.Join(decodeError(response, address), response.Body.Close())
	}
	return nil, fmt.Errorf("connect to node %s: %w", address.Node, err)
}

// connectionBody is the body of a response that has a connection to itself.
type connectionBody struct {
	io.Reader
	connection net.Conn
}

func (b connectionBody) Close() error { return b.connection.Close() }

// sendUpgrade sends request on a new connection. The body of the response is a connectionBody.
func (c *Client) sendUpgrade(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	connection, err := c.dialURL(ctx, request.URL)
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = connection.Close() })
	response, err := exchangeRequest(connection, request)
	if !stopCancellation() || err != nil {
		return nil, errors.Join(err, ctx.Err(), connection.Close())
	}
	return response, nil
}

// exchangeRequest relies on the dialer speaking first after an upgrade, so that neither side buffers protocol bytes.
func exchangeRequest(connection net.Conn, request *http.Request) (*http.Response, error) {
	if err := request.Write(connection); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return nil, err
	}
	// Reading the body now keeps it under the caller's cancellation.
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	response.Body = connectionBody{bytes.NewReader(body), connection}
	return response, err
}

func (c *Client) dialURL(ctx context.Context, target *url.URL) (net.Conn, error) {
	host := target.Host
	if target.Port() == "" {
		host = net.JoinHostPort(target.Hostname(), target.Scheme)
	}
	connection, err := c.options.DialTCP(ctx, "tcp", host)
	if err != nil || target.Scheme != "https" {
		return connection, err
	}
	settings := c.options.GetTLS().Clone()
	settings.ServerName = target.Hostname()
	return tls.Client(connection, settings), nil
}

// HandleConnections passes each connection made by Client.Dial to handler, which closes it.
func (s *Server) HandleConnections(handler func(net.Conn)) {
	s.handleProtocol(connectionPath, upgradeProtocol, handler)
}

func (s *Server) handleProtocol(path, protocol string, handler func(net.Conn)) {
	s.mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			writeJSON(writer, http.StatusInternalServerError, failure.From(err))
			return
		}
		// After a failed write, the handler's first read fails too.
		_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n",
			protocol, lineageHeader, strings.Join(s.location.getLineage(), " "))
		handler(connection)
	})
}
