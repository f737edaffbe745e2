package api

import (
	_ "embed"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/hrana"
)

// bodyKind is the request body that an endpoint accepts.
type bodyKind int

const (
	noBody bodyKind = iota
	jsonBody
	jsonOrDatabaseBody
	// manifestBody is optional JSON that may include a manifest.
	manifestBody
	hranaBody
)

// endpoint declares a route. The zero values are the most restrictive:
// admin token only, no query parameter and no body.
type endpoint struct {
	pattern string
	// name identifies the route in metrics, operations, the audit log and openapi.yaml.
	name string
	// public routes need no token and are exempt from the request limits.
	public bool
	// access is the least that a tenant token needs.
	access   adminapi.Access
	forkRule forkRule
	query    []string
	body     bodyKind
	// sqlFormat is set for the SQL routes that clients use over HTTP.
	sqlFormat *hrana.Format
	// allowsDeleted lets an administrator use the route on a deleted tenant.
	allowsDeleted bool
	// allowsID lets an administrator address the tenant as id:ID, which reaches one whose name was reused.
	allowsID bool
	serve    func(*call) error
}

//go:embed openapi.yaml
var openAPIDocument []byte

func serveOpenAPI(c *call) error {
	c.writer.Header().Set("Content-Type", "application/yaml")
	_, err := c.writer.Write(openAPIDocument)
	return err
}

