package directory

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

type nodeStatus int

const (
	running nodeStatus = iota
	// killed refuses connections, and silent leaves calls unanswered.
	killed
	silent
)

// testCluster connects directories in memory. Each node knows the address of its predecessor, and learns the others by gossip.
type testCluster struct {
	t     *testing.T
	store *memstore.Store

	mutex      sync.Mutex
	nodes      []*testNode
	callCounts map[string]int
}

// testNode is one process. The mutex of its cluster guards status, isFailedOver, loading and known.
type testNode struct {
	*Directory
	cluster      *testCluster
	server       *peer.Server
	cancel       context.CancelFunc
	status       nodeStatus
	isFailedOver bool
	loading      []Entry
	known        []peer.Address
}

func runWithCluster(t *testing.T, nodeCount int, scenario func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t, store: memstore.New(), callCounts: map[string]int{}}
		for index := range nodeCount {
			c.startNode(index)
		}
		c.waitUntilSettled()
		scenario(t, c)
		for _, node := range c.nodes {
			node.cancel()
		}
		time.Sleep(time.Minute) // Calls end by their timeouts.
	})
}

func (c *testCluster) waitUntilSettled() { time.Sleep(3 * idleGossipInterval) }

func getAddress(index int) peer.Address {
	return peer.Address{Node: fmt.Sprint("node-", index), URL: fmt.Sprint("http://node-", index)}
}

// startNode adds the node at index, or replaces its process.
func (c *testCluster) startNode(index int) *testNode {
	ctx, cancel := context.WithCancel(c.t.Context())
	address, location := getAddress(index), peer.NewLocation(c.store)
	node := &testNode{cluster: c, cancel: cancel, server: peer.NewServer(address.Node, "secret", location, http.NotFoundHandler())}
	client := peer.NewClient(ctx, location, peer.ClientOptions{Transport: node, Secret: "secret"})
	node.Directory = New(address, fmt.Sprint("zone-", index%3), client, node)
	node.HandlePeers(node.server, func() (loading []Entry, _ error) {
		c.update(func() { loading = slices.Clone(node.loading) })
		return loading, nil
	})
	c.update(func() {
		if index == len(c.nodes) {
			c.nodes = append(c.nodes, node)
		} else {
			c.nodes[index].cancel()
			c.nodes[index] = node
		}
		if len(c.nodes) > 1 {
			node.known = []peer.Address{getAddress((index + len(c.nodes) - 1) % len(c.nodes))}
		}
	})
	go node.Run(ctx)
	return node
}

func (c *testCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *testCluster) findIndex(node string) (index int) {
	c.update(func() { index = slices.IndexFunc(c.nodes, func(other *testNode) bool { return other.node == node }) })
	return index
}

func (c *testCluster) findNode(name string) (node *testNode) {
	index := c.findIndex(name)
	c.update(func() { node = c.nodes[index] })
	return node
}

// listReplicas returns the replicas of key, and a node that is neither one of them nor node-0.
func (c *testCluster) listReplicas(key string) (replicas []*testNode, other *testNode) {
	for _, replica := range c.nodes[0].view.Load().getReplicas(getKeyShard(key)) {
		replicas = append(replicas, c.findNode(replica.Node))
	}
	return replicas, c.nodes[1+slices.IndexFunc(c.nodes[1:], func(node *testNode) bool { return !slices.Contains(replicas, node) })]
}

// countCalls returns the calls of each method from the start of operation until the cluster is idle.
func (c *testCluster) countCalls(operation func()) (counts map[string]int) {
	c.update(func() { c.callCounts = map[string]int{} })
	operation()
	synctest.Wait()
	c.update(func() { counts, c.callCounts = c.callCounts, map[string]int{} })
	return counts
}

func (n *testNode) setStatus(status nodeStatus) { n.cluster.update(func() { n.status = status }) }

func (n *testNode) getStatus() (status nodeStatus) {
	n.cluster.update(func() { status = n.status })
	return status
}

func (n *testNode) RoundTrip(request *http.Request) (*http.Response, error) {
	target := n.cluster.findNode(request.URL.Host)
	n.cluster.update(func() { n.cluster.callCounts[path.Base(request.URL.Path)]++ })
	switch max(n.getStatus(), target.getStatus()) {
	case killed:
		return nil, errors.New("connection refused")
	case silent:
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	default:
		recorder := httptest.NewRecorder()
		target.server.ServeHTTP(recorder, request)
		return recorder.Result(), nil
	}
}

func (n *testNode) ListNodes() (addresses []peer.Address) {
	n.cluster.update(func() { addresses = slices.Clone(n.known) })
	return addresses
}

func (n *testNode) ObserveMember(address peer.Address) {
	n.cluster.update(func() {
		if !slices.Contains(n.known, address) {
			n.known = append(n.known, address)
		}
	})
}

func (n *testNode) GetAddress(_ context.Context, node string) (peer.Address, error) {
	return getAddress(n.cluster.findIndex(node)), nil
}

func (n *testNode) MayServeTenants(_ context.Context, name string) (mayServe bool) {
	node := n.cluster.findNode(name)
	n.cluster.update(func() { mayServe = !node.isFailedOver })
	return mayServe
}

func (n *testNode) RegisterIndexedTenants(ctx context.Context, node string) {
	n.MarkRegistered(ctx, node)
}

func newEntry(name string) Entry {
	return Entry{Tenant: NewTenantID(name), Name: name, State: Named, OwnershipEpoch: 1}
}

func (n *testNode) createTenant(name string) Entry {
	entry := newEntry(name)
	n.Register(entry)
	require.True(n.cluster.t, n.WaitUntilRegistered(n.cluster.t.Context(), entry.Tenant))
	return entry
}

// findOwners returns the owner of each result of Find.
func (n *testNode) findOwners(key string) (owners []string) {
	for _, entry := range n.Find(n.cluster.t.Context(), key) {
		owners = append(owners, entry.Owner)
	}
	return owners
}

// countCopies returns the number of running nodes that store an entry for key.
func (c *testCluster) countCopies(key string) (count int) {
	synctest.Wait()
	for _, node := range c.nodes {
		if node.getStatus() == running && len(node.table.findEntries(key)) > 0 {
			count++
		}
	}
	return count
}
