// Package network is an in-memory TCP network with latency and partitions. It waits only
// in ways that testing/synctest recognises.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	minLatency = 100 * time.Microsecond
	maxLatency = 2 * time.Millisecond
	// retransmissionInterval is how often a blocked connection attempt is repeated.
	retransmissionInterval = 500 * time.Millisecond
)

// Link is the direction from one host to another.
type Link struct{ From, To string }

// Network connects hosts. One mutex guards all of its endpoints and connections.
type Network struct {
	mutex                        sync.Mutex
	random                       *rand.Rand
	blockCounts, dialBlockCounts map[Link]int
	listeners                    map[string]*listener
	connections                  map[*connection]struct{}
}

// New returns a Network whose latencies depend on seed.
func New(seed uint64) *Network {
	return &Network{
		random:          rand.New(rand.NewPCG(seed, 0)),
		blockCounts:     map[Link]int{},
		dialBlockCounts: map[Link]int{},
		listeners:       map[string]*listener{},
		connections:     map[*connection]struct{}{},
	}
}

// Block delays all data on links until unblock is called, as TCP's retransmissions do in a partition.
func (n *Network) Block(links ...Link) (unblock func()) {
	return n.blockLinks(n.blockCounts, links)
}

// BlockInbound is Block for the connections that dialers make to host, as an inbound firewall rule is.
func (n *Network) BlockInbound(host string, dialers ...string) (unblock func()) {
	var links []Link
	for _, dialer := range dialers {
		links = append(links, Link{dialer, host})
	}
	return n.blockLinks(n.dialBlockCounts, links)
}

func (n *Network) blockLinks(counts map[Link]int, links []Link) (unblock func()) {
	n.addBlockCount(counts, links, 1)
	return sync.OnceFunc(func() { n.addBlockCount(counts, links, -1) })
}

func (n *Network) addBlockCount(counts map[Link]int, links []Link, delta int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range links {
		counts[link] += delta
	}
	for c := range n.connections {
		c.changed.Broadcast()
	}
}

// ResetConnections breaks every connection of host and discards the data in flight.
func (n *Network) ResetConnections(host string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for c := range n.connections {
		if c.link.From == host || c.link.To == host {
			c.incoming, c.err = nil, syscall.ECONNRESET
			c.changed.Broadcast()
		}
	}
}

func (n *Network) drawLatency() time.Duration {
	return minLatency + time.Duration(n.random.Int64N(int64(maxLatency-minLatency)))
}

// Endpoint is one process's access to the network.
type Endpoint struct {
	network  *Network
	host     string
	isClosed bool
}

// NewEndpoint returns an Endpoint on host.
func (n *Network) NewEndpoint(host string) *Endpoint { return &Endpoint{network: n, host: host} }

// Close closes the listener and the connections of e, as the end of a process does. Later calls fail.
func (e *Endpoint) Close() {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	e.isClosed = true
	if l := n.listeners[e.host]; l != nil && l.endpoint == e {
		l.closeLocked()
	}
	for c := range n.connections {
		if c.endpoint == e {
			c.closeLocked()
		}
	}
}

// Listen accepts the connections to any port of the host of e.
func (e *Endpoint) Listen(context.Context, string, string) (net.Listener, error) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if e.isClosed || n.listeners[e.host] != nil {
		return nil, newError("listen", syscall.EADDRINUSE)
	}
	l := &listener{endpoint: e, changed: sync.NewCond(&n.mutex)}
	n.listeners[e.host] = l
	return l, nil
}

// Dial connects to HOST:PORT. It waits for as long as either direction is blocked.
func (e *Endpoint) Dial(ctx context.Context, _, hostAndPort string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return nil, err
	}
	for delay := maxLatency; ; delay = retransmissionInterval {
		select {
		case <-ctx.Done():
			return nil, newError("dial", ctx.Err())
		case <-time.After(delay):
		}
		if result, err := e.tryConnect(host); result != nil || err != nil {
			return result, err
		}
	}
}

// tryConnect returns neither a connection nor an error if the path to host is blocked.
func (e *Endpoint) tryConnect(host string) (net.Conn, error) {
	n := e.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[host]
	switch {
	case e.isClosed:
		return nil, newError("dial", syscall.ENETDOWN)
	case n.blockCounts[Link{e.host, host}]+n.blockCounts[Link{host, e.host}]+n.dialBlockCounts[Link{e.host, host}] > 0:
		return nil, nil
	case l == nil:
		return nil, newError("dial", syscall.ECONNREFUSED)
	}
	local, remote := e.newConnection(host), l.endpoint.newConnection(e.host)
	local.peer, remote.peer = remote, local
	local.dialLink, remote.dialLink = remote.link, remote.link
	l.backlog = append(l.backlog, remote)
	l.changed.Broadcast()
	return local, nil
}

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return net.JoinHostPort(string(a), "0") }

type listener struct {
	endpoint *Endpoint
	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, newError("accept", net.ErrClosed)
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	delete(l.endpoint.network.listeners, l.endpoint.host)
	for _, waiting := range l.backlog {
		waiting.closeLocked()
	}
	l.backlog, l.isClosed = nil, true
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return address(l.endpoint.host) }
