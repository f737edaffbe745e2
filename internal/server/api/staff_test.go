package api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

// listAuditEvents returns "ACTION OUTCOME STATEMENTS" for each record of holder.
func listAuditEvents(t *testing.T, node *apitest.Node, holder string) (events []string) {
	page, err := node.Admin.ReadAuditLog(t.Context(), adminapi.AuditQuery{Holder: holder}, "", 1000)
	require.NoError(t, err)
	for _, record := range page.Records {
		var details struct{ Statements []string }
		if record.Details != nil {
			require.NoError(t, json.Unmarshal(record.Details, &details))
		}
		events = append(events, strings.TrimSpace(record.Action+" "+record.Outcome+" "+strings.Join(details.Statements, " | ")))
	}
	return events
}

func startShop(t *testing.T, overrides ...string) (entry *apitest.Node) {
	t.Parallel()
	cluster := apitest.StartCluster(t, 2, overrides...)
	cluster.Nodes[1].CreateTenant("shop")
	require.NoError(t, apitest.GetError(cluster.Nodes[0].Admin.ExecuteSQL(t.Context(), "shop", "CREATE TABLE users (id, email)")))
	return cluster.Nodes[0]
}

func TestStaffSQLIsAuditedOnEveryTransportWithoutItsData(t *testing.T) {
	entry := startShop(t)
	token := entry.CreateStaffToken("ada", adminapi.RoleAdmin).Token
	_, reply := entry.SendRequest(token, "POST /db/shop/v3/pipeline", `{"requests":[
		{"type":"store_sql","sql_id":1,"sql":"SELECT 1"},{"type":"close_sql","sql_id":1},
		{"type":"store_sql","sql_id":1,"sql":"DELETE FROM users WHERE id = 7"},
		{"type":"execute","stmt":{"sql":"INSERT INTO users VALUES (?, 'secret')","args":[{"type":"text","value":"secret"}]}},
		{"type":"batch","batch":{"steps":[{"stmt":{"sql_id":1}},{"stmt":{"sql_id":1}}]}},
		{"type":"sequence","sql":"SELECT 2; SELECT 3"}]}`)
	var opened struct{ Baton string }
	require.NoError(t, json.Unmarshal([]byte(reply), &opened))
	entry.SendRequest(token, "POST /db/shop/v3/cursor", `{"baton":"`+opened.Baton+`","batch":{"steps":[{"stmt":{"sql_id":1}}]}}`)
	socket := entry.DialSocket(t, "shop")
	require.Empty(t, socket.SendHello(token)+socket.SendRequest(`"type":"open_stream","stream_id":1`)+
		socket.SendRequest(`"type":"store_sql","sql_id":5,"sql":"DROP TABLE users"`)+socket.SendRequest(`"type":"execute","stream_id":1,"stmt":{"sql_id":5}`))
	assert.Equal(t, []string{
		"sql started INSERT INTO users VALUES (?, ?) | DELETE FROM users WHERE id = 7 | SELECT 2; SELECT 3",
		"sql started DELETE FROM users WHERE id = 7", "sql started DROP TABLE users",
	}, listAuditEvents(t, entry, "ada"))
	_, whole := entry.SendRequest(apitest.AdminToken, "GET /v1/audit", "")
	assert.NotContains(t, whole, "secret")
	assert.NotContains(t, whole, token)
	assert.NotContains(t, whole, "CREATE TABLE")
}

func TestSQLOfTheAdminTokenIsAuditedOnRequest(t *testing.T) {
	assert.Equal(t, []string{"sql started CREATE TABLE users (id, email)"}, listAuditEvents(t, startShop(t, "audit_admin_token_sql=true"), "admin"))
}

func TestPaddingDoesNotHideAStatementFromTheAudit(t *testing.T) {
	entry := startShop(t)
	staff := entry.NewClient(entry.CreateStaffToken("ada", adminapi.RoleAdmin).Token)
	_, err := staff.ExecuteSQL(t.Context(), "shop", "/*"+strings.Repeat(" ", 1<<20)+"*/ INSERT INTO users VALUES (1, '"+strings.Repeat("a", 1<<20)+"')")
	require.NoError(t, err)
	_, err = staff.ExecuteSQL(t.Context(), "shop", `DELETE FROM users AS "`+strings.Repeat("a", 200<<10)+`"`)
	require.ErrorContains(t, err, "is audited")
	_, reply := entry.SendRequest(apitest.AdminToken, "POST /db/shop/v2/pipeline", strings.Replace(apitest.SelectPipeline, "1", "count(*) + 40 FROM users", 1))
	assert.Contains(t, reply, `"41"`)
	assert.Equal(t, []string{"sql started INSERT INTO users VALUES (1, ?)"}, listAuditEvents(t, entry, "ada"))
}

