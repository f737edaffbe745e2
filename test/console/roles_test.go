package console_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

// openAsStaff signs in as ada, and previews the latest point of shop, which has a mark.
func (f *fixture) openAsStaff(role adminapi.Role) *browser {
	point := f.executeSQL("INSERT INTO orders VALUES (1, 'private')")
	_, err := client.Call[any](f.t.Context(), f.admin, http.MethodPost, "/v1/tenants/shop/marks", map[string]string{"name": "release"})
	require.NoError(f.t, err)
	token, err := f.admin.CreateStaffToken(f.t.Context(), adminapi.StaffTokenRequest{Name: "ada", Role: role})
	require.NoError(f.t, err)
	b := openBrowser(f.t, f.consoleURL+"#tenant=shop")
	b.signIn(token.Token)
	b.waitForText("#caller", "ada")
	b.waitForText("#caller", string(role))
	b.typeText("#point", fmt.Sprint("txid ", point.Txid))
	b.waitForText(".preview", point.Checksum.String())
	b.waitForText("#marks", "release")
	b.saveScreenshots("role-" + string(role))
	return b
}

func (b *browser) requireOffered(expected ...string) {
	b.t.Helper()
	offered := []string{}
	for _, selector := range []string{"#fork", "#download", "#mark", "#restore", "#verify", "#show-changes", "#show-query", ".delete-mark"} {
		if b.evaluateScript("document.querySelector(%q).checkVisibility()", selector) == "true" {
			offered = append(offered, selector)
		}
	}
	require.ElementsMatch(b.t, expected, offered)
}

// requireStatus sends a request that the page does not offer.
func (b *browser) requireStatus(expected int, method, path string) {
	b.t.Helper()
	b.evaluateScript(`void (window.probeStatus = 0, fetch("api/" + %q, {method: %q}).then((response) => window.probeStatus = response.status))`, path, method)
	b.waitUntil("window.probeStatus > 0")
	require.Equal(b.t, fmt.Sprint(expected), b.evaluateScript("window.probeStatus"), path)
}

func (f *fixture) readRecordsOfAda() string {
	page, err := f.admin.ReadAuditLog(f.t.Context(), adminapi.AuditQuery{Holder: "ada", Tenant: "shop"}, "", 100)
	require.NoError(f.t, err)
	text := ""
	for _, record := range page.Records {
		text += fmt.Sprintln(record.Action, record.Outcome, string(record.Details))
	}
	return text
}

func TestViewerSeesNoRowsAndIsOfferedNoAction(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openAsStaff(adminapi.RoleViewer)
	b.requireOffered()
	b.clickElement("button[data-txid]")
	require.NotContains(t, b.readText("main"), "private")
	require.Empty(t, f.readRecordsOfAda())
	b.requireStatus(http.StatusForbidden, "GET", "v1/tenants/shop/diff?txid=2")
	b.requireStatus(http.StatusForbidden, "GET", "v1/tenants/shop/download")
	b.requireStatus(http.StatusForbidden, "POST", "query/shop/2")
	b.requireStatus(http.StatusForbidden, "POST", "v1/tenants/shop/restore")
	require.Contains(t, f.readRecordsOfAda(), "restore forbidden")
	b.clickElement(`nav a[href="#tenants"]`)
	b.waitForText("#tenant-list", "shop")
	require.Equal(t, "false", b.evaluateScript(`[...document.querySelectorAll("#selection, #tenant-list input")].some((e) => e.checkVisibility())`))
}

func TestSupportQueriesAndForksUnderItsNameButDeletesNoMark(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openAsStaff(adminapi.RoleSupport)
	b.requireOffered("#fork", "#download", "#mark", "#restore", "#verify", "#show-changes", "#show-query")
	b.clickElement("#show-query")
	b.runQuery("SELECT id + 41 FROM orders WHERE payload = 'private'")
	b.waitForText("#query-result", "42")
	b.clickElement("#fork")
	b.typeText("#answer", "copy"+kb.Enter)
	b.waitForText("#outcome", "Checksum")
	b.requireStatus(http.StatusForbidden, "DELETE", "v1/tenants/shop/marks/release")
	require.Regexp(t, `(?s)past_sql started .*SELECT id \+ 41 FROM orders WHERE payload = \?.*fork ok`, f.readRecordsOfAda())
}

func TestAdminDeletesAMarkAndIsSignedOutByARevocation(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openAsStaff(adminapi.RoleAdmin)
	b.requireOffered("#fork", "#download", "#mark", "#restore", "#verify", "#show-changes", "#show-query", ".delete-mark")
	b.clickElement(".delete-mark")
	b.typeText("#answer", "release"+kb.Enter)
	b.waitForText("#marks", "No marks")
	require.Contains(t, f.readRecordsOfAda(), "delete_mark ok")
	_, err := f.admin.RevokeStaffTokens(t.Context(), adminapi.StaffRevokeRequest{Name: "ada"})
	require.NoError(t, err)
	b.waitForText("h1", "Sign in")
	b.signIn(f.Info.AdminToken)
	b.waitForText("#caller", "Admin token")
}
