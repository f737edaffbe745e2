// Package api assembles the public HTTP interface of a node from the packages gateway, sqlapi, operation and admin.
package api

import (
	"context"
	_ "embed"
	"net/http"
	"net/http/pprof"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/operation"
	"bilberry.dev/bilberry/internal/server/sqlapi"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
)

// Backend is the node behind the API. The local tenants of its routes implement Tenant.
type Backend interface {
	gateway.Router
	operation.Store
	admin.Backend
	audit.Node
}

// Tenant is a tenant that this node owns.
type Tenant interface {
	sqlapi.Tenant
	admin.Tenant
}

// Options holds the dependencies of a Handler. See gateway.Options and admin.Options.
type Options struct {
	Backend      Backend
	Config       config.Config
	Clock        clock.Clock
	ExpiryClock  clock.Clock
	FS           vfs.FS
	Resources    resource.Account
	Scheduler    *timeslice.Scheduler
	Membership   *cluster.Membership
	BucketKey    func(key string) string
	RepeatedStop <-chan struct{}
	GetCluster   func() *clusterrecord.Record
	// Metrics, if not nil, serves /metrics and observes every request.
	Metrics Metrics
	// Console, if not nil, serves /console/ and does its own authentication.
	Console http.Handler
}

// Metrics serves /metrics.
type Metrics interface {
	http.Handler
	gateway.RequestObserver
}

// Handler serves every route of a node except those under /internal/.
type Handler struct {
	Gateway    *gateway.Gateway
	SQL        *sqlapi.Handler
	Operations *operation.Runner
	Admin      *admin.Handler
	metrics    Metrics
}

// NewHandler returns a Handler. options.Config must be valid.
func NewHandler(options Options) *Handler {
	auditLog := audit.Start(audit.Options{
		Kind: layout.AuditObject, Retention: options.Config.AuditRetention, LocalFileName: "audit.log",
		Node: options.Backend, Config: options.Config, FS: options.FS, Clock: options.Clock, Membership: options.Membership,
	})
	entry := gateway.New(gateway.Options{
		Audit:  auditLog,
		Router: options.Backend, Config: options.Config, Clock: options.Clock, FS: options.FS,
		Resources: options.Resources, Scheduler: options.Scheduler, Membership: options.Membership,
		BucketKey: options.BucketKey, Metrics: options.Metrics, RepeatedStop: options.RepeatedStop, GetCluster: options.GetCluster,
	})
	h := &Handler{
		Gateway: entry, SQL: sqlapi.NewHandler(entry), Operations: operation.NewRunner(entry, options.Backend),
		metrics: options.Metrics,
	}
	h.Admin = admin.NewHandler(admin.Options{
		Gateway: entry, Operations: h.Operations, Backend: options.Backend,
		ExpiryClock: options.ExpiryClock, RecordPeriod: h.SQL.RecordPeriod,
	})
	for _, route := range h.ListEndpoints() {
		entry.RegisterEndpoint(route)
	}
	profilers := map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace}
	for name, handler := range profilers {
		entry.RegisterEndpoint(gateway.Endpoint{
			Pattern: "GET /debug/pprof/" + name, Name: "pprof", Role: adminapi.RoleAdmin, Query: []string{"seconds", "debug", "gc"},
			Serve: gateway.AdaptHandler(handler),
		})
	}
	if options.Console != nil {
		entry.Mount("/console/", options.Console)
		entry.Mount("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	}
	return h
}

// ListEndpoints returns the routes that openapi.yaml describes.
func (h *Handler) ListEndpoints() []gateway.Endpoint {
	return slices.Concat(h.SQL.ListEndpoints(), h.Admin.ListEndpoints(), h.Operations.ListEndpoints(), []gateway.Endpoint{
		{Pattern: "GET /v1/openapi.yaml", Name: "get_openapi", Public: true, Serve: serveOpenAPI},
		{Pattern: "GET /metrics", Name: "get_metrics", Public: true, Serve: h.serveMetrics},
	})
}

//go:embed openapi.yaml
var openAPIDocument []byte

func serveOpenAPI(c *gateway.Call) error {
	c.Writer.Header().Set("Content-Type", "application/yaml")
	_, err := c.Writer.Write(openAPIDocument)
	return err
}

func (h *Handler) serveMetrics(c *gateway.Call) error {
	if h.metrics == nil {
		return failure.Errorf(failure.NotFound, "this node exposes no metrics")
	}
	return gateway.AdaptHandler(h.metrics)(c)
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.Gateway.ServeHTTP(writer, request)
}

// HandlePeers makes server answer the calls that the Handlers of other nodes make.
func (h *Handler) HandlePeers(server *peer.Server) {
	h.Admin.HandlePeers(server)
	h.Gateway.Audit.HandlePeers(server)
	h.SQL.HandlePeers(server)
	server.HandleMultiplexed(h.Gateway.Lifetime, h.Gateway.Hijacked.Admit)
}

// WaitForRunningCalls is the first step of a stop. See gateway.Gateway.WaitForRunningCalls.
func (h *Handler) WaitForRunningCalls(ctx context.Context) { h.Gateway.WaitForRunningCalls(ctx) }

// PrepareListenerClose must precede the closing of the listener of h.
func (h *Handler) PrepareListenerClose() { h.SQL.PrepareListenerClose() }

// Shutdown is http.Server.Shutdown for the WebSockets and the multiplexed requests.
func (h *Handler) Shutdown(ctx context.Context) { h.Gateway.Shutdown(ctx) }

// Close closes the open SQL streams, cancels the running operations and waits for them.
func (h *Handler) Close() {
	h.Gateway.Close()
	h.SQL.Close()
	h.Operations.AwaitOperations()
	h.Gateway.Audit.Close()
}
