package service

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

const (
	// maxConnectionCount is above a node's default max_requests, so that overload reaches the node.
	maxConnectionCount = 10_000
	dialTimeout        = 3 * time.Second
	responseTimeout    = time.Minute
	// idleTimeout is below the node's, so that the node never closes a connection that is about to be used.
	idleTimeout = 30 * time.Second
)

// connection is an HTTP/1.1 connection that its user reads and writes directly. That avoids
// the two goroutines per connection of http.Transport, and their context switches.
type connection struct {
	net.Conn
	reader   *bufio.Reader
	lastUsed time.Time
}

// connectionPool holds the SQL connections to one node.
type connectionPool struct {
	address *url.URL
	mutex   sync.Mutex
	idle    []*connection
	// activeCount is the number of requests in progress.
	activeCount int
	// exchanging maps each *connection that waits for a response to the time of its request.
	exchanging     sync.Map
	lastDialFailed atomic.Bool
}

// sendRequest writes the serialized request and reads the response body into body. It never repeats a request.
func (p *connectionPool) sendRequest(ctx context.Context, request []byte, body *bytes.Buffer) error {
	current, err := p.acquireConnection(ctx)
	if err != nil {
		p.releaseConnection(nil)
		return failure.Errorf(measure.CodeNotSent, "connect to %s: %w", p.address.Host, err)
	}
	p.exchanging.Store(current, time.Now())
	isReusable, err := current.exchangeMessages(request, body)
	p.exchanging.Delete(current)
	if !isReusable {
		current.Close()
		current = nil
	}
	p.releaseConnection(current)
	if err != nil {
		p.closeIdleConnections() // They probably lead to the same dead process.
		return failure.Errorf(failure.OutcomeUnknown, "no complete response from %s: %w", p.address.Host, err)
	}
	return nil
}

func (c *connection) exchangeMessages(request []byte, body *bytes.Buffer) (isReusable bool, err error) {
	c.lastUsed = time.Now()
	if err := c.SetDeadline(c.lastUsed.Add(responseTimeout)); err != nil {
		return false, err
	}
	if _, err := c.Write(request); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body.Reset()
	_, err = body.ReadFrom(response.Body)
	return err == nil && !response.Close, err
}

// acquireConnection must be followed by releaseConnection even if it fails.
func (p *connectionPool) acquireConnection(ctx context.Context) (*connection, error) {
	p.mutex.Lock()
	p.activeCount++
	isFull := p.activeCount > maxConnectionCount
	for len(p.idle) > 0 {
		last := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if time.Since(last.lastUsed) < idleTimeout {
			p.mutex.Unlock()
			return last, nil
		}
		last.Close()
	}
	p.mutex.Unlock()
	if isFull {
		return nil, failure.Errorf(measure.CodeNotSent, "%d requests are unanswered", maxConnectionCount)
	}
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.DialContext
	if p.address.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(p.address.Hostname(), cmp.Or(p.address.Port(), p.address.Scheme)))
	if p.lastDialFailed.Store(err != nil); err != nil {
		return nil, err
	}
	return &connection{Conn: socket, reader: bufio.NewReader(socket)}, nil
}

// releaseConnection ends a request and keeps reusable, unless it is nil.
func (p *connectionPool) releaseConnection(reusable *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount--
	if reusable != nil {
		p.idle = append(p.idle, reusable)
	}
}

func (p *connectionPool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idle {
		idle.Close()
	}
	p.idle = nil
}

// abortRequests fails the requests in progress. A lost machine sends no reset, so they would wait for responseTimeout.
func (p *connectionPool) abortRequests() {
	p.closeIdleConnections()
	for current := range p.exchanging.Range {
		_ = current.(*connection).SetDeadline(time.Now()) // It fails only if the connection is closed.
	}
}

// isSuspect reports whether the last dial failed, or a request has waited for stallDuration.
func (p *connectionPool) isSuspect() bool {
	for _, start := range p.exchanging.Range {
		if time.Since(start.(time.Time)) >= stallDuration {
			return true
		}
	}
	return p.lastDialFailed.Load()
}
