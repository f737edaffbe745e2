package console_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// otherRulesScript gives Europe/Berlin the rules of London in the browser, as a later time zone database might.
const otherRulesScript = `{
	const Original = Intl.DateTimeFormat;
	Intl.DateTimeFormat = function (locale, options) {
		return new Original(locale, options?.timeZone === "Europe/Berlin" ? {...options, timeZone: "Europe/London"} : options);
	};
}`

func TestTypedTimeUsesTheZoneRulesOfTheBrowser(t *testing.T) {
	t.Parallel()
	var requestedTime atomic.Value
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop", newStubResponse(adminapi.TenantStatus{Name: "shop", Protected: true, BackupTime: time.Now()}))
	api.Handle("/v1/tenants/shop/generations", newStubResponse(adminapi.GenerationList{}))
	api.HandleFunc("/v1/tenants/shop/point", func(writer http.ResponseWriter, request *http.Request) {
		requestedTime.Store(request.URL.Query().Get("timestamp"))
		newStubResponse(adminapi.Receipt{Txid: 7, Timestamp: time.Now()}).ServeHTTP(writer, request)
	})
	b := openStubConsole(t, api, "#tenant=shop")
	b.callProtocol("Page.addScriptToEvaluateOnNewDocument", parameters{"source": otherRulesScript})
	b.runActions(chromedp.Reload())

	// The clocks of London went forward at 01:00 on 2025-03-30, and back at 02:00 on 2025-10-26.
	for _, example := range []struct{ text, shownTime, expectedTime string }{
		{"2025-03-27 14:03:07", "2025-03-27 14:03:07.000 UTC", "2025-03-27T14:03:07Z"},
		{"2025-03-30 02:30:00", "2025-03-30 02:30:00.000 +01:00", "2025-03-30T01:30:00Z"},
		{"2025-04-02 14:03:07.123456", "2025-04-02 14:03:07.123456 +01:00", "2025-04-02T13:03:07.123456Z"},
		{"2025-04-03 14:03:07 Europe/Berlin", "2025-04-03 14:03:07.000 +01:00", "2025-04-03T13:03:07Z"},
		{"2025-04-04 14:03:07 Asia/Kolkata", "2025-04-04 09:33:07.000 +01:00", "2025-04-04T08:33:07Z"},
		{"2025-04-05 14:03:07 -05:00", "2025-04-05 20:03:07.000 +01:00", "2025-04-05T19:03:07Z"},
	} {
		b.typeText("#point", example.text)
		b.waitForText(".preview h3", example.shownTime)
		require.Equal(t, example.expectedTime, requestedTime.Load())
	}
	for text, expected := range map[string]string{"2025-03-30 01:30:00": "does not exist in Europe/Berlin", "2025-10-26 01:30:00": "occurs 2 times"} {
		b.typeText("#point", text)
		b.waitForText(".preview", expected)
	}
}
