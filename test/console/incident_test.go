package console_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestUndoDoesNotRevertALaterTenantOfTheSameName(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := openBrowser(t, f.consoleURL+"#tenant=shop")
	b.signIn(f.Info.AdminToken)
	b.typeText("#point", "now")
	b.waitForText(".preview", f.exportTenant("shop").Checksum.String())
	b.clickElement("#restore")
	b.typeText("#answer", "shop"+kb.Enter)
	b.clickElement("#undo")
	b.waitForText("dialog", "Restore shop in place?")
	b.runActions(chromedp.KeyEvent(kb.Escape))

	deleted, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	expected := f.executeSQL("CREATE TABLE first(value)")
	for action, body := range map[string]parameters{"restore": {"txid": 0}, "fork": {"name": "copy"}} {
		path := fmt.Sprintf("/v1/tenants/shop/%s?expected_id=%s", action, deleted.ID)
		_, err = client.Call[adminapi.TenantStatus](t.Context(), f.admin, http.MethodPost, path, body)
		require.Equal(t, failure.Conflict, failure.CodeOf(err), err)
	}
	require.Equal(t, expected, f.exportTenant("shop"))
	status, err := f.admin.GetStatusIncludingDeleted(t.Context(), "shop")
	require.NoError(t, err)
	// Before the page has noticed the replacement, the timeline's error may name the new id.
	for _, selector := range []string{"#replaced", "main"} {
		b.waitForText(selector, status.ID.String())
		b.requireElementCount("#undo", 0)
		b.runActions(chromedp.Reload())
	}
}

func TestFleetTotalsAreUnknownWhileANodeIsUnreachable(t *testing.T) {
	t.Parallel()
	nodes := buildLargeFleet().Nodes[:2]
	nodes[0].Error, nodes[1].Health.StoreAvailable = "connection refused", false
	b := openStubConsole(t, newStubResponse(adminapi.Fleet{Nodes: nodes}), "")
	b.waitForText(".statistics .value", "Unknown")
	b.waitForText("[role=alert]", "1 node cannot reach the object store")
	require.NotContains(t, b.evaluateScript("document.body.innerText"), "No tenants")
}

func TestVerificationNamesTheRepairAndTheLoss(t *testing.T) {
	t.Parallel()
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/verify", newStubResponse(parameters{
		"kind": "verify", "state": "succeeded", "finished_at": "2026-03-01T00:00:00Z",
		"result": adminapi.VerifyResult{
			Protected: true, Damaged: []adminapi.DamagedObject{{Message: "missing"}},
			Lost: []adminapi.Range{{FromTxid: 3, ToTxid: 5}},
		},
	}))
	b := openStubTenant(t, api)
	b.clickElement("#verify")
	b.waitForText("#outcome", "is repaired")
	b.waitForText("#outcome", "transactions 3 to 5")
}
