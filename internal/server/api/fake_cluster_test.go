package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/server/metrics"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const (
	adminToken    = "admin-token-of-the-test"
	clusterSecret = "cluster-secret-of-the-test"
)

// fakeCluster is a set of real Handlers on loopback servers, over fake backends.
type fakeCluster struct {
	t        testing.TB
	nodes    []*fakeNode
	mutex    sync.Mutex
	tenants  map[string]*fakeTenant
	job      func(context.Context) error
	jobCount atomic.Int64
	store    *memstore.Store
	// isStoreDown fails ReadManifest and the calls for attempts.
	isStoreDown atomic.Bool
}

type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

type fakeNode struct {
	cluster     *fakeCluster
	id          string
	server      *httptest.Server
	handler     *Handler
	admin       *client.Client
	interceptor atomic.Pointer[interceptor]
	routes      map[string]peer.Address
	fixedRoute  peer.Address
	isDraining  atomic.Bool
	peers       *peer.Server
	address     peer.Address
	statuses    []adminapi.TenantStatus
	health      adminapi.Health
}

func startCluster(t testing.TB, nodeCount int, overrides ...string) *fakeCluster {
	fake := &fakeCluster{t: t, tenants: map[string]*fakeTenant{}, job: func(context.Context) error { return nil }}
	store := memstore.New()
	fake.store = store
	for index := range nodeCount {
		node := &fakeNode{cluster: fake, id: fmt.Sprint("node-", index), routes: map[string]peer.Address{}}
		node.health = adminapi.Health{Ready: true, StoreAvailable: true}
		settings := config.Default()
		settings.NodeID, settings.DataDir = node.id, t.TempDir()
		settings.AdminToken, settings.ClusterSecret, settings.TokenKeys = adminToken, clusterSecret, []string{"token-key-of-the-test"}
		require.NoError(t, settings.ApplyOverrides(overrides))
		node.server = httptest.NewServer(node)
		node.address = peer.Address{Node: node.id, URL: node.server.URL}
		location := peer.NewLocation(store)
		peers := peer.NewClient(t.Context(), location, peer.ClientOptions{Transport: client.NewTransport(nil), Secret: clusterSecret})
		membership := cluster.NewMembership(store, peers, cluster.Record{Address: node.address})
		require.NoError(t, getError(membership.Register(t.Context(), func(*cluster.Record) {})))
		node.handler = NewHandler(Options{
			Backend: node, Config: settings, Membership: membership,
			Resources: resource.NewAccount(resource.Capacities{CPUs: 2, MemoryBytes: 4 << 30, Descriptors: 1 << 16}),
			BucketKey: func(key string) string { return "prefix/" + key },
			Metrics:   metrics.NewExporter(func() metrics.Snapshot { return metrics.Snapshot{} }),
		})
		node.peers = peer.NewServer(node.id, clusterSecret, location, node.handler)
		node.handler.HandlePeers(node.peers)
		membership.HandleProbes(node.peers, func() cluster.Status { return cluster.Status{Ready: true} })
		node.admin = node.newClient(adminToken)
		t.Cleanup(node.server.Close)
		t.Cleanup(node.handler.Close)
		fake.nodes = append(fake.nodes, node)
	}
	return fake
}

func (c *fakeCluster) lock() (unlock func()) {
	c.mutex.Lock()
	return c.mutex.Unlock
}

// setJob sets the body of every fork, restore, sync, snapshot, compaction and drain.
func (c *fakeCluster) setJob(job func(context.Context) error) {
	defer c.lock()()
	c.job = job
}

func (c *fakeCluster) runJob(ctx context.Context) error {
	c.jobCount.Add(1)
	unlock := c.lock()
	job := c.job
	unlock()
	return job(ctx)
}

func (n *fakeNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if intercept := n.interceptor.Load(); intercept != nil {
		(*intercept)(writer, request, n.peers)
		return
	}
	n.peers.ServeHTTP(writer, request)
}

func (n *fakeNode) setInterceptor(intercept interceptor) { n.interceptor.Store(&intercept) }

// pause makes the node accept connections without answering, like a stopped process.
func (n *fakeNode) pause() (resume func()) {
	resumed, resume := context.WithCancel(n.cluster.t.Context())
	n.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		<-resumed.Done()
		if n.cluster.t.Context().Err() == nil {
			next.ServeHTTP(writer, request)
		}
	})
	return resume
}

func (n *fakeNode) newClient(token string) *client.Client {
	return client.New(n.server.URL, token, client.Options{})
}

func (n *fakeNode) createTenant(name string) *fakeTenant {
	tenant, err := n.addTenant(name, enginetest.Options{})
	require.NoError(n.cluster.t, err)
	return tenant
}

func (n *fakeNode) createToken(name string, access adminapi.Access) adminapi.Token {
	token, err := n.admin.CreateToken(n.cluster.t.Context(), name, adminapi.TokenRequest{Access: access, ExpiresIn: "1h"})
	require.NoError(n.cluster.t, err)
	return token
}

// sendRequest sends "METHOD /path" with headers of the form "Name: value".
func (n *fakeNode) sendRequest(token, target, body string, headers ...string) (*http.Response, string) {
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequest(method, n.server.URL+path, strings.NewReader(body))
	require.NoError(n.cluster.t, err)
	for _, header := range append(headers, "Authorization: Bearer "+token) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := n.server.Client().Do(request)
	require.NoError(n.cluster.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(n.cluster.t, err)
	return response, string(content)
}

const selectPipeline = `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`

// buildSampleRequest returns a valid request for route.
func buildSampleRequest(route endpoint, tenant, operationID string) (target, body string) {
	bodies := map[string]string{
		"pipeline_v2": selectPipeline, "pipeline_v3": selectPipeline, "cursor_v3": `{"batch":{"steps":[]}}`,
		"fork": `{"name":"sample-fork"}`, "move": `{"node":"node-1"}`, "create_token": `{"access":"owner"}`,
		"revoke_tokens": `{"all":true}`, "update_settings": `{"retention":"1h"}`, "accept_loss": `{"confirm":"node-1"}`,
		"remove_node": `{"confirm":"node-1"}`,
	}
	return strings.NewReplacer("{name}", tenant, "{node}", "node-1", "{id}", operationID).Replace(route.pattern), bodies[route.name]
}

func requireCode(t testing.TB, expected failure.Code, err error) {
	t.Helper()
	require.Equal(t, expected, failure.CodeOf(err), "error: %v", err)
}

func getError[Result any](_ Result, err error) error { return err }
