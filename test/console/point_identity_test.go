package console_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

func TestLinkToTheSourceOfAForkFollowsItsID(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	fork, err := f.admin.ForkTenant(t.Context(), "shop", "copy", chain.Point{})
	require.NoError(t, err)
	b := openBrowser(t, f.consoleURL+"#tenant=copy")
	b.signIn(f.Info.AdminToken)
	openSource := func() {
		b.evaluateScript(`location.hash = "tenant=copy"`)
		b.waitForText("#generations", "Forked from shop")
		b.clickElement("#generations a")
		b.waitForText("main code", fork.ForkedFrom.TenantID.String())
	}
	openSource()
	b.requireElementCount("#restore", 1)

	_, err = f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	openSource()
	b.waitForText("main", "Opened by its ID")
}

func TestDisplayedCommitTimeSelectsItsCommit(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expected := f.executeSQL("CREATE TABLE typed(value)")
	f.executeSQL("INSERT INTO typed VALUES (1)")
	b := f.openLatestPoint(expected)
	preview, err := chromedp.Run(b.ctx, chromedp.Text(".preview"))
	require.NoError(t, err)
	displayed := regexp.MustCompile(`\d{4}-\d\d-\d\d [\d:.]+ \S+`).FindString(preview)

	b.typeText("#point", displayed)
	b.waitForText(".preview", fmt.Sprint("Last commit at or before ", displayed))
	b.waitForText(".preview", expected.Checksum.String())
}
