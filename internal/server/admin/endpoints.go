package admin

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/gateway"
)

const viewer, support, admin, root = adminapi.RoleViewer, adminapi.RoleSupport, adminapi.RoleAdmin, adminapi.RoleRoot

// ListEndpoints returns the admin routes. Each has its entry in openapi.yaml.
func (h *Handler) ListEndpoints() []gateway.Endpoint {
	return slices.Concat(h.listTenantEndpoints(), h.listClusterEndpoints(), h.listReportEndpoints(), h.listStaffEndpoints())
}

func (h *Handler) listTenantEndpoints() []gateway.Endpoint {
	const tenant, owner = "/v1/tenants/{name}", adminapi.AccessOwner
	point, expectedID := []string{"txid", "timestamp", "mark", "expected_id"}, []string{"expected_id"}
	onOwner, repeatable := h.routeToOwner, h.operations.MakeRepeatable
	return append(h.listSourceEndpoints(), []gateway.Endpoint{
		{Pattern: "PUT " + tenant, Name: "create", Role: admin, Query: append([]string{"dry_run", "allow"}, adminapi.SettingNames...), Body: gateway.JSONOrDatabaseBody,
			Serve: h.serveCreate},
		{Pattern: "GET " + tenant, Name: "get_status", Role: viewer, Access: owner, Query: []string{"include_deleted"}, AllowsDeleted: true,
			AllowsID: true, Serve: h.serveStatusOrCopy},
		{Pattern: "PATCH " + tenant, Name: "update_settings", Role: admin, Body: gateway.JSONBody, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.serveUpdateSettings)},
		{Pattern: "DELETE " + tenant, Name: "delete", Role: admin, Access: owner, ForkRule: gateway.CreatorOrForkToken,
			Serve: onOwner(h.serveDelete)},
		{Pattern: "GET " + tenant + "/export", Name: "export", Role: support, Serve: onOwner(h.limitOperations(h.serveExport))},
		{Pattern: "GET " + tenant + "/download", Name: "download", Role: support, Query: point, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.limitOperations(h.serveDownload))},
		{Pattern: "GET " + tenant + "/point", Name: "resolve_point", Role: viewer, Access: owner, Query: point, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.servePoint)},
		{Pattern: "GET " + tenant + "/commits", Name: "list_commits", Role: viewer, Access: owner, Query: commitLogParameters, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.limitOperations(serveCommitLog))},
		{Pattern: "GET " + tenant + "/diff", Name: "read_diff", Role: support, Access: owner, Query: diffParameters, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.limitOperations(h.serveDiff))},
		{Pattern: "GET " + tenant + "/generations", Name: "list_generations", Role: viewer, Query: expectedID, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(serveGenerations)},
		{Pattern: "POST " + tenant + "/sync", Name: "sync", Role: support, Serve: onOwner(h.newJobHandler(Tenant.Sync))},
		repeatable(gateway.Endpoint{Pattern: "POST " + tenant + "/fork", Name: "fork", Role: support, Access: owner, Body: gateway.JSONBody, AllowsDeleted: true,
			Query: expectedID, Serve: onOwner(h.serveFork)}),
		repeatable(gateway.Endpoint{Pattern: "POST " + tenant + "/restore", Name: "restore", Role: support, Access: owner, Body: gateway.JSONBody, AllowsDeleted: true,
			Query: []string{"expected_id", "keep_deleted"}, Serve: onOwner(h.serveRestore)}),
		{Pattern: "GET " + tenant + "/forks", Name: "list_forks", Role: viewer, Access: owner, Query: []string{"cursor", "limit"},
			AllowsDeleted: true, Serve: onOwner(serveForkList)},
		repeatable(gateway.Endpoint{Pattern: "POST " + tenant + "/reset", Name: "reset", Role: support, Access: owner, ForkRule: gateway.CreatorOnly,
			Body: gateway.JSONBody, Serve: onOwner(h.serveReset)}),
		repeatable(gateway.Endpoint{Pattern: "POST " + tenant + "/revert", Name: "revert", Role: support, Access: owner, Body: gateway.JSONBody,
			Query: expectedID, Serve: onOwner(h.serveRevert)}),
		repeatable(gateway.Endpoint{Pattern: "POST " + tenant + "/restore-table", Name: "restore_table", Role: support, Access: owner, Body: gateway.JSONBody,
			Query: expectedID, Serve: onOwner(h.serveRestoreTable)}),
		{Pattern: "POST " + tenant + "/marks", Name: "create_mark", Role: support, Access: owner, Query: expectedID, Body: gateway.JSONBody,
			AllowsDeleted: true, Serve: onOwner(h.serveCreateMark)},
		{Pattern: "GET " + tenant + "/marks", Name: "list_marks", Role: viewer, Access: owner, Query: expectedID, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(serveMarkList)},
		{Pattern: "DELETE " + tenant + "/marks/{mark}", Name: "delete_mark", Role: admin, Access: owner, Query: []string{"expected_id", "dry_run"},
			AllowsDeleted: true, Serve: onOwner(h.serveDeleteMark)},
		{Pattern: "POST " + tenant + "/snapshot", Name: "snapshot", Role: admin, Serve: onOwner(h.newJobHandler(Tenant.Snapshot))},
		{Pattern: "POST " + tenant + "/compact", Name: "compact", Role: admin, Serve: onOwner(h.newJobHandler(Tenant.Compact))},
		{Pattern: "POST " + tenant + "/verify", Name: "verify", Role: support, Query: expectedID, Body: gateway.ManifestBody, AllowsDeleted: true,
			AllowsID: true, Serve: onOwner(h.serveVerify)},
		{Pattern: "POST " + tenant + "/purge", Name: "purge", Role: admin, Query: expectedID, Body: gateway.JSONBody, AllowsDeleted: true,
			AllowsID: true, Serve: h.servePurge},
		{Pattern: "POST " + tenant + "/move", Name: "move", Role: admin, Body: gateway.JSONBody, AllowsDeleted: true, Serve: onOwner(h.serveMove)},
		{Pattern: "POST " + tenant + "/tokens", Name: "create_token", Role: admin, Access: owner, ForkRule: gateway.CreatorOnly,
			Body: gateway.JSONBody, Serve: onOwner(h.serveCreateToken)},
		{Pattern: "POST " + tenant + "/tokens/revoke", Name: "revoke_tokens", Role: admin, Access: owner, ForkRule: gateway.CreatorOnly,
			Body: gateway.JSONBody, AllowsDeleted: true, Serve: onOwner(h.serveRevokeTokens)},
	}...)
}

