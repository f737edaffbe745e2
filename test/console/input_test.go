package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// pressSlash differs from KeyEvent, which would insert the character in spite of preventDefault.
func (b *browser) pressSlash() {
	b.callProtocol("Input.dispatchKeyEvent", parameters{"type": "keyDown", "key": "/", "text": "/"})
}

func TestTimelineFollowsThePresent(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := f.openPage("#tenant=shop")
	b.waitForText(".timeline", "1 commit shown")
	for _, key := range []string{kb.ArrowLeft, kb.End, strings.Repeat(kb.PageUp, 3)} {
		expected := f.executeSQL("INSERT INTO orders(payload) VALUES (random())")
		b.runActions(chromedp.Focus(chromedp.CSS(".timeline")), chromedp.KeyEvent(key))
		b.waitForText(".preview", expected.Checksum.String())
	}
	f.executeSQL("DELETE FROM orders")
	b.waitForText(".timeline", "5 commits shown")
	b.clickElement("#next-commit")
	b.waitForText(".preview dd", "5")
}

func TestSlashSearchesAndEnterOpensTheOnlyMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, name := range []string{"workbench", "shop-2"} {
		_, err := f.admin.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
		require.NoError(t, err)
	}
	b := f.openPage("#tenant=shop")
	b.waitUntil(`document.activeElement.id === "point"`)
	b.pressSlash()
	b.runActions(chromedp.KeyEvent("bench"))
	b.waitForText("#matches", "workbench")
	b.runActions(chromedp.KeyEvent(kb.Enter))
	b.waitForText("h1", "workbench")

	// Enter precedes the matches.
	for _, search := range []struct{ text, expected string }{{"p-2", "shop-2"}, {"shop", "shop"}} {
		b.pressSlash()
		b.runActions(chromedp.KeyEvent(search.text + kb.Enter))
		b.waitUntil(`document.querySelector("h1")?.innerText === %q`, search.expected)
	}
	b.typeText("#search", "sho"+kb.Enter)
	b.waitForText("#match-0[aria-selected=true]", "shop")

	b.typeText("#point", "10:00 Asia")
	b.pressSlash()
	require.Equal(t, "10:00 Asia/", b.evaluateScript("document.activeElement.value"))
}

func TestZonesAndTimesAreUnderstoodAsPeopleTypeThem(t *testing.T) {
	t.Parallel()
	b := openStubTenant(t, http.NewServeMux())
	for _, example := range [][2]string{
		{"2025-01-15 3:27 pm", "15:27:00.000 +01:00"}, {"2025-01-15 12:10:05AM", "00:10:05.000 +01:00"},
		{"2025-01-15 3:27 pm Kolkata", "10:57:00.000 +01:00"}, {"2025-01-15 15:27 kyiv", "14:27:00.000 +01:00"},
		{"2025-01-15 9 am New York", "15:00:00.000 +01:00"}, {"2025-01-15 15:27 Asia/Nowhere", "not a known time zone"},
		{"2025-01-15 15:27 pm", "must be 1 to 12"},
	} {
		b.typeText("#point", example[0])
		b.waitForText(".preview", example[1])
	}
	for _, example := range [][2]string{
		{"Kolkata", "Asia/Kolkata"}, {"kyiv", "Europe/Kyiv"}, {"Asia/Calcutta", "Asia/Kolkata"}, {"São Paulo", "America/Sao_Paulo"},
	} {
		b.typeText("#zone", example[0]+kb.Enter)
		b.waitForText("#zone-hint", example[1])
	}
	b.typeText("#zone", "Atlantis"+kb.Enter)
	require.Contains(t, b.evaluateScript(`document.getElementById("zone").validationMessage`), "not a time zone")
	b.runActions(chromedp.Reload())
	b.waitForText("#zone-hint", "America/Sao_Paulo")
}

func TestRefusedTimeAndForkNameGiveTheReason(t *testing.T) {
	t.Parallel()
	b := startFixture(t).openPage("#tenant=shop")
	b.typeText("#point", "2 days ago")
	b.waitForText(".preview", "The tenant did not exist yet")
	b.clickElement("#later")
	b.clickElement("#fork")
	for _, example := range [][2]string{
		{"my copy", "a space"}, {"-copy", "starts with a letter or digit"}, {"kopieä", "“ä”"}, {strings.Repeat("a", 129), "at most 128"},
	} {
		b.typeText("#answer", example[0])
		b.waitForText("#problem", example[1])
		b.requireElementCount("dialog .primary:enabled", 0)
	}
	b.typeText("#answer", "copy.versions"+kb.Enter)
	b.waitForText("#outcome", "omit from listings")
}

// requireVisibleWidth fails if the page, or an element of selector, extends beyond the width of the viewport or of its box.
func (b *browser) requireVisibleWidth(selector string) {
	b.t.Helper()
	require.Equal(b.t, "", b.evaluateScript(`[document.documentElement, ...document.querySelectorAll(%q)].filter((element) =>
		element.getBoundingClientRect().right > innerWidth || element.scrollWidth > element.clientWidth + 1).map((element) => element.outerHTML)`, selector))
}

func TestNarrowScreenAndLongestNameStayInView(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	name := strings.Repeat("W", 128)
	_, err := f.admin.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
	require.NoError(t, err)
	b := f.openPage("")
	for _, width := range []int64{390, 720, 1200} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		b.evaluateScript(`location.hash = ""`)
		b.waitForText(".histogram", "Over 5 min")
		b.requireVisibleWidth(".histogram, .histogram li")
		b.saveScreenshots(fmt.Sprint("fleet-", width))
		b.typeText("#search", "WWW")
		b.waitForText("#matches", name)
		b.requireVisibleWidth("#matches")
		b.runActions(chromedp.KeyEvent(kb.ArrowDown + kb.Enter))
		b.typeText("#point", "txid 0")
		for _, button := range []string{"#fork", "#restore"} {
			b.clickElement(button)
			b.waitForText("dialog", name)
			b.requireVisibleWidth("dialog, dialog form > *, .card")
			b.saveScreenshots(fmt.Sprint(button[1:], "-dialog-", width))
			b.runActions(chromedp.KeyEvent(kb.Escape))
		}
	}
}
