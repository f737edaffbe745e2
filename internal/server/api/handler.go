package api

import (
	"context"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/inbound"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Options holds the dependencies of a Handler.
type Options struct {
	Backend Backend
	Config  config.Config
	// Clock decides when tokens expire.
	Clock clock.Clock
	// ExpiryClock decides when a revocation may be forgotten.
	ExpiryClock clock.Clock
	// FS holds the audit log. The default is vfs.OS.
	FS vfs.FS
	// Resources provides the memory and connections of requests.
	Resources resource.Account
	// Scheduler, if not nil, shares the cores between large request bodies and SQL.
	Scheduler *timeslice.Scheduler
	// Membership carries requests to other nodes.
	Membership *cluster.Membership
	// BucketKey converts a prefix-relative object key to the form that users see.
	BucketKey func(key string) string
	// Metrics, if not nil, serves /metrics and observes every request.
	Metrics Metrics
	// Console, if not nil, serves /console/ and does its own authentication.
	Console http.Handler
	// Once RepeatedStop is closed, WaitForRunningCalls returns.
	RepeatedStop <-chan struct{}
}

// Metrics serves /metrics. A route is a name from a fixed set.
type Metrics interface {
	http.Handler
	ObserveRequest(route string, statusCode int, duration time.Duration)
}

// Handler serves every route of a node except those under /internal/.
type Handler struct {
	options        Options
	backend        Backend
	mux            *http.ServeMux
	root           http.Handler // mux, behind the CORS policy
	authenticator  *auth.Authenticator
	sqlServer      *hrana.Server
	forwarder      cluster.Forwarder
	limits         *limits
	sequential     *sequentialClients
	operations     *operationTable
	tokenChecks    *tokenChecks
	failureReports *rateTable[scope]
	auditLog       auditLog
	pastAuditTimes *pastAuditTimes
	routeTimeout   time.Duration
	running        runningCalls
	// hijacked holds the WebSockets and multiplexed requests, for which http.Server.Shutdown does not wait.
	hijacked *task.Group
	// lifetime ends when the Handler is closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewHandler returns a Handler. options.Config must be valid.
func NewHandler(options Options) *Handler {
	settings := options.Config
	h := &Handler{
		options:        options,
		backend:        options.Backend,
		mux:            http.NewServeMux(),
		authenticator:  auth.NewAuthenticator(settings.AdminToken, settings.ClusterSecret, settings.TokenKeys, options.Clock),
		limits:         newLimits(settings, options.Resources, options.Scheduler),
		sequential:     newSequentialClients(options.Resources.Machine.CPUs),
		operations:     newOperationTable(settings.NodeID),
		auditLog:       auditLog{files: vfs.OrOS(options.FS), path: filepath.Join(settings.DataDir, "audit.log"), node: settings.NodeID},
		tokenChecks:    newTokenChecks(),
		failureReports: newRateTable[scope](failureReportRate, failureReportRate),
		pastAuditTimes: newPastAuditTimes(),
		routeTimeout:   defaultRouteTimeout,
		running:        newRunningCalls(),
	}
	h.sqlServer = hrana.NewServer(hrana.Options{
		NodeID: settings.NodeID, RedeemAtIssuer: h.redeemBatonAtIssuer, Memory: options.Resources.Memory,
		UnusedBatons:   takeUnusedBatons(vfs.OrOS(options.FS), settings.DataDir),
		QueryEntryNode: h.queryEntryNode, QueryFormerOwners: h.queryFormerOwners, BatonKeys: settings.TokenKeys,
	})
	h.lifetime, h.endLifetime = context.WithCancel(context.Background())
	h.hijacked = task.NewGroup(h.lifetime)
	h.forwarder = cluster.Forwarder{
		Membership:     options.Membership,
		SuspectTimeout: settings.SuspectTimeout,
		AbandonTimeout: settings.SuspectTimeout + min(settings.FailoverTimeout, transferTimeout),
	}
	h.registerRoutes()
	h.root = allowOrigins(settings.CORSAllowedOrigins, h.mux)
	return h
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.root.ServeHTTP(writer, request)
}

// HandlePeers makes server answer the calls that the Handlers of other nodes make.
func (h *Handler) HandlePeers(server *peer.Server) {
	forkMethod.Handle(server, h.forkForPeer)
	redeemBatonMethod.Handle(server, h.redeemBatonForPeer)
	queryPeriodMethod.Handle(server, h.answerPeriodQuery)
	h.handleFailureCalls(server)
	server.HandleMultiplexed(h.lifetime, h.hijacked.Admit)
}

// Shutdown is http.Server.Shutdown for the WebSockets and the multiplexed requests.
func (h *Handler) Shutdown(ctx context.Context) {
	select {
	case <-closeGroup(h.hijacked):
	case <-ctx.Done():
	}
}

// Close closes the open SQL streams, cancels the running operations and waits for them.
func (h *Handler) Close() {
	h.endLifetime()
	saveUnusedBatons(vfs.OrOS(h.options.FS), h.options.Config.DataDir, h.sqlServer.Close())
	h.operations.awaitOperations()
}

func (h *Handler) registerRoutes() {
	for _, route := range h.listEndpoints() {
		h.registerEndpoint(route)
	}
	h.registerEndpoint(h.newMessageEndpoint())
	h.registerEndpoint(endpoint{pattern: "GET /db/{name}", name: "socket", public: true, serve: h.serveSocket})
	h.registerEndpoint(endpoint{pattern: "/", name: "unknown", public: true, serve: h.serveUnknownRoute})
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		h.registerEndpoint(endpoint{
			pattern: "GET /debug/pprof/" + name, name: "pprof", query: []string{"seconds", "debug", "gc"}, serve: adaptHandler(handler),
		})
	}
	if h.options.Console != nil {
		h.mux.Handle("/console/", h.options.Console)
		h.mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	}
}

func adaptHandler(handler http.Handler) func(*call) error {
	return func(c *call) error {
		handler.ServeHTTP(&c.writer, c.request)
		return nil
	}
}

func (h *Handler) registerEndpoint(route endpoint) {
	h.mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
		startTime := time.Now()
		c := newCall(writer, request, &route)
		if err := h.serveCall(c); err != nil && !h.answerRefusedBody(c, err) {
			h.writeError(c, c.hideUnknownName(err))
		}
		h.observeCall(c, startTime)
	})
}

