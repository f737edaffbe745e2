package console_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestMarkIsCreatedSelectedAndDeleted(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expected := f.writeSegment(2)
	f.writeSegment(3)
	b := f.openLatestPoint(expected)
	b.clickElement("#mark")
	b.runActions(chromedp.Focus(chromedp.CSS("#mark-lifetime")), chromedp.KeyEvent(kb.ArrowDown))
	b.typeText("#answer", "before-migration"+kb.Enter)
	b.waitForText("#outcome", "Mark created")
	b.waitForText("#marks", "before-migration")
	require.NotContains(t, b.readText("#marks"), "Never")
	b.requireElementCount(".timeline .named-point:not([hidden])", 1)
	b.saveWidths("marks")

	b.typeText("#point", "now")
	b.waitForText(".preview dd", fmt.Sprint(expected.Txid+3))
	b.clickElement("#mark")
	b.typeText("#answer", "before-migration"+kb.Enter)
	b.waitForText("#outcome", "Marking failed")
	b.clickElement(".select-mark")
	b.waitForText(".preview", expected.Checksum.String())
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "3 later commits")
	require.Equal(t, expected.content, f.exportTenant("shop").content)

	b.clickElement(".delete-mark")
	b.typeText("#answer", "before-migration"+kb.Enter)
	b.waitForText("#marks", "No marks")
	b.typeText("#point", "mark before-migration")
	b.waitForText(".preview", "No such mark")
}

func TestSelectedTenantsAreMarkedRestoredAndUndone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	names := []string{"eu-1", "eu-2", "eu-3", "eu-4", "eu-5", "us-1"}
	createTenant := func(name string) {
		_, err := f.admin.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
		require.NoError(t, err)
		_, err = f.admin.ExecuteSQL(t.Context(), name, "CREATE TABLE events(value)")
		require.NoError(t, err)
	}
	countEvents := func() (counts string) {
		for _, name := range names {
			counts += f.queryValue(name, "SELECT count(*) FROM events")
		}
		return counts
	}
	for _, name := range names {
		createTenant(name)
	}
	b := f.openPage("#tenants")
	b.typeText("#list-search", "eu-")
	b.waitUntil(`document.querySelectorAll("#tenant-list:not([aria-busy]) tbody tr").length === 5`)
	b.clickElement("#tenant-list thead input")
	b.waitForText("#selection", "5 selected")
	b.clickElement("#bulk-mark")
	b.typeText("#answer", "release-7"+kb.Enter)
	b.waitForText("#outcome", "Marked 5 of 5 tenants")

	for _, name := range names {
		for range 2 {
			f.queryValue(name, "INSERT INTO events VALUES (1) RETURNING value")
		}
	}
	b.typeText("#list-search", "us-")
	b.clickElement(`[aria-label="Select us-1"]`)
	b.clickElement("#bulk-restore")
	b.typeText("#bulk-point", "mark release-7")
	b.waitForText("#plan", "discards 10 later commits in 5 live databases")
	b.waitForText("#plan", "1 tenant will be skipped")
	b.waitForText("#plan tbody tr", "us-1")
	b.saveWidths("bulk-restore")
	require.Equal(t, "222222", countEvents())

	_, err := f.admin.DeleteTenant(t.Context(), "eu-5")
	require.NoError(t, err)
	createTenant("eu-5")
	f.queryValue("eu-5", "INSERT INTO events VALUES (1) RETURNING value")
	b.confirmPlan("Restore 5 tenants", "restore")
	b.waitForText("#outcome", "Restored 4 of 5 tenants")
	b.waitForText("#outcome dd", "another tenant")
	require.Equal(t, "000012", countEvents())
	b.saveWidths("bulk-receipt")

	b.clickElement("#bulk-restore")
	b.typeText("#bulk-point", "mark release-7")
	b.waitForText("#plan", "already restored")
	b.requireElementCount("#answer:enabled", 0)
	b.runActions(chromedp.Reload())
	b.clickElement("#bulk-undo")
	b.confirmPlan("Undo for 4 tenants", "undo")
	b.waitForText("#outcome", "Undid the restore of 4 of 4")
	require.Equal(t, "222212", countEvents())
	b.clickElement("#bulk-undo")
	b.waitForText("#plan", "6 tenants will be skipped")
}

func TestMarkBeyondRetentionIsQueriedAndRestored(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, devcluster.Options{Settings: map[string]string{"retention": "5s"}})
	expected := f.writeSegment(2)
	_, err := client.Call[adminapi.Mark](t.Context(), f.admin, http.MethodPost, "/v1/tenants/shop/marks", parameters{"name": "kept"})
	require.NoError(t, err)
	f.writeSegment(3)
	_, err = f.admin.SnapshotTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, err := f.admin.GetStatus(t.Context(), "shop")
		return err == nil && status.Restorable[0].FromTxid > expected.Txid
	}, waitTimeout, 100*time.Millisecond)

	b := f.openPage("#tenant=shop")
	b.typeText("#point", "txid 1")
	b.waitForText(".preview", "older than the retained history")
	b.clickElement(".select-mark")
	b.waitForText(".preview", expected.Checksum.String())
	b.clickElement("#show-tables")
	b.clickElement(".browse")
	b.waitForText("#query-result", "2 rows")
	b.confirmRestore("#restore")
	b.waitForText("#outcome", "Restored in place")
	require.Equal(t, expected.content, f.exportTenant("shop").content)
}
