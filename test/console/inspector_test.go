package console_test

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

func (b *browser) runQuery(sql string) {
	b.t.Helper()
	b.typeText("#sql", sql)
	b.clickElement("#run-query")
}

func TestQueryOfAPointIsReadOnlyAndAudited(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createCustomers()
	point := f.exportTenant("shop")
	expected := f.executeSQL("DELETE FROM customers WHERE id > 1")
	b := f.openLatestPoint(point)
	require.NotContains(t, f.readAuditLog(), "past_sql")
	b.clickElement("#show-tables")
	b.clickElement(".browse")
	b.waitForText("#query-result", fmt.Sprint("180 rows at transaction ", point.Txid))
	require.Regexp(t, fmt.Sprintf(`"action":"past_sql".*"tenant":"shop".*"point":"txid %d"`, point.Txid), f.readAuditLog())
	b.saveWidths("query")
	b.clickElement("#next-commit")
	b.waitForText("#query-result", fmt.Sprint("1 row at transaction ", expected.Txid))

	for _, example := range [][2]string{
		{"WITH RECURSIVE endless(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless) SELECT n FROM endless", "The first 200 rows"},
		{"DELETE FROM orders", "read-only"}, {"SELECT * FROM absent", "No such table: absent"}, {"PRAGMA table_info(orders);", "'payload'"},
		{"/* a comment */ SELECT count(*) * 1.5 FROM orders; -- another", "60.0"},
	} {
		b.runQuery(example[0])
		b.waitForText("#query-result", example[1])
	}
	require.Equal(t, expected, f.exportTenant("shop"))

	_, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	f.executeSQL("CREATE TABLE orders(id INTEGER PRIMARY KEY, payload)")
	f.writeSegment(int(expected.Txid))
	b.runQuery("SELECT * FROM orders")
	b.waitForText("#query-result", "another tenant")
}

func TestNamesAndValuesStayExactText(t *testing.T) {
	t.Parallel()
	const markup, table = `<img src="icon.svg">`, `"<img src=""icon.svg"">"`
	f := startFixture(t)
	f.executeSQL(`CREATE TABLE ` + table + `(key INTEGER PRIMARY KEY, "__proto__", "<b>")`)
	insertion := f.executeSQL(`INSERT INTO ` + table + ` VALUES (9007199254740993, '` + markup + `', 1.0), (2, x'00ff', NULL), (3, '1', 'it''s')`)
	f.executeSQL(`UPDATE ` + table + ` SET "<b>" = 1 WHERE key > 3`)
	literals := []string{"__proto__", "<b>", "9007199254740993", "'" + markup + "'", "1.0", "x'00ff'", "NULL", "'1'", "'it''s'"}

	b := f.openPage("#tenant=shop")
	b.waitForText("#commits", markup+" 3 inserted")
	b.inspectCommit(insertion.Txid + 1)
	b.waitForText("#diff del", "1.0")
	b.inspectCommit(insertion.Txid)
	for _, literal := range literals {
		b.waitForText("#diff", literal)
	}
	b.clickElement("#revert")
	b.waitForText("#conflicts", "9007199254740993")
	b.requireElementCount("main img, main b, dialog img", 0)
	b.confirmPlan("Revert 2 rows", "shop")
	b.waitForText("#outcome #conflicts", "9007199254740993")
	b.clickElement("#show-tables")
	b.clickElement(".browse")
	for _, literal := range literals {
		b.waitForText("#query-result", literal)
	}
	b.requireElementCount("main img, main b", 0)
}

func TestCommitWithoutCountsSaysSoAndPassesFilters(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openLatestPoint(f.exportTenant("shop"))
	f.writeSegment(3)
	b.clickElement("#restore")
	b.waitForText("dialog", "discards 3 later commits")
	f.executeSQL("INSERT INTO orders(payload) VALUES ('while the dialog is open')")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "4 later commits")
	b.evaluateScript(`delete document.hidden`)
	b.waitForText("#highlight-note", "have no row counts")
	b.waitForText("#commits tbody tr", "No row counts")
	b.typeText("#commit-table", "customers")
	b.waitForText("#commits", "listed too, because they may match")
	b.requireElementCount("#commits tbody tr", 1)
}

// The matches of the stub are dense and far in the past, so the search must both grow and shrink its window.
func TestNewestMatchesOfALongHistoryNeedFewRequests(t *testing.T) {
	t.Parallel()
	const lastTxid, lastMatch = 5_000_000_000, 1_234_567_890
	var requestCount atomic.Int32
	status := buildStatus(false)
	status.CommitTxid, status.BackupTxid, status.Restorable[0].ToTxid = lastTxid, lastTxid, lastTxid
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop", newStubResponse(status))
	api.Handle("/v1/tenants/shop/point", newStubResponse(adminapi.Receipt{Txid: lastTxid}))
	api.HandleFunc("/v1/tenants/shop/commits", func(writer http.ResponseWriter, request *http.Request) {
		readNumber := func(name string) chain.Txid {
			number, _ := strconv.ParseUint(request.FormValue(name), 10, 64)
			return chain.Txid(number)
		}
		var page adminapi.CommitList
		if request.FormValue("table") == "orders" {
			requestCount.Add(1)
			for txid := readNumber("from_txid"); txid <= min(lastMatch, readNumber("to_txid")) && len(page.Commits) < int(readNumber("limit")); txid++ {
				page.Commits = append(page.Commits, adminapi.Commit{Txid: txid, Timestamp: time.Now(), Counted: true, PageCount: new(uint32(1))})
			}
		}
		newStubResponse(page).ServeHTTP(writer, request)
	})
	b := openStubConsole(t, api, "#tenant=shop")
	b.waitForText("#commits", "This period has no commit")
	b.evaluateScript(`Object.assign(document.getElementById("commit-table"), {value: "orders"}).dispatchEvent(new Event("input"))`)
	b.waitForText("#commits tbody tr", fmt.Sprint(lastMatch))
	t.Log("requests:", requestCount.Load())
	require.Less(t, requestCount.Load(), int32(40))
	b.clickElement("#commits-next")
	b.waitForText("#commits tbody tr", fmt.Sprint(lastMatch-50))
}