func (h *Handler) observeCall(c *call, startTime time.Time) {
	if h.options.Metrics != nil && !c.fromPeer && !c.isUpgraded {
		h.options.Metrics.ObserveRequest(c.endpoint.name, c.writer.statusCode, time.Since(startTime))
	}
}

// serveCall applies the checks that every route shares, then runs the route.
func (h *Handler) serveCall(c *call) error {
	if c.endpoint.public {
		return c.endpoint.serve(c)
	}
	if err := h.authenticateCall(c); err != nil {
		return err
	}
	if c.tenantName != "" && !c.isAddressedByID() {
		if err := catalog.ValidateName(c.tenantName); err != nil && !c.identity.Admin {
			return c.identity.NewOtherTenantError()
		} else if err != nil {
			return err
		}
	}
	if err := c.parseQuery(); err != nil {
		return err
	}
	if c.onlyAuthorizes {
		return c.endpoint.serve(c)
	}
	if err := h.recheckRefusedToken(c.getContext(), c.credentials); err != nil {
		return err
	}
	releaseConnection, err := inbound.Protect(c.getContext(), c.getOwner())
	if inbound.ShouldClose(c.getContext()) {
		c.writer.Header().Set("Connection", "close")
	}
	if err != nil {
		return c.convertAttemptRefusal(err)
	}
	defer releaseConnection()
	defer h.running.addCall()()
	defer c.releaseReservations()
	if err := h.limits.admitCall(c); err != nil {
		return c.convertAttemptRefusal(err)
	}
	if err := h.bufferBody(c); err != nil {
		return err
	}
	if c.fromPeer {
		c.isSequential = c.request.Header.Get(sequentialHeader) != ""
	} else if cadence := inbound.GetCadence(c.getContext()); cadence != nil {
		c.isSequential = cadence.BeginRequest(time.Now()) || c.isSequential
		defer func() { cadence.EndRequest(time.Now()) }()
	}
	return c.endpoint.serve(c)
}

func (h *Handler) authenticateCall(c *call) (err error) {
	if secret := c.request.Header.Get(peer.SecretHeader); secret != "" {
		if !h.authenticator.IsClusterSecret(secret) {
			return failure.Errorf(failure.Unauthorized, "the forwarding node's cluster_secret differs from this node's")
		}
		c.fromPeer = true
		c.onlyAuthorizes = c.endpoint.body == hranaBody && c.request.Header.Get(authorizeOnlyHeader) != ""
	}
	scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	c.token, c.clientAddress = strings.TrimSpace(token), c.getClientAddress()
	if c.identity, err = h.authenticator.Authenticate(c.token); err != nil {
		return err
	}
	return c.identity.CheckAccess(c.tenantName, c.endpoint.access)
}

func (h *Handler) serveUnknownRoute(c *call) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete} {
		if _, pattern := h.mux.Handler(&http.Request{Method: method, URL: c.request.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	switch {
	case len(allowed) > 0:
		c.writer.Header().Set("Allow", strings.Join(allowed, ", "))
		return c.writeJSON(http.StatusMethodNotAllowed, failure.Errorf(failure.InvalidRequest,
			"method %s is not allowed here, expected %s", c.request.Method, strings.Join(allowed, " or ")))
	case strings.HasPrefix(c.request.URL.Path, "/db/"):
		return failure.Errorf(failure.NotFound,
			"no route for %.200q; give a libSQL driver the URL http(s)://HOST/db/TENANT/ with its trailing slash", c.request.URL.Path)
	}
	return failure.Errorf(failure.NotFound, "no route for %.200q; /v1/openapi.yaml lists the routes", c.request.URL.Path)
}
