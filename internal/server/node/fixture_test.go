package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

const (
	adminToken  = "admin-token-of-the-test"
	waitTimeout = 2 * time.Minute
)

// testNetwork gives whole nodes in this process stable host names, over loopback ports that change.
type testNetwork struct {
	t     *testing.T
	ports sync.Map // host:port to the address of its listener
}

func newTestNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	return &testNetwork{t: t}
}

func (n *testNetwork) listen(ctx context.Context, network, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, network, "127.0.0.1:0")
	if err == nil {
		n.ports.Store(address, listener.Addr().String())
	}
	return listener, err
}

func (n *testNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	actual, found := n.ports.Load(address)
	if !found {
		return nil, fmt.Errorf("nothing listens at %s", address)
	}
	return new(net.Dialer).DialContext(ctx, network, actual.(string))
}

// testStore is a bucket. Every testStore answers under any endpoint name, so its URL does not identify it.
type testStore struct {
	*emulator.InProcessServer
	client *objectstore.Client
}

func (n *testNetwork) newStore() testStore {
	server := emulatortest.StartInProcess(n.t, emulator.InProcessOptions{})
	return testStore{server, emulatortest.OpenInProcessClient(n.t, server, objectstore.Options{})}
}

func (n *testNetwork) copyStore(original testStore) testStore {
	copied, contents := n.newStore(), original.CloneContents(emulatortest.InProcessBucketAndPrefix)
	for _, key := range contents.Keys() {
		object, err := contents.Get(n.t.Context(), key)
		require.NoError(n.t, err)
		_, err = copied.client.Put(n.t.Context(), key, object.Data, objectstore.PutOptions{})
		require.NoError(n.t, err)
	}
	return copied
}

// cloneStore returns what a clone of the store's disks gives: a copy that its cluster record takes for the original.
func (n *testNetwork) cloneStore(original testStore) testStore {
	cloned := n.copyStore(original)
	anchors, err := clusterrecord.ReadAnchors(n.t.Context(), cloned.client)
	require.NoError(n.t, err)
	cloned.changeRecord(n.t, func(record *clusterrecord.Record) { record.Anchors = anchors })
	return cloned
}

func (s testStore) readRecord(t *testing.T) clusterrecord.Stored {
	stored, err := clusterrecord.Read(t.Context(), s.client)
	require.NoError(t, err)
	return stored
}

func (s testStore) changeRecord(t *testing.T, change func(*clusterrecord.Record)) {
	stored := s.readRecord(t)
	next := stored.Record
	change(&next)
	_, err := clusterrecord.Swap(t.Context(), s.client, stored, next)
	require.NoError(t, err)
}

// readObjects returns the content of each object but the probes, which a starting node writes to any store.
func (s testStore) readObjects(t *testing.T) map[string]string {
	objects, contents := map[string]string{}, s.CloneContents(emulatortest.InProcessBucketAndPrefix)
	for _, key := range contents.Keys() {
		if !strings.HasPrefix(key, "probes/") {
			object, err := contents.Get(t.Context(), key)
			require.NoError(t, err)
			objects[key] = string(object.Data)
		}
	}
	return objects
}

type testNode struct {
	network  *testNetwork
	settings config.Config
	store    testStore
	admin    *client.Client
	cancel   context.CancelFunc
	// transport leads a running node to its store. Replacing it redirects the node's endpoint name.
	transport atomic.Pointer[http.RoundTripper]
	// beforeRequest, if set before the start, precedes each request to the store.
	beforeRequest func(*http.Request)
	// ended is closed once Run has returned err.
	ended chan struct{}
	err   error
}

// newNode returns a stopped node with an empty disk.
func (n *testNetwork) newNode(id, host string, store testStore, replicaCount int) *testNode {
	settings := config.Default()
	settings.NodeID, settings.DataDir, settings.LogReplicas = id, n.t.TempDir(), replicaCount
	settings.Listen, settings.AdvertiseURL = host+".test:80", "http://"+host+".test:80"
	settings.AdminToken, settings.ClusterSecret = adminToken, "cluster-secret-of-the-test"
	settings.TokenKeys = []string{"token-key-of-the-test-of-32-bytes"}
	settings.StoreAccessKeyID, settings.StoreSecretAccessKey = "key", "secret"
	settings.FailoverTimeout, settings.MinFreeDiskBytes = time.Hour, 0
	settings.FoundingDelay = 0
	transport := client.NewTransportWithDialer(nil, n.dial)
	node := &testNode{
		network: n, settings: settings, store: store,
		admin: client.New(settings.AdvertiseURL, adminToken, client.Options{Transport: transport}),
	}
	node.setEndpoint("store")
	return node
}

