package peer

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/httpmux"
)

const (
	multiplexPath     = PathPrefix + "multiplex"
	multiplexProtocol = "bilberry-multiplex"
	// multiplexedPrefix selects the SQL routes, whose requests are many and small.
	multiplexedPrefix = "/db/"
	// redialInterval separates the attempts to connect.
	redialInterval = 2 * time.Second
)

// multiplexer sends forwarded requests to one node. Until it has a connection, it leaves them to the HTTP transport.
type multiplexer struct {
	client  *Client
	address Address

	mutex                sync.Mutex
	connection           *httpmux.Client
	dialedAt, bypassedAt time.Time
}

func (c *Client) getMultiplexer(address Address) *multiplexer {
	found, ok := c.multiplexers.Load(address)
	if !ok {
		found, _ = c.multiplexers.LoadOrStore(address, &multiplexer{client: c, address: address})
	}
	return found.(*multiplexer)
}

// sendRequest is a sendFunc.
func (m *multiplexer) sendRequest(request *http.Request) (*http.Response, error) {
	transport := m.client.options.Transport
	isSmall := request.GetBody != nil && request.ContentLength > 0 && request.ContentLength <= httpmux.MaxBodyBytes
	if !isSmall || !strings.HasPrefix(request.URL.Path, multiplexedPrefix) {
		return transport.RoundTrip(request)
	}
	connection := m.getConnection()
	if connection == nil {
		return transport.RoundTrip(request)
	}
	response, err := connection.RoundTrip(request)
	if !errors.Is(err, httpmux.ErrRetired) {
		return response, err
	}
	if errors.Is(err, httpmux.ErrRefused) {
		// The node is about to close its idle connections, and a request on one of them would have an unknown outcome.
		(&http.Client{Transport: transport}).CloseIdleConnections()
	}
	m.replaceConnection(connection, nil)
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return transport.RoundTrip(request)
}

// getConnection returns nil, and dials in the background, if there is none. Rare requests never cause a dial.
func (m *multiplexer) getConnection() *httpmux.Client {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.connection != nil {
		return m.connection
	}
	if time.Since(m.dialedAt) >= redialInterval && time.Since(m.bypassedAt) < redialInterval/10 {
		m.dialedAt = time.Now()
		go m.dial()
	}
	m.bypassedAt = time.Now()
	return nil
}

func (m *multiplexer) dial() {
	ctx, cancel := context.WithTimeout(m.client.lifetime, redialInterval)
	defer cancel()
	if connection, err := m.client.dialProtocol(ctx, m.address, multiplexPath, multiplexProtocol); err == nil {
		m.replaceConnection(nil, httpmux.NewClient(connection)) // An unused one closes itself.
	}
}

func (m *multiplexer) replaceConnection(expected, replacement *httpmux.Client) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.connection == expected {
		m.connection = replacement
	}
}

// HandleMultiplexed serves the requests that other nodes forward over shared connections, until ctx
// ends. Each passes the same checks as any other. begin is that of httpmux.ServeConn.
func (s *Server) HandleMultiplexed(ctx context.Context, begin func() (end func(), ok bool)) {
	s.handleProtocol(multiplexPath, multiplexProtocol, func(connection net.Conn) { httpmux.ServeConn(ctx, connection, s, begin) })
}
