package fault

import (
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

const blockedPollInterval = 20 * time.Millisecond

// link is one direction between two node indexes.
type link struct{ sender, receiver int }

// network has one TCP proxy for each node. A blocked link delays its bytes until it is
// unblocked, as TCP does when packets are dropped.
type network struct {
	nodes       []*devcluster.Process
	ctx         context.Context
	stopProxies context.CancelFunc

	mutex       sync.Mutex
	blockCounts map[link]int
	connections map[net.Conn]link
}

func newNetwork(nodes []*devcluster.Process) *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{nodes: nodes, ctx: ctx, stopProxies: cancel, blockCounts: map[link]int{}, connections: map[net.Conn]link{}}
}

// listBlockedLinks returns the links that the partition name blocks.
func listBlockedLinks(name string, nodes []int) (links []link) {
	inside, outside := nodes[:1], nodes[1:]
	switch name {
	case nameSplit:
		inside, outside = nodes[:len(nodes)/2], nodes[len(nodes)/2:]
	case nameLink:
		outside = outside[:1]
	}
	for _, first := range inside {
		for _, second := range outside {
			if name != nameInbound {
				links = append(links, link{first, second})
			}
			if name != nameOutbound {
				links = append(links, link{second, first})
			}
		}
	}
	return links
}

func (n *network) blockLinks(links []link) healFunc {
	addToCounts := func(delta int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, blocked := range links {
			n.blockCounts[blocked] += delta
		}
	}
	addToCounts(1)
	return func() error {
		addToCounts(-1)
		return nil
	}
}

func (n *network) waitUntilUnblocked(direction link) {
	for {
		n.mutex.Lock()
		isBlocked := n.blockCounts[direction] > 0
		n.mutex.Unlock()
		if !isBlocked || !contextutil.Sleep(n.ctx, blockedPollInterval) {
			return
		}
	}
}

// resetConnections closes every connection from or to the node at index.
func (n *network) resetConnections(index int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for connection, direction := range n.connections {
		if direction.sender == index || direction.receiver == index {
			connection.Close()
		}
	}
}

// startProxy returns the URL at which other nodes reach the node at index.
func (n *network) startProxy(index int) (string, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(connection, index)
		}
	}()
	return "http://" + listener.Addr().String(), nil
}

// findSender returns the index of the node that opened connection, or -1 if it has closed its socket.
func (n *network) findSender(connection net.Conn) int {
	inode, err := findPeerSocket(connection)
	if err != nil {
		return -1
	}
	return slices.IndexFunc(n.nodes, func(node *devcluster.Process) bool { return hasSocket(node.PID(), inode) })
}

func (n *network) serveConnection(client net.Conn, receiver int) {
	defer client.Close()
	forward := link{n.findSender(client), receiver}
	backward := link{receiver, forward.sender}
	if forward.sender < 0 {
		return
	}
	n.mutex.Lock()
	n.connections[client] = forward
	n.mutex.Unlock()
	defer func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, client)
	}()
	n.waitUntilUnblocked(forward)
	server, err := net.Dial("tcp", strings.TrimPrefix(n.nodes[receiver].URL, "http://"))
	if err != nil {
		return
	}
	go n.copyBytes(server, client, forward)
	n.copyBytes(client, server, backward)
}

// copyBytes closes destination at the end of source, which a blocked link delays too.
func (n *network) copyBytes(destination io.WriteCloser, source io.Reader, direction link) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		count, readErr := source.Read(buffer)
		n.waitUntilUnblocked(direction)
		if _, writeErr := destination.Write(buffer[:count]); readErr != nil || writeErr != nil {
			return
		}
	}
}
