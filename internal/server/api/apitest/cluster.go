// Package apitest runs api.Handlers on loopback servers, over fake nodes whose tenants have a real SQL engine.
package apitest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/api"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/server/metrics"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

const (
	AdminToken    = "admin-token-of-the-test"
	ClusterSecret = "cluster-secret-of-the-test"
)

// Cluster is a set of real Handlers on loopback servers, over fake backends.
type Cluster struct {
	T        testing.TB
	Nodes    []*Node
	mutex    sync.Mutex
	Tenants  map[string]*Tenant
	job      func(context.Context) error
	JobCount atomic.Int64
	store    *memstore.Store
	// IsStoreDown fails ReadManifest and the calls for attempts.
	IsStoreDown atomic.Bool
}

type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

type Node struct {
	Cluster      *Cluster
	ID           string
	Server       *httptest.Server
	Handler      *api.Handler
	Admin        *client.Client
	interceptor  atomic.Pointer[interceptor]
	Routes       map[string]peer.Address
	FixedRoute   peer.Address
	Draining     atomic.Bool
	peers        *peer.Server
	Address      peer.Address
	Statuses     []adminapi.TenantStatus
	HealthReport adminapi.Health
}

func StartCluster(t testing.TB, nodeCount int, overrides ...string) *Cluster {
	fake := &Cluster{T: t, Tenants: map[string]*Tenant{}, job: func(context.Context) error { return nil }}
	store := memstore.New()
	fake.store = store
	for index := range nodeCount {
		node := &Node{Cluster: fake, ID: fmt.Sprint("node-", index), Routes: map[string]peer.Address{}}
		node.HealthReport = adminapi.Health{Ready: true, StoreAvailable: true}
		settings := config.Default()
		settings.NodeID, settings.DataDir = node.ID, t.TempDir()
		settings.AdminToken, settings.ClusterSecret, settings.TokenKeys = AdminToken, ClusterSecret, []string{"token-key-of-the-test"}
		require.NoError(t, settings.ApplyOverrides(overrides))
		node.Server = httptest.NewServer(node)
		node.Address = peer.Address{Node: node.ID, URL: node.Server.URL}
		location := peer.NewLocation(store)
		peers := peer.NewClient(t.Context(), location, peer.ClientOptions{Transport: client.NewTransport(nil), Secret: ClusterSecret})
		membership := cluster.NewMembership(store, peers, cluster.Record{Address: node.Address})
		require.NoError(t, GetError(membership.Register(t.Context(), func(*cluster.Record) {})))
		node.Handler = api.NewHandler(api.Options{
			Backend: node, Config: settings, Membership: membership,
			Resources: resource.NewAccount(resource.Capacities{CPUs: 2, MemoryBytes: 4 << 30, Descriptors: 1 << 16}),
			BucketKey: func(key string) string { return "prefix/" + key },
			Metrics:   metrics.NewExporter(func() metrics.Snapshot { return metrics.Snapshot{} }),
		})
		node.peers = peer.NewServer(node.ID, ClusterSecret, location, node.Handler)
		node.Handler.HandlePeers(node.peers)
		membership.HandleProbes(node.peers, func() cluster.Status { return cluster.Status{Ready: true} })
		node.Admin = node.NewClient(AdminToken)
		t.Cleanup(node.Server.Close)
		t.Cleanup(node.Handler.Close)
		fake.Nodes = append(fake.Nodes, node)
	}
	return fake
}

func (c *Cluster) lock() (unlock func()) {
	c.mutex.Lock()
	return c.mutex.Unlock
}

// SetJob sets the body of every fork, restore, sync, snapshot, compaction and drain.
func (c *Cluster) SetJob(job func(context.Context) error) {
	defer c.lock()()
	c.job = job
}

func (c *Cluster) runJob(ctx context.Context) error {
	c.JobCount.Add(1)
	unlock := c.lock()
	job := c.job
	unlock()
	return job(ctx)
}

func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if intercept := n.interceptor.Load(); intercept != nil {
		(*intercept)(writer, request, n.peers)
		return
	}
	n.peers.ServeHTTP(writer, request)
}

func (n *Node) SetInterceptor(intercept interceptor) { n.interceptor.Store(&intercept) }

// Pause makes the node accept connections without answering, like a stopped process.
func (n *Node) Pause() (resume func()) {
	resumed, resume := context.WithCancel(n.Cluster.T.Context())
	n.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		<-resumed.Done()
		if n.Cluster.T.Context().Err() == nil {
			next.ServeHTTP(writer, request)
		}
	})
	return resume
}
