// Package admin serves the admin API. A call is a row of ListEndpoints and a handler in a file of its own.
package admin

import (
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/control/health"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/operation"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/tokenlist"
)

// Options holds the dependencies of a Handler.
type Options struct {
	Gateway    *gateway.Gateway
	Operations *operation.Runner
	Backend    Backend
	// ExpiryClock decides when a revocation may be forgotten.
	ExpiryClock clock.Clock
	// RecordPeriod is hrana.Server.RecordPeriod. It follows each commit that no SQL stream has made.
	RecordPeriod func(chain.TenantID, *engine.Ownership)
}

// Handler serves the admin API.
type Handler struct {
	gateway      *gateway.Gateway
	operations   *operation.Runner
	backend      Backend
	readAuditor  *gateway.ReadAuditor
	tokenCache   *tokenlist.Cache
	detector     *health.Detector
	expiryClock  clock.Clock
	recordPeriod func(chain.TenantID, *engine.Ownership)
	// watermarkWrites has the agents whose record this node is writing.
	watermarkWrites sync.Map
	tokenRegistry   tokenlist.Registry
}

// NewHandler returns a Handler. The local tenants of options.Gateway must implement Tenant.
func NewHandler(options Options) *Handler {
	h := &Handler{
		gateway: options.Gateway, operations: options.Operations, backend: options.Backend,
		detector:    health.NewDetector(options.Gateway.Config.NodeID, options.Gateway.Membership),
		expiryClock: options.ExpiryClock, recordPeriod: options.RecordPeriod, readAuditor: options.Gateway.NewReadAuditor(),
	}
	h.tokenCache = h.newTokenCache()
	options.Gateway.CheckListedToken = h.tokenCache.CheckToken
	go h.tokenCache.RenewWhileIdle(options.Gateway.Lifetime)
	return h
}

// HandlePeers makes server answer the calls that the Handlers of other nodes make.
func (h *Handler) HandlePeers(server *peer.Server) {
	forkMethod.Handle(server, h.forkForPeer)
	renewTokensMethod.Handle(server, h.renewTokenCache)
	h.handleSourcePeers(server)
}

// tenantHandler serves a call on the tenant's owner, after authorisation.
type tenantHandler = func(*gateway.Call, Tenant) error

func (h *Handler) routeToOwner(serve tenantHandler) func(*gateway.Call) error {
	return gateway.RouteToOwner(h.gateway, serve)
}
