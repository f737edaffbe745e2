package console_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

// openLatestPoint opens the page of shop, with the preview of expected, its latest state. The tab
// reports that it is hidden, so the page refreshes only after an action.
func (f *fixture) openLatestPoint(expected exportedState) *browser {
	b := openBrowser(f.t, f.consoleURL+"#tenant=shop")
	b.evaluateScript(`Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	b.signIn(f.Info.AdminToken)
	b.typeText("#point", fmt.Sprint("txid ", expected.Txid))
	b.waitForText(".preview", expected.Checksum.String())
	return b
}

func TestActionsOfAnOutdatedPageDoNotReachTheNewTenant(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"#download", "#verify", "#restore"} {
		t.Run(action[1:], func(t *testing.T) {
			f := startFixture(t)
			b := f.openLatestPoint(f.exportTenant("shop"))
			b.waitForText("#generations", "Created")
			deleted, err := f.admin.DeleteTenant(t.Context(), "shop")
			require.NoError(t, err)
			created, err := f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
			require.NoError(t, err)
			expected := f.executeSQL("CREATE TABLE first(value)")

			b.clickElement(action)
			b.waitForText("#outcome [role=alert]", "another tenant")
			b.waitForText("#replaced", deleted.ID.String())
			b.requireElementCount(".actions button, #verify", 0)
			require.Equal(t, expected, f.exportTenant("shop"))
			for _, call := range []string{"GET download", "GET point", "GET generations", "POST verify"} {
				method, resource, _ := strings.Cut(call, " ")
				path := fmt.Sprintf("/v1/tenants/shop/%s?expected_id=%s", resource, deleted.ID)
				_, err = client.Call[any](t.Context(), f.admin, method, path, nil)
				require.Equal(t, failure.Conflict, failure.CodeOf(err), call)
			}

			b.clickElement("#open-successor")
			b.waitForText("main code", created.ID.String())
		})
	}
}

func TestDeletedTenantStaysReachableAfterAForkTakesItsName(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	archive, err := f.admin.CreateTenant(t.Context(), "archive", adminapi.CreateRequest{})
	require.NoError(t, err)
	_, err = f.admin.ExecuteSQL(t.Context(), "archive", "CREATE TABLE invoices(total)")
	require.NoError(t, err)
	expected := f.exportTenant("archive")
	_, err = f.admin.DeleteTenant(t.Context(), "archive")
	require.NoError(t, err)

	b := f.openLatestPoint(f.exportTenant("shop"))
	b.clickElement("#fork")
	b.typeText("#answer", "archive"+kb.Enter)
	b.waitForText("dialog", "A deleted tenant has this name")
	b.typeText("#answer", "archive"+kb.Enter)
	b.waitForText("#outcome", "Fork created")

	b.typeText("#search", "archive")
	b.waitForText("#match-1", "name reused")
	b.runActions(chromedp.KeyEvent(kb.ArrowDown + kb.ArrowDown + kb.Enter))
	b.waitForText("main", archive.ID.String())
	b.waitForText("#generations", "Created")
	b.typeText("#point", fmt.Sprint("txid ", expected.Txid))
	b.waitForText(".preview", expected.Checksum.String())
	b.requireElementCount("#fork:enabled, #restore:enabled, #verify:enabled", 0)
	b.clickElement("#show-changes")
	b.waitForText("#diff", "CREATE TABLE invoices")
	require.Equal(t, "false", b.evaluateScript(`document.getElementById("revert").checkVisibility()`))
	b.requireElementCount("#show-tables, #show-query", 0)
	b.clickElement("#download")
	fileName := fmt.Sprintf("id-%s-%d.db", archive.ID, expected.Txid)
	b.waitForText("#outcome", fileName)
	downloaded, err := os.ReadFile(b.waitForDownload(fileName))
	require.NoError(t, err)
	require.Equal(t, expected.content, downloaded)
}