func TestSupportOnlyReadsWithSQLAndAViewerHasNone(t *testing.T) {
	entry := startShop(t)
	support, viewer := entry.CreateStaffToken("sam", adminapi.RoleSupport).Token, entry.CreateStaffToken("vic", adminapi.RoleViewer).Token
	require.NoError(t, apitest.GetError(entry.NewClient(support).ExecuteSQL(t.Context(), "shop", "SELECT * FROM users")))
	require.Error(t, apitest.GetError(entry.NewClient(support).ExecuteSQL(t.Context(), "shop", "DROP TABLE users")))
	require.NoError(t, apitest.GetError(entry.Admin.ExecuteSQL(t.Context(), "shop", "SELECT * FROM users")))
	assert.NotEmpty(t, entry.DialSocket(t, "shop").SendHello(viewer))
	response, _ := entry.SendRequest(viewer, "POST /db/shop@1/v2/pipeline", apitest.SelectPipeline)
	assert.Equal(t, http.StatusForbidden, response.StatusCode)
	response, _ = entry.SendRequest(viewer, "GET /v1/operations/"+entry.StartRestore(support, "shop"), "")
	assert.Equal(t, http.StatusNotFound, response.StatusCode)
	assert.Equal(t, []string{"sql forbidden", "past_sql forbidden"}, listAuditEvents(t, entry, "vic"))
}

func TestTokenObtainedThroughAStaffTokenIsAuditedAndEndsWithIt(t *testing.T) {
	entry, ctx := startShop(t), t.Context()
	staff, colleague := entry.CreateStaffToken("ada", adminapi.RoleAdmin), entry.CreateStaffToken("bob", adminapi.RoleAdmin)
	owner, err := entry.NewClient(staff.Token).CreateToken(ctx, "shop", adminapi.TokenRequest{Access: adminapi.AccessOwner})
	require.NoError(t, err)
	assert.Equal(t, &staff.ExpiresAt, owner.ExpiresAt)
	tenants := map[string]string{staff.Token: "shop", owner.Token: "shop"}
	sockets := map[string]apitest.Socket{}
	for token, tenant := range tenants {
		require.NoError(t, apitest.GetError(entry.NewClient(token).ExecuteSQL(ctx, tenant, "SELECT 42")))
		sockets[token] = entry.DialSocket(t, tenant)
		require.Empty(t, sockets[token].SendHello(token)+sockets[token].SendRequest(`"type":"open_stream","stream_id":1`))
	}
	assert.Equal(t, len(tenants), strings.Count(fmt.Sprint(listAuditEvents(t, entry, "ada")), "SELECT 42"))

	require.NoError(t, apitest.GetError(entry.NewClient(colleague.Token).RevokeStaffTokens(ctx, adminapi.StaffRevokeRequest{Name: "ada"})))
	for token, tenant := range tenants {
		for _, node := range entry.Cluster.Nodes {
			response, _ := node.SendRequest(token, "POST /db/"+tenant+"/v2/pipeline", apitest.SelectPipeline)
			assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
		}
		assert.NotEmpty(t, sockets[token].SendRequest(`"type":"execute","stream_id":1,"stmt":{"sql":"SELECT 1"}`))
	}
	list, err := entry.NewClient(colleague.Token).ListStaffTokens(ctx)
	require.NoError(t, err)
	colleague.Token = ""
	assert.Equal(t, adminapi.List[adminapi.StaffToken]{colleague}, list.Tokens)
}

func TestStaffAndAgentTokensAreRevokedApart(t *testing.T) {
	entry, ctx := startShop(t), t.Context()
	staff := entry.CreateStaffToken("ada", adminapi.RoleViewer)
	apitest.RequireCode(t, failure.InvalidRequest, apitest.GetError(entry.Admin.RevokeAgentTokens(ctx, adminapi.RevokeRequest{Token: staff.Token})))
	apitest.RequireCode(t, failure.NotFound, apitest.GetError(entry.Admin.RevokeStaffTokens(ctx, adminapi.StaffRevokeRequest{Name: "Ada"})))
	require.NoError(t, apitest.GetError(entry.Admin.RevokeAgentTokens(ctx, adminapi.RevokeRequest{All: true})))
	caller, err := entry.NewClient(staff.Token).GetCaller(ctx)
	require.NoError(t, err)
	assert.Equal(t, adminapi.Caller{Name: "ada", Role: adminapi.RoleViewer, ExpiresAt: &staff.ExpiresAt}, caller)
	agents, err := entry.Admin.ListAgentTokens(ctx)
	require.NoError(t, err)
	assert.Empty(t, agents.Tokens)
}

func TestInvalidStaffRequestsNameTheirCause(t *testing.T) {
	entry := startShop(t)
	for request, expected := range map[string]string{
		`POST /v1/staff-tokens {"name":"ada","role":"root"}`:                               "role is",
		`POST /v1/staff-tokens {"name":"admin","role":"viewer"}`:                           "name is",
		`POST /v1/staff-tokens {"name":"token:A","role":"viewer"}`:                         "name is",
		`POST /v1/staff-tokens {"name":"ada ","role":"viewer"}`:                            "name is",
		`POST /v1/staff-tokens {"name":"Zoë O'Neil","role":"viewer","expires_in":"9000h"}`: "366 days",
		`POST /v1/staff-tokens/revoke {"name":"ada","all":true}`:                           "exactly one",
		`GET /v1/audit?from_time=yesterday `:                                               "from_time is",
		`GET /v1/audit?from_time=2026-01-02T00:00:00Z&to_time=2026-01-01T00:00:00Z `:       "at most to_time",
		`GET /v1/audit?cursor=7 `:                                                          "cursor is",
	} {
		parts := strings.SplitN(request, " ", 3)
		response, reply := entry.SendRequest(apitest.AdminToken, parts[0]+" "+parts[1], parts[2])
		assert.Equal(t, http.StatusBadRequest, response.StatusCode, request)
		assert.Contains(t, reply, expected)
	}
}
