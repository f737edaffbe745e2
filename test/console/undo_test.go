package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

const insertCustomers = `WITH RECURSIVE numbers(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM numbers WHERE id < 180)
	INSERT INTO customers SELECT id, 'Customer ' || id, iif(id % 3, 'team', 'enterprise') FROM numbers`

// createCustomers commits a table of 180 rows, and then 40 small transactions.
func (f *fixture) createCustomers() {
	f.executeSQL("CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT, plan TEXT)")
	f.executeSQL(insertCustomers)
	f.writeSegment(40)
}

// queryValue returns the only value of the result of sql on the live tenant.
func (f *fixture) queryValue(tenant, sql string) string {
	result, err := f.admin.ExecuteSQL(f.t.Context(), tenant, sql)
	require.NoError(f.t, err)
	return fmt.Sprint(result.Rows[0][0])
}

// readAuditLog returns the log of the owner of shop.
func (f *fixture) readAuditLog() string {
	status, err := f.admin.GetStatus(f.t.Context(), "shop")
	require.NoError(f.t, err)
	content, err := os.ReadFile(filepath.Join(f.FindNode(status.Owner).DataDir, "audit.log"))
	require.NoError(f.t, err)
	return string(content)
}

// inspectCommit opens the changes of txid from the commit list.
func (b *browser) inspectCommit(txid chain.Txid) {
	b.t.Helper()
	b.clickElement(fmt.Sprintf(`#commits [data-txid="%d"]`, txid))
	b.waitForText("#diff:not([aria-busy]) h3", fmt.Sprint("transaction ", txid))
}

// confirmPlan waits for the dialog's button to have the label, and confirms the dialog.
func (b *browser) confirmPlan(label, confirmation string) {
	b.t.Helper()
	b.waitForText("dialog .primary", label)
	b.typeText("#answer", confirmation+kb.Enter)
}

// saveWidths checks and saves the page at the width of a phone too.
func (b *browser) saveWidths(name string) {
	b.t.Helper()
	b.runActions(chromedp.EmulateViewport(390, 800))
	b.saveScreenshots(name + "-narrow")
	b.requireVisibleWidth(".card, dialog")
	b.runActions(chromedp.EmulateViewport(1200, 900))
	b.saveScreenshots(name)
}

func TestUnknownMistakeIsFoundAndRevertedAndLaterWritesAreKept(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createCustomers()
	mistake := f.executeSQL("UPDATE customers SET plan = 'free'").Txid
	f.writeSegment(30)
	conflict := f.executeSQL("UPDATE customers SET plan = 'trial' WHERE id = 7").Txid
	f.executeSQL("UPDATE customers SET name = 'Renamed' WHERE id = 8")
	const selectState = `SELECT (SELECT count(*) FROM orders) || ' orders, ' || sum(plan = 'free') || ' free, ' || sum(plan = 'enterprise')
		|| ' enterprise, ' || group_concat(name || ' ' || plan, ', ') FILTER (WHERE id IN (7, 8)) FROM customers`
	wrongState := f.queryValue("shop", selectState)

	b := f.openPage("#tenant=shop")
	b.waitUntil(`document.querySelectorAll(".highlights .large-commit").length === 2`)
	b.requireElementCount(".highlights .schema-change", 2)
	require.NotContains(t, b.readText("#highlight-note"), "no row counts")
	b.typeText("#commit-rows", "100")
	b.waitUntil(`document.querySelectorAll("#commits tbody tr").length === 2`)
	b.waitForText("#commits tbody tr", "customers 180 updated")
	b.clickElement(fmt.Sprintf(`.large-commit[data-txid="%d"]`, mistake))
	b.waitForText("#diff tbody tr", "'team'")
	b.waitForText("#diff tbody tr ins", "'free'")
	require.NotContains(t, b.readText("#diff"), "Customer 1", "an unchanged column")
	b.saveWidths("find")
	b.clickElement("#diff-next")
	b.waitForText("#diff tbody tr", "51")
	require.Contains(t, f.readAuditLog(), `"action":"read_diff"`)

	b.clickElement("#revert")
	b.waitForText("dialog .primary", "Revert 178 rows and skip 2")
	b.waitForText("#conflicts", fmt.Sprintf("Written again (transaction %d)", conflict))
	b.saveWidths("revert")
	b.clickElement("#merge-columns")
	b.waitForText("dialog .primary", "Revert 179 rows and skip 1")
	require.Equal(t, wrongState, f.queryValue("shop", selectState), "after the dry runs")
	b.confirmPlan("Revert", "shop")
	b.waitForText("#outcome", "customers: 179 updated")
	b.waitForText("#outcome #conflicts", "Written again")
	require.Equal(t, "70 orders, 0 free, 60 enterprise, Customer 7 trial, Renamed team", f.queryValue("shop", selectState))
	b.saveWidths("reverted")

	f.executeSQL("INSERT INTO orders(payload) VALUES ('after the revert')")
	b.runActions(chromedp.Reload())
	b.clickElement("#undo")
	b.confirmPlan("Revert 179 rows", "shop")
	b.waitForText("#outcome", fmt.Sprint("transaction ", conflict+2))
	require.Equal(t, strings.Replace(wrongState, "70", "71", 1), f.queryValue("shop", selectState))
}