func formatStoreURL(endpoint string) string {
	return emulator.FormatStoreURL(emulatortest.InProcessBucketAndPrefix, "http://"+endpoint+".test")
}

func (n *testNode) setEndpoint(name string) { n.settings.StoreURL = formatStoreURL(name) }

func setStore(store testStore, endpoint string, nodes ...*testNode) {
	for _, node := range nodes {
		node.store = store
		node.setEndpoint(endpoint)
	}
}

func (n *testNode) redirectEndpoint(store testStore) { n.transport.Store(new(store.NewTransport(""))) }

func (n *testNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if n.beforeRequest != nil {
		n.beforeRequest(request)
	}
	return (*n.transport.Load()).RoundTrip(request)
}

func (n *testNode) start() {
	ctx, cancel := context.WithCancel(context.Background())
	ended, settings := make(chan struct{}), n.settings
	n.cancel, n.ended = cancel, ended
	n.redirectEndpoint(n.store)
	environment := Environment{Listen: n.network.listen, Dial: n.network.dial, StoreTransport: n}
	go func() {
		defer close(ended)
		n.err = Run(ctx, settings, "test", environment)
		n.network.ports.Delete(settings.Listen)
	}()
	n.network.t.Cleanup(func() {
		cancel()
		<-ended
	})
}

func (n *testNode) stop() {
	n.cancel()
	require.NoError(n.network.t, n.waitForExit())
}

func (n *testNode) waitForExit() error {
	select {
	case <-n.ended:
		return n.err
	case <-time.After(waitTimeout):
		return errors.New("the node is still running")
	}
}

func (n *testNode) getHealth() (adminapi.Health, error) {
	return client.Call[adminapi.Health](n.network.t.Context(), n.admin, "GET", "/healthz", nil)
}

func (n *testNode) waitUntilReady() {
	n.network.waitUntil(func() error {
		health, err := n.getHealth()
		if err == nil && !health.Ready {
			err = fmt.Errorf("the node is not ready: %q", health.Problems)
		}
		return err
	})
}

func (n *testNetwork) waitUntil(check func() error) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(collect *assert.CollectT) { assert.NoError(collect, check()) }, waitTimeout, 20*time.Millisecond)
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
	for _, node := range nodes {
		node.waitUntilReady()
	}
}

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.cancel()
	}
	for _, node := range nodes {
		require.NoError(node.network.t, node.waitForExit())
	}
}

func (n *testNode) waitForStartupProblem(expected string) {
	n.network.waitUntil(func() error {
		if health, err := n.getHealth(); health.Ready || !strings.Contains(fmt.Sprint(health.Problems), expected) {
			return fmt.Errorf("the problems are %q, with error %w, expected %q", health.Problems, err, expected)
		}
		return nil
	})
}

// startShopCluster returns three running nodes, of which the first owns the tenant shop.
func startShopCluster(t *testing.T) (*testNetwork, testStore, []*testNode) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	return network, store, nodes
}

// startShopNode is startShopCluster for one node without log replicas.
func startShopNode(t *testing.T) (*testNetwork, *testNode) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	return network, node
}

// newCluster returns three stopped nodes on the hosts site-0 to site-2.
func (n *testNetwork) newCluster(site string, store testStore) (nodes []*testNode) {
	for index := range 3 {
		nodes = append(nodes, n.newNode(fmt.Sprint("node-", index), fmt.Sprint(site, "-", index), store, 2))
	}
	return nodes
}

// createShop makes the tenant shop, with one row, on this node.
func (n *testNode) createShop() {
	t := n.network.t
	_, err := n.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	_, err = n.admin.MoveTenant(t.Context(), "shop", n.settings.NodeID)
	require.NoError(t, err)
	_, err = n.admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE items(value)")
	require.NoError(t, err)
	n.insertRow()
}

func (n *testNode) insertRow() {
	t := n.network.t
	_, err := n.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (1)")
	require.NoError(t, err)
	_, err = n.admin.SyncTenant(t.Context(), "shop")
	require.NoError(t, err)
}

func (n *testNode) requireRowCount(expected int) {
	t := n.network.t
	t.Helper()
	var result client.Result
	n.network.waitUntil(func() (err error) {
		result, err = n.admin.ExecuteSQL(t.Context(), "shop", "SELECT value FROM items")
		return err
	})
	require.Len(t, result.Rows, expected)
}

// readDisk returns the content of each file in the data directory.
func (n *testNode) readDisk() map[string][]byte {
	files := map[string][]byte{}
	require.NoError(n.network.t, filepath.WalkDir(n.settings.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}
