package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestTenantsAreFoundByAnyPartOfTheirName(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	_, err := f.admin.CreateTenant(t.Context(), "WorkBench", adminapi.CreateRequest{})
	require.NoError(t, err)
	b := openBrowser(t, f.consoleURL+"#tenants")
	b.signIn(f.Info.AdminToken)
	b.waitForText("#tenant-list", "shop")
	b.requireElementCount("#tenant-list tbody tr", 2)
	b.saveScreenshots("tenants")
	b.waitForText("#tenant-list tbody tr", "WorkBench")
	b.runActions(chromedp.Focus(chromedp.CSS("#list-sort")), chromedp.KeyEvent("Largest"))
	b.waitForText("#tenant-list tbody tr", "shop")
	b.runActions(chromedp.Focus(chromedp.CSS("#list-state")), chromedp.KeyEvent("Forks"))
	b.waitForText("#tenant-list", "No live tenant matches")
	b.runActions(chromedp.KeyEvent(kb.Home))
	b.waitForText("#tenant-list", "shop")
	b.typeText("#list-search", "none")
	b.waitForText("#tenant-list", "No live tenant matches")
	b.typeText("#list-search", "kb")
	b.waitForText("#tenant-list", "WorkBench")
	b.requireElementCount("#tenant-list tbody tr", 1)
	b.typeText("#list-node", "node-9")
	b.waitForText("#tenant-list [role=alert]", "not registered")
	b.typeText("#search", "BENCH")
	b.waitForText("#matches [role=option]", "WorkBench")
}