func TestRangeOfOneTableIsRevertedAndARefusalGivesItsReason(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createCustomers()
	first := f.executeSQL("DELETE FROM customers WHERE id <= 3").Txid
	f.executeSQL("INSERT INTO orders(payload) VALUES ('kept')")
	last := f.executeSQL("INSERT INTO customers VALUES (500, 'Test', 'team')").Txid
	b := f.openPage("#tenant=shop")
	b.inspectCommit(first)
	b.typeText("#range-end", fmt.Sprint(last))
	b.waitForText("#diff h3", fmt.Sprintf("5 rows changed by transactions %d to %d", first, last))
	b.typeText("#diff-table", "customers")
	b.waitForText("#diff h3", "4 rows changed")
	b.clickElement("#revert")
	b.waitForText("dialog .primary", "Revert 4 rows")

	// A conflict that the dialog has not listed is not skipped.
	f.executeSQL("INSERT INTO customers VALUES (1, 'New', 'team')")
	b.confirmPlan("Revert", "shop")
	b.waitForText("#outcome", "Revert failed")
	require.Equal(t, "179", f.queryValue("shop", "SELECT count(*) FROM customers"))
	b.clickElement("#revert")
	b.waitForText("#conflicts tbody", "id")
	b.confirmPlan("Revert 3 rows and skip 1", "shop")
	b.waitForText("#outcome", "customers: 2 inserted, 1 deleted")
	require.Equal(t, "180 180 41", f.queryValue("shop", "SELECT count(*) || ' ' || max(id) || ' ' || (SELECT count(*) FROM orders) FROM customers"))

	b.typeText("#range-end", "x")
	b.waitForText("#diff", "not the number of a transaction")
	b.inspectCommit(2)
	b.waitForText("#diff", "CREATE TABLE customers")
	b.clickElement("#revert")
	b.waitForText("#plan [role=alert]", "changed the definition of table")
	b.requireElementCount("dialog .primary:enabled, #answer:enabled", 0)
}

func TestRevertSkipsNoMoreConflictsThanItsDialogHasListed(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createCustomers()
	mistake := f.executeSQL("UPDATE customers SET plan = 'free'").Txid
	f.executeSQL("UPDATE customers SET name = 'Renamed' WHERE id = 1")
	const countWrongRows = "SELECT count(*) FROM customers WHERE plan = 'free'"
	b := f.openPage("#tenant=shop")
	b.inspectCommit(mistake)
	b.clickElement("#revert")
	b.waitForText("dialog .primary", "Revert 179 rows and skip 1")
	f.executeSQL("UPDATE customers SET name = 'Renamed' WHERE id = 2")
	b.confirmPlan("Revert", "shop")
	b.waitForText("#outcome", "only 1 may be skipped")
	require.Equal(t, "180", f.queryValue("shop", countWrongRows))

	b.clickElement("#revert")
	b.clickElement("#skip-new-conflicts")
	b.waitForText("dialog .primary", "Revert 178 rows and skip 2")
	f.executeSQL("UPDATE customers SET name = 'Renamed' WHERE id = 3")
	b.confirmPlan("Revert", "shop")
	b.waitForText("#outcome", "customers: 177 updated")
	require.Equal(t, "3", f.queryValue("shop", countWrongRows))
}

