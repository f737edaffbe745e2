package api_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

// routesByRole has, for each role, the routes that it is the first to reach. A new route needs an entry.
var routesByRole = map[adminapi.Role][]string{
	adminapi.RoleViewer: {
		"get_status", "resolve_point", "list_commits", "list_generations", "list_forks", "list_marks", "list_tenants", "list_nodes",
		"get_positions", "get_fleet", "get_operation", "get_caller", "read_audit_log",
		"list_usage", "get_usage", "list_verifications", "list_tenant_verifications",
	},
	adminapi.RoleSupport: {
		"pipeline_v2", "pipeline_v3", "cursor_v3", "pipeline_protobuf", "cursor_protobuf",
		"export", "download", "read_diff", "sync", "verify", "fork", "restore", "reset", "revert", "restore_table", "create_mark",
	},
	adminapi.RoleAdmin: {
		"create", "update_settings", "delete", "purge", "delete_mark", "snapshot", "compact", "move", "cutover", "create_token", "revoke_tokens",
		"drain", "remove_node", "accept_loss", "list_agent_tokens", "revoke_agent_tokens", "list_staff_tokens", "revoke_staff_tokens", "pprof",
	},
	adminapi.RoleRoot: {
		"create_staff_token", "create_agent_token",
		"register_source", "read_page_hashes", "stage_pages", "commit_transactions", "report_cutover", "send_heartbeat",
	},
}

func TestEachRoleReachesExactlyItsRoutes(t *testing.T) {
	t.Parallel()
	roles := []adminapi.Role{adminapi.RoleViewer, adminapi.RoleSupport, adminapi.RoleAdmin, adminapi.RoleRoot}
	cluster := apitest.StartCluster(t, 2)
	entry := cluster.Nodes[0]
	cluster.Nodes[1].CreateTenant("shop")
	routes := listProtectedEndpoints(entry.Handler)
	profiler := &routes[len(routes)-1]
	profiler.Name, profiler.Role = "pprof", adminapi.RoleAdmin
	declared := map[adminapi.Role][]string{}
	for _, route := range routes {
		require.Contains(t, routesByRole[route.Role], route.Name, "the route states the role %q, and routesByRole must too", route.Role)
		declared[route.Role] = append(declared[route.Role], route.Name)
	}
	var expected []string
	for _, role := range roles {
		assert.ElementsMatch(t, routesByRole[role], declared[role])
		expected = slices.Concat(expected, routesByRole[role])
		token := apitest.AdminToken
		if role != adminapi.RoleRoot {
			token = entry.CreateStaffToken("ada", role).Token
		}
		var permitted []string
		for _, route := range routes {
			target, body := apitest.BuildSampleRequest(route, "shop", "unknown")
			if route.Name == "revoke_staff_tokens" || route.Name == "revoke_agent_tokens" {
				body = "{}" // The sample would end the token of this test.
			}
			response, reply := entry.SendRequest(token, target, body)
			require.NotEqual(t, http.StatusUnauthorized, response.StatusCode, "%s: %s", target, reply)
			if response.StatusCode != http.StatusForbidden {
				permitted = append(permitted, route.Name)
			}
		}
		assert.ElementsMatch(t, expected, permitted, role)
	}
}
