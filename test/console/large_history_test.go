package console_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

var historyCommitCount = flag.Int("history-commits", 0, "number of commits that TestLargeHistory makes; 0 skips it")

const selectedTenantCount = 300

// runConcurrently calls run for each index below count.
func (f *fixture) runConcurrently(count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(f.t, group.Wait())
}

func logDuration(t *testing.T, label string, action func()) {
	t.Helper()
	startTime := time.Now()
	action()
	t.Logf("  %-40s %v", label, time.Since(startTime).Round(time.Millisecond))
}

// TestLargeHistory times finding and reverting a mistake in the middle of a long history, and undoing for many tenants.
func TestLargeHistory(t *testing.T) {
	if *historyCommitCount == 0 {
		t.Skip("-history-commits is not set")
	}
	f := startFixtureWith(t, devcluster.Options{StoreProfile: emulator.ProfileS3})
	execute := func(tenant, sql string) error {
		_, err := f.admin.ExecuteSQL(t.Context(), tenant, sql)
		return err
	}
	insertOrder := func(int) error { return execute("shop", "INSERT INTO orders(payload) VALUES (randomblob(100))") }
	require.NoError(t, execute("shop", "CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT, plan TEXT)"))
	f.runConcurrently(10, func(int) error {
		return execute("shop", `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100000)
			INSERT INTO customers(name, plan) SELECT hex(randomblob(50)), 'team' FROM numbers`)
	})
	f.runConcurrently(*historyCommitCount/2, insertOrder)
	require.NoError(t, execute("shop", "UPDATE customers SET plan = 'free' WHERE id <= 20000"))
	f.runConcurrently(*historyCommitCount/2, insertOrder)

	b := f.openPage("")
	logDuration(t, "tenant page with its commits", func() {
		b.evaluateScript(`location.hash = "tenant=shop"`)
		b.waitForText("#commits", "orders 1 inserted")
	})
	logDuration(t, "then its bars and highlights", func() { b.waitForText("#highlight-note", "A large commit") })
	logDuration(t, "filter by table", func() {
		b.typeText("#commit-table", "customers")
		b.waitForText("#commits tbody tr", "20,000 updated")
	})
	logDuration(t, "first page of the diff", func() {
		b.clickElement("#commits tbody button")
		b.waitForText("#diff", "'free'")
	})
	logDuration(t, "dry run of the revert", func() {
		b.clickElement("#revert")
		b.waitForText("dialog .primary", "Revert 20,000 rows")
	})
	logDuration(t, "revert", func() {
		b.confirmPlan("Revert", "shop")
		b.waitForText("#outcome", "20,000 updated")
	})
	require.Equal(t, "0", f.queryValue("shop", "SELECT count(*) FROM customers WHERE plan = 'free'"))
	logDuration(t, "tables, and rows of the largest", func() {
		b.clickElement("#show-tables")
		b.clickElement(".browse")
		b.waitForText("#query-result", "The first 200 rows")
	})

	f.runConcurrently(selectedTenantCount, func(index int) error {
		_, err := f.admin.CreateTenant(t.Context(), formatTenantName(index), adminapi.CreateRequest{})
		return err
	})
	b.evaluateScript(`location.hash = "tenants"`)
	for selectedCount := 100; selectedCount <= selectedTenantCount; selectedCount += 100 {
		b.waitUntil(`document.querySelector("#tenant-list thead input")?.checked === false`)
		b.clickElement("#tenant-list thead input")
		b.waitForText("#selection", fmt.Sprint(selectedCount, " selected"))
		b.clickElement("#list-next")
	}
	allTenants := fmt.Sprintf("%[1]d of %[1]d tenants", selectedTenantCount)
	logDuration(t, "mark the selection", func() {
		b.clickElement("#bulk-mark")
		b.typeText("#answer", "before"+kb.Enter)
		b.waitForText("#outcome", "Marked "+allTenants)
	})
	f.runConcurrently(selectedTenantCount, func(index int) error { return execute(formatTenantName(index), "CREATE TABLE migrated(value)") })
	logDuration(t, "dry run of its restore", func() {
		b.clickElement("#bulk-restore")
		b.typeText("#bulk-point", "mark before")
		b.waitForText("#plan", fmt.Sprintf("discards %d later commits", selectedTenantCount))
	})
	logDuration(t, "restore it", func() {
		b.confirmPlan("Restore", "restore")
		b.waitForText("#outcome", "Restored "+allTenants)
	})
	t.Log("characters in the tab's storage:", b.evaluateScript("JSON.stringify(Object.entries(sessionStorage)).length"))
	b.runActions(chromedp.Reload())
	logDuration(t, "undo that, with its dry run", func() {
		b.clickElement("#bulk-undo")
		b.confirmPlan("Undo for", "undo")
		b.waitForText("#outcome", "Undid the restore of "+allTenants)
	})
	f.runConcurrently(selectedTenantCount, func(index int) error { return execute(formatTenantName(index), "SELECT * FROM migrated") })
}