// listEndpoints returns the routes that openapi.yaml describes.
func (h *Handler) listEndpoints() []endpoint {
	const tenant, reader, owner = "/v1/tenants/{name}", adminapi.AccessReadOnly, adminapi.AccessOwner
	point, expectedID := []string{"txid", "timestamp", "expected_id"}, []string{"expected_id"}
	onOwner := h.routeToOwner
	return []endpoint{
		h.newSQLEndpoint("v2/pipeline", "pipeline_v2", hrana.Format{}),
		h.newSQLEndpoint("v3/pipeline", "pipeline_v3", hrana.Format{}),
		h.newSQLEndpoint("v3/cursor", "cursor_v3", hrana.Format{IsCursor: true}),
		h.newSQLEndpoint("v3-protobuf/pipeline", "pipeline_protobuf", hrana.Format{Encoding: hrana.Protobuf}),
		h.newSQLEndpoint("v3-protobuf/cursor", "cursor_protobuf", hrana.Format{Encoding: hrana.Protobuf, IsCursor: true}),
		// A WebSocket's token is in its first message.
		{pattern: "GET /db/{name}/{$}", name: "socket", public: true, serve: h.serveSocket},
		{pattern: "GET /db/{name}/v3-protobuf", name: "probe_protobuf", public: true, serve: serveHranaVersion},
		{pattern: "GET /db/{name}/v2", name: "probe_v2", public: true, serve: serveHranaVersion},
		{pattern: "GET /db/{name}/v3", name: "probe_v3", public: true, serve: serveHranaVersion},

		{pattern: "PUT " + tenant, name: "create", query: []string{"dry_run", "allow"}, body: jsonOrDatabaseBody, serve: h.serveCreate},
		{pattern: "GET " + tenant, name: "get_status", access: owner, query: []string{"include_deleted"}, allowsDeleted: true,
			allowsID: true, serve: onOwner(serveStatus)},
		{pattern: "PATCH " + tenant, name: "update_settings", body: jsonBody, allowsDeleted: true,
			allowsID: true, serve: onOwner(h.serveUpdateSettings)},
		{pattern: "DELETE " + tenant, name: "delete", access: owner, forkRule: creatorOrForkToken,
			serve: onOwner(h.serveDelete)},
		{pattern: "GET " + tenant + "/export", name: "export", serve: onOwner(h.limitOperations(h.serveExport))},
		{pattern: "GET " + tenant + "/download", name: "download", query: point, allowsDeleted: true,
			allowsID: true, serve: onOwner(h.limitOperations(h.serveDownload))},
		{pattern: "GET " + tenant + "/point", name: "resolve_point", access: owner, query: point, allowsDeleted: true,
			allowsID: true, serve: onOwner(h.servePoint)},
		{pattern: "GET " + tenant + "/generations", name: "list_generations", query: expectedID, allowsDeleted: true,
			allowsID: true, serve: onOwner(serveGenerations)},
		{pattern: "POST " + tenant + "/sync", name: "sync", serve: onOwner(h.newJobHandler(Tenant.Sync))},
		{pattern: "POST " + tenant + "/fork", name: "fork", access: owner, body: jsonBody, allowsDeleted: true,
			query: expectedID, serve: h.resolveRefusedAttempt(onOwner(h.serveFork))},
		{pattern: "POST " + tenant + "/restore", name: "restore", access: owner, body: jsonBody, allowsDeleted: true,
			query: []string{"expected_id", "keep_deleted"}, serve: h.resolveRefusedAttempt(onOwner(h.serveRestore))},
		{pattern: "GET " + tenant + "/forks", name: "list_forks", access: owner, query: []string{"cursor", "limit"},
			allowsDeleted: true, serve: onOwner(serveForkList)},
		{pattern: "POST " + tenant + "/reset", name: "reset", access: owner, forkRule: creatorOnly,
			body: jsonBody, serve: h.resolveRefusedAttempt(onOwner(h.serveReset))},
		{pattern: "POST " + tenant + "/snapshot", name: "snapshot", serve: onOwner(h.newJobHandler(Tenant.Snapshot))},
		{pattern: "POST " + tenant + "/compact", name: "compact", serve: onOwner(h.newJobHandler(Tenant.Compact))},
		{pattern: "POST " + tenant + "/verify", name: "verify", query: expectedID, body: manifestBody, allowsDeleted: true, serve: onOwner(h.serveVerify)},
		{pattern: "POST " + tenant + "/move", name: "move", body: jsonBody, allowsDeleted: true, serve: onOwner(h.serveMove)},
		{pattern: "POST " + tenant + "/tokens", name: "create_token", access: owner, forkRule: creatorOnly,
			body: jsonBody, serve: onOwner(h.serveCreateToken)},
		{pattern: "POST " + tenant + "/tokens/revoke", name: "revoke_tokens", access: owner, forkRule: creatorOnly,
			body: jsonBody, allowsDeleted: true, serve: onOwner(h.serveRevokeTokens)},

		{pattern: "GET /v1/tenants", name: "list_tenants", query: []string{"cursor", "limit", "include_deleted", "prefix"}, serve: h.serveTenantList},
		{pattern: "GET /v1/nodes", name: "list_nodes", query: []string{"cursor", "limit"}, serve: h.serveNodeList},
		{pattern: "POST /v1/nodes/{node}/drain", name: "drain", serve: h.serveDrain},
		{pattern: "POST /v1/nodes/{node}/remove", name: "remove_node", body: jsonBody, serve: h.serveRemoveNode},
		{pattern: "POST /v1/nodes/{node}/accept-loss", name: "accept_loss", body: jsonBody, serve: h.serveAcceptLoss},
		{pattern: "GET /v1/positions", name: "get_positions", serve: h.servePositions},
		{pattern: "GET /v1/fleet", name: "get_fleet", query: []string{"local"}, serve: h.serveFleet},
		{pattern: "GET " + operationsPath + "{id}", name: "get_operation", access: owner, query: []string{"wait"}, serve: h.serveOperation},

		{pattern: "GET /v1/openapi.yaml", name: "get_openapi", public: true, serve: serveOpenAPI},
		{pattern: "GET /healthz", name: "get_health", public: true, serve: h.serveHealth},
		{pattern: "GET /readyz", name: "get_readiness", public: true, serve: h.serveReadiness},
		{pattern: "GET /metrics", name: "get_metrics", public: true, serve: h.serveMetrics},
	}
}
