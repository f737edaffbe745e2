// Package gateway applies what every route of a node shares: authentication, limits, the audit log,
// and the routing and forwarding of a call to the node that owns its tenant.
package gateway

import (
	"context"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

// Options holds the dependencies of a Gateway.
type Options struct {
	Router Router
	Config config.Config
	// Clock decides when tokens expire.
	Clock clock.Clock
	// FS holds the data directory. The default is vfs.OS.
	FS vfs.FS
	// Audit takes the records of calls.
	Audit *audit.Log
	// Resources provides the memory and connections of requests.
	Resources resource.Account
	// Scheduler, if not nil, shares the cores between large request bodies and SQL.
	Scheduler *timeslice.Scheduler
	// Membership carries requests to other nodes.
	Membership *cluster.Membership
	// BucketKey converts a prefix-relative object key to the form that users see.
	BucketKey func(key string) string
	// Metrics, if not nil, observes every request.
	Metrics RequestObserver
	// Once RepeatedStop is closed, WaitForRunningCalls returns.
	RepeatedStop <-chan struct{}
	// GetCluster is auth.Authenticator.GetCluster.
	GetCluster func() *clusterrecord.Record
}

// RequestObserver counts requests. A route is a name from a fixed set.
type RequestObserver interface {
	ObserveRequest(route string, statusCode int, duration time.Duration)
}

// Gateway serves the endpoints that are registered with it.
type Gateway struct {
	Options
	Authenticator *auth.Authenticator
	Forwarder     cluster.Forwarder
	Limits        *Limits
	AuditLog      AuditLog
	// RouteTimeout bounds the search for an owner that accepts a request.
	RouteTimeout time.Duration
	Running      RunningCalls
	// Hijacked holds the WebSockets and multiplexed requests, for which http.Server.Shutdown does not wait.
	Hijacked *task.Group
	// Lifetime ends when the Gateway is closed.
	Lifetime context.Context
	// CheckListedToken refuses the id of a revoked agent or staff token. It is set before a route is served.
	CheckListedToken func(ctx context.Context, id string) error

	endLifetime     context.CancelFunc
	mux             *http.ServeMux
	root            http.Handler // mux, behind the CORS policy
	messageEndpoint Endpoint
	tokenChecks     *tokenChecks
}

// New returns a Gateway without endpoints. options.Config must be valid.
func New(options Options) *Gateway {
	settings := options.Config
	options.FS = vfs.OrOS(options.FS)
	g := &Gateway{
		Options:       options,
		Authenticator: auth.NewAuthenticator(settings.AdminToken, settings.ClusterSecret, settings.TokenKeys, options.Clock),
		Forwarder: cluster.Forwarder{
			Membership:     options.Membership,
			SuspectTimeout: settings.SuspectTimeout,
			AbandonTimeout: settings.SuspectTimeout + min(settings.FailoverTimeout, transferTimeout),
		},
		Limits:       newLimits(settings, options.Resources, options.Scheduler),
		RouteTimeout: defaultRouteTimeout,
		Running:      newRunningCalls(),
		mux:          http.NewServeMux(),
		tokenChecks:  newTokenChecks(),
	}
	g.Authenticator.GetCluster = options.GetCluster
	g.Lifetime, g.endLifetime = context.WithCancel(context.Background())
	g.AuditLog = AuditLog{Log: options.Audit, lifetime: g.Lifetime, refusalRates: NewRateTable[string](auditedRefusalRate, auditedRefusalBurst)}
	g.Hijacked = task.NewGroup(g.Lifetime)
	g.root = allowOrigins(settings.CORSAllowedOrigins, g.mux)
	g.RegisterEndpoint(Endpoint{Pattern: "/", Name: "unknown", Public: true, Serve: g.serveUnknownRoute})
	return g
}

// Mount serves pattern with handler, which does its own authentication.
func (g *Gateway) Mount(pattern string, handler http.Handler) { g.mux.Handle(pattern, handler) }

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	g.root.ServeHTTP(writer, request)
}

// Shutdown is http.Server.Shutdown for the WebSockets and the multiplexed requests.
func (g *Gateway) Shutdown(ctx context.Context) {
	select {
	case <-closeGroup(g.Hijacked):
	case <-ctx.Done():
	}
}

// Close ends Lifetime.
func (g *Gateway) Close() { g.endLifetime() }
