package console_test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// newHistoryAPI serves a tenant whose txid N has the commit time times[N], and a mark.
func newHistoryAPI(times []time.Time) http.Handler {
	lastTxid := chain.Txid(len(times) - 1)
	var commits adminapi.CommitList
	var marks adminapi.MarkList
	for index, commitTime := range times[1:] {
		txid := chain.Txid(index + 1)
		commits.Commits = append(commits.Commits, adminapi.Commit{Txid: txid, Timestamp: commitTime, Counted: true})
		marks.Marks = append(marks.Marks, adminapi.Mark{Name: fmt.Sprint("mark-", txid), Receipt: adminapi.Receipt{Txid: txid, Timestamp: commitTime}})
	}
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop", newStubResponse(adminapi.TenantStatus{
		Name: "shop", Protected: true, CommitTxid: lastTxid, BackupTxid: lastTxid, BackupTime: times[lastTxid],
		Restorable: []adminapi.Range{{ToTxid: lastTxid, FromTime: times[0], ToTime: times[lastTxid]}},
	}))
	api.Handle("/v1/tenants/shop/commits", newStubResponse(commits))
	api.Handle("/v1/tenants/shop/marks", newStubResponse(marks))
	api.HandleFunc("/v1/tenants/shop/point", func(writer http.ResponseWriter, request *http.Request) {
		limit, _ := time.Parse(time.RFC3339, request.FormValue("timestamp"))
		index, isExact := slices.BinarySearchFunc(times, limit, time.Time.Compare)
		if !isExact {
			index = max(0, index-1)
		}
		newStubResponse(adminapi.Receipt{Txid: chain.Txid(index), Timestamp: times[index]}).ServeHTTP(writer, request)
	})
	return api
}

func TestListedTimesSelectTheirCommitsAcrossMidnightAndDaylightSaving(t *testing.T) {
	t.Parallel()
	// The clocks of Berlin went forward at 02:00 on 2025-03-30, and back at 03:00 on 2025-10-26.
	displayed := []string{
		"2025-03-29 12:00:00.500 +01:00", "2025-03-30 01:59:59.999999 +01:00", "2025-03-30 03:00:00.000001 +02:00",
		"2025-10-25 23:59:59.999999 +02:00", "2025-10-26 00:00:00.000 +02:00", "2025-10-26 00:00:00.000001 +02:00",
		"2025-10-26 02:30:00.250 +02:00", "2025-10-26 02:30:00.250 +01:00",
	}
	var times []time.Time
	for _, text := range displayed {
		parsed, err := time.Parse("2006-01-02 15:04:05 -07:00", text)
		require.NoError(t, err)
		times = append(times, parsed.UTC())
	}
	b := openStubConsole(t, newHistoryAPI(times), "#tenant=shop")
	b.evaluateScript(`Object.defineProperty(document, "hidden", {value: true, configurable: true})`)
	b.waitForText("#marks", "mark-1")
	b.waitForText("#commits", "2025")
	expected := slices.Clone(displayed[1:])
	slices.Reverse(expected)
	for _, selector := range []string{"#commits", "#marks"} {
		require.Equal(t, expected, regexp.MustCompile(`2025-\S+ \S+ \S+`).FindAllString(b.readText(selector), -1), selector)
	}
	for txid, text := range displayed {
		b.typeText("#point", text)
		b.waitForText(".preview h3", text)
		require.Equal(t, fmt.Sprint(txid), b.readText(".preview dd"), text)
		require.Equal(t, txid < len(displayed)-1, strings.Contains(b.readText(".preview"), "not the latest commit"), text)
	}
}

func TestTimeOnTheBoundaryOfALostRangeSelectsTheRestorableCommit(t *testing.T) {
	t.Parallel()
	status := buildStatus(true)
	boundary := status.Lost[0].ToTime.UTC()
	status.Restorable = append(status.Restorable, adminapi.Range{FromTxid: 9, ToTxid: 9, FromTime: boundary, ToTime: boundary})
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop", newStubResponse(status))
	api.Handle("/v1/tenants/shop/point", newStubResponse(adminapi.Receipt{Txid: 9, Timestamp: boundary}))
	b := openStubConsole(t, api, "#tenant=shop")
	b.typeText("#point", "txid 7")
	b.waitForText(".preview", "Nearest earlier point: txid 5")
	b.waitForText(".preview", "Nearest later point: txid 9")
	b.typeText("#point", boundary.Format(time.RFC3339Nano))
	b.waitForText(".preview dd", "9")
}
