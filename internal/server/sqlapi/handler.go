// Package sqlapi connects the SQL routes of a gateway, over HTTP and WebSocket, to package hrana.
package sqlapi

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/server/hrana"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// Tenant is what SQL needs of a tenant that this node owns.
type Tenant interface {
	gateway.Tenant
	// GetOwnership returns the same value for as long as this node owns the tenant without interruption.
	GetOwnership() *engine.Ownership
	// CountRequest adds a request to the tenant's usage.
	CountRequest()
	OpenSession(ctx context.Context, readOnly bool) (*engine.Session, error)
	// OpenPastSession waits like ResolvePoint, and starts a read-only session at point.
	OpenPastSession(ctx context.Context, point chain.Point) (*engine.Session, error)
}

// streamTimeout is a variable so that tests do not depend on their speed. Zero selects the default of hrana.Options.
var streamTimeout time.Duration

// Handler serves the routes under /db/.
type Handler struct {
	gateway        *gateway.Gateway
	sqlServer      *hrana.Server
	sequential     *sequentialClients
	failureReports *gateway.RateTable[gateway.Scope]
	readAuditor    *gateway.ReadAuditor
}

// NewHandler returns a Handler, and registers with entry the routes that ListEndpoints omits.
func NewHandler(entry *gateway.Gateway) *Handler {
	h := &Handler{
		gateway:        entry,
		sequential:     newSequentialClients(entry.Resources.Machine.CPUs),
		failureReports: gateway.NewRateTable[gateway.Scope](failureReportRate, failureReportRate),
		readAuditor:    entry.NewReadAuditor(),
	}
	h.sqlServer = hrana.NewServer(hrana.Options{
		NodeID: entry.Config.NodeID, RedeemAtIssuer: h.redeemBatonAtIssuer, Memory: entry.Resources.Memory,
		UnusedBatons: takeUnusedBatons(entry.FS, entry.Config.DataDir), StreamTimeout: streamTimeout,
		QueryEntryNode: h.queryEntryNode, QueryFormerOwners: h.queryFormerOwners, BatonKeys: entry.Config.TokenKeys,
	})
	entry.RegisterMessageEndpoint(gateway.RouteToOwner(entry, h.serveMessage),
		func(c *gateway.Call, err error) bool { return h.answerRefusedBody(c, nil, err) })
	entry.RegisterEndpoint(gateway.Endpoint{Pattern: "GET /db/{name}", Name: "socket", Public: true, Serve: h.serveSocket})
	return h
}

// ListEndpoints returns the SQL routes that openapi.yaml describes.
func (h *Handler) ListEndpoints() []gateway.Endpoint {
	return []gateway.Endpoint{
		h.newSQLEndpoint("v2/pipeline", "pipeline_v2", hrana.Format{}),
		h.newSQLEndpoint("v3/pipeline", "pipeline_v3", hrana.Format{}),
		h.newSQLEndpoint("v3/cursor", "cursor_v3", hrana.Format{IsCursor: true}),
		h.newSQLEndpoint("v3-protobuf/pipeline", "pipeline_protobuf", hrana.Format{Encoding: hrana.Protobuf}),
		h.newSQLEndpoint("v3-protobuf/cursor", "cursor_protobuf", hrana.Format{Encoding: hrana.Protobuf, IsCursor: true}),
		// A WebSocket's token is in its first message.
		{Pattern: "GET /db/{name}/{$}", Name: "socket", Public: true, Serve: h.serveSocket},
		{Pattern: "GET /db/{name}/v3-protobuf", Name: "probe_protobuf", Public: true, Serve: serveHranaVersion},
		{Pattern: "GET /db/{name}/v2", Name: "probe_v2", Public: true, Serve: serveHranaVersion},
		{Pattern: "GET /db/{name}/v3", Name: "probe_v3", Public: true, Serve: serveHranaVersion},
	}
}

// newSQLEndpoint returns the route that follows /db/NAME/ with path.
func (h *Handler) newSQLEndpoint(path, name string, format hrana.Format) gateway.Endpoint {
	serve := func(c *gateway.Call, tenant Tenant) error {
		return h.serveSQL(c, tenant, func(ctx context.Context, target hrana.Target) error {
			target.Delivery = h.beginDelivery(c)
			return h.sqlServer.ServeBody(ctx, &c.Writer, c.DeliverBody(), format, target)
		})
	}
	return gateway.Endpoint{
		Pattern: "POST /db/{name}/" + path, Name: name, Role: adminapi.RoleSupport, Access: adminapi.AccessReadOnly, Body: gateway.SQLRequestBody,
		SQLFormat: format, Serve: gateway.RouteToOwner(h.gateway, serve), AddForwardedHeaders: h.addDeliveryHeader,
		AnswerFailure: func(c *gateway.Call, err error) bool { return h.answerRefusedBody(c, &format, err) },
	}
}

// HandlePeers makes server answer the calls that the Handlers of other nodes make.
func (h *Handler) HandlePeers(server *peer.Server) {
	redeemBatonMethod.Handle(server, h.redeemBatonForPeer)
	queryPeriodMethod.Handle(server, h.answerPeriodQuery)
	h.handleFailureCalls(server)
}

// RecordPeriod is hrana.Server.RecordPeriod.
func (h *Handler) RecordPeriod(tenant chain.TenantID, ownership *engine.Ownership) {
	h.sqlServer.RecordPeriod(tenant, ownership)
}

// Close closes the open SQL streams.
func (h *Handler) Close() {
	saveUnusedBatons(h.gateway.FS, h.gateway.Config.DataDir, h.sqlServer.Close())
}
