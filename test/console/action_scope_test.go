package console_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestRevertAndTableRestoreStateWhatTheyChange(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL("CREATE TABLE archive(id)")
	f.executeSQL("CREATE TRIGGER copy AFTER INSERT ON orders BEGIN INSERT INTO archive VALUES (new.id); END")
	first := f.executeSQL("INSERT INTO orders VALUES (1, 'first')").Txid
	second := f.executeSQL("INSERT INTO orders VALUES (2, 'second'), (3, 'third')").Txid
	conflict := f.executeSQL("UPDATE orders SET payload = 'later' WHERE id = 3").Txid
	b := f.openPage("#tenant=shop")
	b.inspectCommit(first)
	b.typeText("#diff-table", "orders")
	b.inspectCommit(second)
	scope := fmt.Sprintf("transaction %d in the table “orders” only", second)
	b.waitForText("#diff h3", "2 rows changed by "+scope)
	b.waitForText("#revert", scope)
	b.clickElement("#revert")
	b.confirmPlan("Revert 1 row and skip 1", "shop")
	b.waitForText("#outcome", scope)
	b.clickElement("#copy")
	b.waitForText("#copy", "Copied")
	copied := b.evaluateScript("navigator.clipboard.readText()")
	require.Contains(t, copied, scope)
	require.Contains(t, copied, fmt.Sprintf("Skipped in orders: id = 3 (changed, txid %d)", conflict))
	b.waitForText("#commits tbody td", fmt.Sprint(conflict+1))

	b.clickElement("#show-tables")
	b.clickElement(`[aria-label="Restore the table archive"]`)
	b.waitForText("dialog .primary", "Replace table")
	b.typeText("#table-name", "orders")
	b.waitForText("#plan [role=alert]", "choose another new_name")
	b.requireElementCount("#answer:enabled", 0)
	b.typeText("#table-name", "former")
	b.confirmPlan("Create table", "shop")
	b.waitUntil(`/Table\s+former\s+Source table\s+archive\s+Rows\s+3\s+Replaced\s+nothing/.test(document.getElementById("outcome").innerText)`)

	_, err := f.admin.ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(second))
	require.NoError(t, err)
	b.evaluateScript(`location.hash = "tenant=copy"`)
	b.waitForText("h1", "copy")
	b.typeText("#point", fmt.Sprint("txid ", second))
	b.clickElement("#show-changes")
	b.waitForText("#diff", "only its source, shop, has the changes")
}

func TestDeletedTenantOffersOnlyWhatCanSucceed(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, devcluster.Options{Settings: map[string]string{"failover_timeout": "1h", "retention": "49h30m"}})
	b := f.openAsStaff(adminapi.RoleSupport)
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restored in place")
	deleted, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	b.waitForText("#restore-refusal", "only the role admin can undelete it")
	b.requireElementCount("#restore:enabled", 0)
	b.clickElement("#undo")
	b.waitForText("#outcome [role=alert]", "only the role admin can undelete it")
	b.clickElement("#fork")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome [role=alert]", "only the role admin can reuse")
	b.requireElementCount("dialog", 0)

	b.typeText("#zone", "UTC"+kb.Enter)
	status, err := f.admin.GetStatusIncludingDeleted(t.Context(), "shop")
	require.NoError(t, err)
	expiry := status.DeletedAt.Add(49*time.Hour+30*time.Minute).UTC().Format(time.DateTime) + " UTC, with the tenant’s backup"
	b.clickElement("#mark")
	b.waitForText("dialog", "fork it")
	b.typeText("#answer", "kept"+kb.Enter)
	b.waitForText("#outcome .receipt", expiry)
	b.waitForText("#marks", expiry)
	require.NotContains(t, b.readText("#marks"), "Never")

	_, err = f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	b.evaluateScript(`location.hash = "tenant=id:%s"`, deleted.ID)
	b.waitForText("main", "Opened by its ID")
	b.clickElement("#undo")
	b.waitForText("#outcome [role=alert]", "after the reuse of its name")
}

func TestDoubleClickStartsOneDownload(t *testing.T) {
	t.Parallel()
	var downloadCount atomic.Int32
	api := http.NewServeMux()
	api.HandleFunc("/v1/tenants/shop/download", func(writer http.ResponseWriter, _ *http.Request) {
		downloadCount.Add(1)
		writer.Header().Set("Content-Disposition", "attachment; filename=shop-7.db")
		_, _ = writer.Write([]byte("content"))
	})
	b := openStubTenant(t, api)
	b.clickElement("#download")
	b.waitForText("#outcome", "Download started")
	require.NotContains(t, b.evaluateScript(`(document.getElementById("download").dispatchEvent(new MouseEvent("click", {detail: 2})),
		document.getElementById("outcome").innerText)`), "in progress")
	require.EqualValues(t, 1, downloadCount.Load())
}