func (h *Handler) listClusterEndpoints() []gateway.Endpoint {
	return []gateway.Endpoint{
		{Pattern: "GET /v1/tenants", Name: "list_tenants", Role: viewer, Serve: h.serveTenantList,
			Query: []string{"cursor", "limit", "include_deleted", "prefix", "fresh", "search", "node", "state", "sort"}},
		{Pattern: "GET /v1/nodes", Name: "list_nodes", Role: viewer, Query: []string{"cursor", "limit"}, Serve: h.serveNodeList},
		{Pattern: "POST /v1/nodes/{node}/drain", Name: "drain", Role: admin, Serve: h.serveDrain},
		{Pattern: "POST /v1/nodes/{node}/remove", Name: "remove_node", Role: admin, Body: gateway.JSONBody, Serve: h.serveRemoveNode},
		{Pattern: "POST /v1/nodes/{node}/accept-loss", Name: "accept_loss", Role: admin, Body: gateway.JSONBody, Serve: h.serveAcceptLoss},
		{Pattern: "GET /v1/positions", Name: "get_positions", Role: viewer, Serve: h.servePositions},
		{Pattern: "GET /v1/fleet", Name: "get_fleet", Role: viewer, Query: []string{"local"}, Serve: h.serveFleet},

		{Pattern: "GET /healthz", Name: "get_health", Role: viewer, Public: true, Serve: h.serveHealth},
		{Pattern: "GET /readyz", Name: "get_readiness", Public: true, Serve: h.serveReadiness},
	}
}
