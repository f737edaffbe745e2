package replication

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const testSuspectTimeout = 400 * time.Millisecond

var errInjected = errors.New("injected failure")

// testCluster is a set of services on loopback listeners. nodes[0] owns the stream.
type testCluster struct {
	t      testing.TB
	store  *memstore.Store
	id     chain.StreamID
	nodes  []*testNode
	leader *Leader
	writer *stream.Writer
	// acknowledged holds the tenant of each durable entry.
	acknowledged []chain.TenantID
	blockedLinks sync.Map // Keys are [2]string{sender, receiver}.
	sealedCount  atomic.Int64
}

type testNode struct {
	objectstore.Store
	cluster      *testCluster
	options      Options
	service      *Service
	address      atomic.Value
	storeBlocked atomic.Bool
	stopService  func()
}

func (n *testNode) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if n.storeBlocked.Load() {
		return objectstore.Object{}, errInjected
	}
	return n.Store.Get(ctx, key)
}

// partitionedConn discards the bytes of a blocked direction.
type partitionedConn struct {
	net.Conn
	cluster       *testCluster
	local, remote string
}

func (c partitionedConn) Write(data []byte) (int, error) {
	if _, blocked := c.cluster.blockedLinks.Load([2]string{c.local, c.remote}); blocked {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c partitionedConn) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if _, blocked := c.cluster.blockedLinks.Load([2]string{c.remote, c.local}); !blocked || err != nil {
			return count, err
		}
	}
}

func newCluster(t testing.TB, nodeCount, replicaCount int) *testCluster {
	c := &testCluster{t: t, store: memstore.New(), id: chain.StreamID{Node: "n0", Number: 1}}
	var names []string
	for number := range nodeCount {
		names = append(names, fmt.Sprint("n", number))
	}
	for _, name := range names {
		n := &testNode{Store: c.store, cluster: c}
		n.options = Options{
			NodeID: name, Directory: t.TempDir(), Store: n, ReplicaCount: replicaCount, SuspectTimeout: testSuspectTimeout,
			CommitInterval: time.Millisecond,
			Candidates:     func() []string { return names },
			OnSealed:       func(chain.StreamID, uint64, time.Time) { c.sealedCount.Add(1) },
			Dial: func(ctx context.Context, remote string) (net.Conn, error) {
				address, _ := c.nodes[slices.Index(names, remote)].address.Load().(string)
				if address == "" {
					return nil, errInjected
				}
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return partitionedConn{conn, c, name, remote}, err
			},
		}
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		n.startService()
	}
	return c
}

// startCluster returns once the owner leads an epoch whose replicas are the next replicaCount nodes.
func startCluster(t testing.TB, nodeCount, replicaCount int) *testCluster {
	c := newCluster(t, nodeCount, replicaCount)
	spares := c.nodes[1+replicaCount:]
	for _, n := range spares {
		n.stopService()
	}
	c.openEpoch()
	c.waitUntil("a full replica set", func() bool { return len(c.leader.Stats().Replicas) == replicaCount })
	for _, n := range spares {
		n.startService()
	}
	return c
}

func (n *testNode) startService() {
	t := n.cluster.t
	service, err := NewService(n.options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = service.Run(ctx) })
	running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			running.Go(func() { service.ServeConn(conn) })
		}
	})
	n.address.Store(listener.Addr().String())
	n.service, n.stopService = service, sync.OnceFunc(func() {
		n.address.Store("")
		_ = listener.Close()
		cancel()
		running.Wait()
	})
	t.Cleanup(n.stopService)
}

// replaceDisk replaces the directory of a stopped node by a copy of imageDirectory.
func (n *testNode) replaceDisk(imageDirectory string) {
	require.NoError(n.cluster.t, os.RemoveAll(n.options.Directory))
	require.NoError(n.cluster.t, os.CopyFS(n.options.Directory, os.DirFS(imageDirectory)))
}

func (n *testNode) eraseDisk() { n.replaceDisk(n.cluster.t.TempDir()) }