func TestDroppedTableIsFoundAndRestoredAlone(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.createCustomers()
	f.executeSQL("CREATE INDEX by_plan ON customers(plan)")
	drop := f.executeSQL("DROP TABLE customers").Txid
	f.writeSegment(60)
	b := f.openPage("#tenant=shop")
	b.waitForText("#commits", "orders 1 inserted")
	require.NotContains(t, b.readText("#commits"), "Schema change")
	b.clickElement("#commits-next")
	b.waitForText("#commits", "Schema change")
	b.clickElement("#commit-schema")
	b.waitUntil(`document.querySelectorAll("#commits tbody tr").length === 4`)
	b.inspectCommit(drop)
	b.waitForText("#diff", "Dropped")
	b.saveWidths("schema-change")
	b.clickElement(".restore-table")
	b.waitForText("#plan", "by_plan")
	b.confirmPlan("Create table", "shop")
	b.waitForText("#outcome", "Table restored")
	const countRows = "SELECT count(*) || ' ' || (SELECT count(*) FROM orders) FROM customers"
	require.Equal(t, "180 100", f.queryValue("shop", countRows))

	f.executeSQL("DELETE FROM customers WHERE id > 5")
	b.clickElement("#previous-commit")
	b.clickElement("#show-tables")
	b.waitForText("#tables tbody tr", "customers")
	b.saveWidths("tables")
	b.clickElement(".restore-table")
	b.waitForText("#plan", "replaces the live table “customers” and its 5 rows")
	b.saveWidths("restore-table")
	b.typeText("#table-name", "former customers")
	b.confirmPlan("Create table", "shop")
	b.waitForText("#outcome", "former customers")
	require.Equal(t, "180", f.queryValue("shop", `SELECT count(*) FROM "former customers"`))
	require.Equal(t, "5 100", f.queryValue("shop", countRows))

	b.clickElement(".restore-table")
	b.confirmPlan("Replace table", "shop")
	b.waitForText("#outcome", "restore this table at txid")
	require.Equal(t, "180 100", f.queryValue("shop", countRows))
	b.clickElement("#undo")
	b.confirmPlan("Replace table", "shop")
	b.waitUntil(`/Rows\s+5\s/.test(document.getElementById("outcome").innerText)`)
	require.Equal(t, "5 100", f.queryValue("shop", countRows))
}

func TestRevertCanCompareOnlyCurrentValues(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL("INSERT INTO orders VALUES (1, 'right')")
	mistake := f.executeSQL("UPDATE orders SET payload = 'wrong'").Txid
	f.executeSQL("UPDATE orders SET payload = 'other'")
	f.executeSQL("UPDATE orders SET payload = 'wrong'")
	b := f.openPage("#tenant=shop")
	b.inspectCommit(mistake)
	b.clickElement("#revert")
	b.waitForText("#plan", "No row can be reverted")
	b.clickElement("#values-only")
	b.confirmPlan("Revert 1 row", "shop")
	b.waitForText("#outcome", "orders: 1 updated")
	require.Equal(t, "right", f.queryValue("shop", "SELECT payload FROM orders"))
}

func TestTableRestoreNamesItsOrphans(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.executeSQL("CREATE TRIGGER log_deletion AFTER DELETE ON orders BEGIN INSERT INTO absent VALUES (1); END")
	point := f.executeSQL("CREATE TABLE payments(order_id REFERENCES orders)")
	f.writeSegment(2)
	f.executeSQL("INSERT INTO payments VALUES (1), (2)")
	b := f.openLatestPoint(point)
	b.clickElement("#show-tables")
	b.clickElement(`[aria-label="Restore the table orders"]`)
	b.waitForText("#plan", "leaves 2 rows whose foreign key has no parent")
	b.waitForText("#plan", "These triggers will fail writes")
	b.confirmPlan("Replace table", "shop")
	b.waitForText("#outcome", "Table restored")
	require.Equal(t, "0", f.queryValue("shop", "SELECT count(*) FROM orders"))
}
