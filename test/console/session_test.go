package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// staffAPI accepts each token "NAME-NUMBER" as that of NAME, except that ada-1 is revoked once 16 restores have started.
type staffAPI struct {
	tenants      adminapi.TenantList
	restoreCount atomic.Int32
}

func (a *staffAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	token := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
	name, _, _ := strings.Cut(token, "-")
	var body any = adminapi.Operation{ID: "1", State: adminapi.OperationRunning}
	switch path := request.URL.Path; {
	case token == "ada-1" && a.restoreCount.Load() >= 16:
		body = failure.Errorf(failure.Unauthorized, "the token is revoked")
	case path == "/v1/caller":
		body = adminapi.Caller{Name: name, Role: adminapi.RoleSupport}
	case path == "/v1/tenants":
		body = a.tenants
	case strings.HasSuffix(path, "/restore"):
		a.restoreCount.Add(1)
	}
	newStubResponse(body).ServeHTTP(writer, request)
}

// signInElsewhereScript replaces the cookie, as a sign-in in another tab does.
const signInElsewhereScript = `fetch("api/session", {method: "POST", body: JSON.stringify({token: %q})})`

func TestBulkRestoreStopsWithItsSessionAndOnlyItsUserGetsTheReceipt(t *testing.T) {
	t.Parallel()
	api := new(staffAPI)
	for index := range 20 {
		api.tenants.Tenants = append(api.tenants.Tenants, adminapi.TenantEntry{
			Name: fmt.Sprint("shop-", index), ID: chain.TenantID{byte(index + 1)}, TenantMeasures: new(adminapi.TenantMeasures),
		})
	}
	b := openStubConsole(t, api, "#tenants")
	b.evaluateScript(signInElsewhereScript, "ada-1")
	b.waitForText("#caller", "ada")
	b.clickElement("#tenant-list thead input")
	b.clickElement("#bulk-restore")
	b.typeText("#bulk-point", "mark release")
	b.confirmPlan("Restore 20 tenants", "restore")
	b.waitForText(".login", "The session has ended")
	b.evaluateScript(`void (window.firstField = document.getElementById("token"))`)
	b.typeText("#token", "ada-2")
	b.waitUntil(`dispatchEvent(new Event("beforeunload", {cancelable: true}))`) // The run has ended.
	require.Equal(t, "ada-2", b.evaluateScript("firstField.isConnected && firstField.value"))
	b.runActions(chromedp.KeyEvent(kb.Enter))
	b.waitForText("#outcome", "Restored 0 of 20 tenants, and possibly 16 more")
	require.Equal(t, 4, strings.Count(b.readText("#outcome"), "It was not started"))
	b.waitForText("#selection", "20 selected")

	// The request of a page that still shows ada does not run as bob. A hidden tab does not check its session.
	b.evaluateScript(`Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	b.clickElement("#bulk-mark")
	b.evaluateScript(signInElsewhereScript, "bob-1")
	require.Equal(t, "unauthorized", b.evaluateScript(
		`import("./js/api.js").then(({callApi}) => callApi("v1/tenants/shop-0/restore", {method: "POST"})).catch((error) => error.code)`))
	b.waitForText("#caller", "bob")
	b.waitForText("#selection", "0 selected")
	b.requireElementCount("#outcome *, dialog", 0)
	require.EqualValues(t, 16, api.restoreCount.Load())
}