func (n *testNode) saveDiskImage() string {
	imageDirectory := n.cluster.t.TempDir()
	require.NoError(n.cluster.t, os.CopyFS(imageDirectory, os.DirFS(n.options.Directory)))
	return imageDirectory
}

// unshippedLog shows the stream writer an empty log, so that only a recovery can publish entries.
type unshippedLog struct{}

func (unshippedLog) CloseTime() (chain.Time, uint64)           { return 0, 0 }
func (unshippedLog) End() uint64                               { return 0 }
func (unshippedLog) DurableOffset() uint64                     { return 0 }
func (unshippedLog) WaitDurable(context.Context, uint64) error { return nil }
func (unshippedLog) ReadEntries(_, _ uint64) nodelog.Entries   { return nodelog.ReadEntries(nil, 0, 0) }
func (unshippedLog) CopyOffsets() map[string]uint64            { return nil }
func (unshippedLog) RetainReplicas(uint64)                     {}
func (unshippedLog) ReleaseReplicas(uint64)                    {}

func (c *testCluster) openEpoch() {
	epoch, owner := uint64(1), c.nodes[0].service
	if c.writer != nil {
		epoch = c.writer.Epoch() + 1
	}
	replicas, err := owner.ChooseReplicas(c.t.Context(), c.id, epoch)
	require.NoError(c.t, err)
	writer, err := stream.OpenEpoch(c.t.Context(), c.store, c.id, epoch, replicas)
	require.NoError(c.t, err)
	require.Equal(c.t, epoch, writer.Epoch())
	go func() { _ = writer.Run(c.t.Context(), unshippedLog{}, stream.Options{}) }()
	c.writer = writer
	c.leader, err = owner.StartLeader(c.id, epoch, replicas, writer.SetReplicas)
	require.NoError(c.t, err)
	// The service forgets a sealed leader, whose log could otherwise write while its directory is removed.
	leader := c.leader
	c.t.Cleanup(func() { _ = leader.Close() })
}

func (c *testCluster) appendEntry() (chain.TenantID, uint64) {
	entry := nodelog.Entry{Kind: nodelog.KindAttach, Tenant: chain.NewTenantID(), OwnershipEpoch: 1}
	_, end, err := c.leader.Append(nodelog.AppendEntry(nil, &entry))
	require.NoError(c.t, err)
	return entry.Tenant, end
}

func (c *testCluster) newTimeout(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) commitEntries(count int) {
	for range count {
		tenant, end := c.appendEntry()
		require.NoError(c.t, c.leader.WaitDurable(c.newTimeout(time.Minute), end))
		c.acknowledged = append(c.acknowledged, tenant)
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 5*time.Millisecond, description)
}

func (c *testCluster) waitForCopies(nodes ...string) {
	for _, node := range nodes {
		c.waitUntil("a complete copy on "+node, func() bool { return c.leader.CopyOffsets()[node] == c.leader.File().End() })
	}
}

func (c *testCluster) setPartition(isolated string, blocked bool) {
	c.blockedLinks.Clear()
	for _, n := range c.nodes {
		if blocked {
			c.blockedLinks.Store([2]string{isolated, n.options.NodeID}, true)
			c.blockedLinks.Store([2]string{n.options.NodeID, isolated}, true)
		}
	}
}

// stopAllServices leaves no node the time to recover the log of another.
func (c *testCluster) stopAllServices() {
	c.setStoreBlocked(true)
	for _, n := range c.nodes {
		n.stopService()
	}
	c.setStoreBlocked(false)
}

func (c *testCluster) setStoreBlocked(blocked bool) {
	for _, n := range c.nodes {
		n.storeBlocked.Store(blocked)
	}
}

func (c *testCluster) readIndex() pack.Index {
	index, err := stream.ReadIndex(c.t.Context(), c.store, c.id)
	require.NoError(c.t, err)
	return index
}

func (c *testCluster) requireSealWithoutLoss() {
	c.t.Helper()
	c.waitUntil("the seal", func() bool { return c.readIndex().State == pack.StateSealed })
	tenants := c.readIndex().Tenants
	for _, tenant := range c.acknowledged {
		require.Contains(c.t, tenants, tenant)
	}
}
