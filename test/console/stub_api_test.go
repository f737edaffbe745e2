package console_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/console"
)

// openStubConsole signs in to a console whose admin API is api, for states that a small cluster cannot produce.
func openStubConsole(t *testing.T, api http.Handler, fragment string) *browser {
	server := httptest.NewServer(console.NewHandler(console.Options{API: answerDryRuns(api), AdminToken: "token", ClusterSecret: "secret"}))
	t.Cleanup(server.Close)
	b := openBrowser(t, server.URL+console.Path+fragment)
	b.signIn("token")
	return b
}

// answerDryRuns keeps the dry runs of restores from api, so that it counts only the calls that have an effect.
func answerDryRuns(api http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte(`"dry_run":true`)) {
			newStubResponse(parameters{"dry_run": true, "discarded_commit_count": 2, "receipt": adminapi.Receipt{Txid: 7}}).ServeHTTP(writer, request)
			return
		}
		api.ServeHTTP(writer, request)
	})
}

// stubResponse serves a replaceable value as JSON.
type stubResponse struct{ body atomic.Pointer[any] }

func newStubResponse(body any) *stubResponse {
	response := new(stubResponse)
	response.setBody(body)
	return response
}

func (s *stubResponse) setBody(body any) { s.body.Store(&body) }

func (s *stubResponse) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	body := *s.body.Load()
	writer.Header().Set("Content-Type", "application/json")
	if err, ok := body.(*failure.Error); ok {
		writer.WriteHeader(adminapi.GetStatusCode(err.Code))
	}
	_ = json.NewEncoder(writer).Encode(body)
}

func buildLargeFleet() adminapi.Fleet {
	fleet := adminapi.Fleet{TenantCount: 20_000, UnprotectedCount: 3, SizeBytes: 41e12}
	bounds := []*float64{new(0.0), new(0.25), new(0.5), new(1.0), new(2.0), new(5.0), new(30.0), new(300.0), nil}
	for index, count := range []int{14_210, 4306, 1391, 74, 12, 4, 2, 1, 0} {
		fleet.Lag = append(fleet.Lag, adminapi.LagBucket{MaxSeconds: bounds[index], TenantCount: count})
	}
	for index := range 400 {
		fleet.Nodes = append(fleet.Nodes, adminapi.FleetNode{NodeStatus: adminapi.NodeStatus{
			Node:   adminapi.Node{ID: fmt.Sprint("node-", index+1), FailureDomain: fmt.Sprint("rack-", index%20+1), Draining: index == 57},
			Health: adminapi.Health{Ready: true, StoreAvailable: true}, Version: "v1.0.0",
			TenantCount: 50, LogBytes: int64(20+index*37%90) << 20, DiskFreeBytes: int64(600+index*53%300) << 30,
		}})
	}
	fleet.Nodes[211].Health.Problems = []string{"a log replica is unreachable"}
	for index := range 20 {
		fleet.Worst = append(fleet.Worst, adminapi.TenantStatus{
			Name: fmt.Sprint("customer-", (index+1)*7919%20_000), Owner: fmt.Sprint("node-", 212-index/3*31),
			LagSeconds: 48 / float64(1+index*index), SizeBytes: int64(90+index*613%4000) << 20,
		})
	}
	fleet.Unprotected = fleet.Worst[:3]
	return fleet
}

func TestFleetOf20000TenantsOn400Nodes(t *testing.T) {
	t.Parallel()
	response := newStubResponse(buildLargeFleet())
	b := openStubConsole(t, response, "")
	b.waitForText(".statistics", "20,000")
	startTime := time.Now()
	b.runActions(chromedp.Reload())
	b.waitForText("#nodes td", "node-212")
	t.Logf("reloaded and rendered in %s", time.Since(startTime))
	b.requireElementCount("#nodes tbody tr", 400)
	b.waitForText(".statistics .warning .value", "7")
	b.saveScreenshots("fleet")
	b.typeText("#node-filter", "rack-20")
	b.requireElementCount("#nodes tbody tr", 20)

	response.setBody(failure.Errorf(failure.Unavailable, "the store does not answer"))
	b.runActions(chromedp.Reload())
	b.waitForText("[role=alert]", "The store does not answer.")
	response.setBody(adminapi.Fleet{Nodes: buildLargeFleet().Nodes[:1]})
	b.runActions(chromedp.Reload())
	b.waitForText("main", "No tenants")
}

func TestMarkupInResponsesStaysText(t *testing.T) {
	t.Parallel()
	const markup = `<img src="icon.svg" onload="document.title = 'injected'">`
	fleet := buildLargeFleet()
	fleet.Worst[0].Name, fleet.Nodes[0].Error = markup, markup
	b := openStubConsole(t, newStubResponse(fleet), "")
	b.waitForText("#nodes", markup)
	b.waitForText("td a", markup)
	b.waitForText(".notice", "1 node did not answer")
	b.requireElementCount("main img", 0)
	require.Contains(t, b.evaluateScript(`Promise.try(() => document.body.innerHTML = %q).catch(String)`, markup), "TrustedHTML")
}

func openStubTenant(t *testing.T, api *http.ServeMux) *browser {
	api.Handle("/v1/tenants/shop", newStubResponse(adminapi.TenantStatus{Name: "shop", Protected: true, CommitTxid: 9, BackupTime: time.Now()}))
	api.Handle("/v1/tenants/shop/generations", newStubResponse(adminapi.GenerationList{}))
	api.Handle("/v1/tenants/shop/point", newStubResponse(adminapi.Receipt{Txid: 7, Timestamp: time.Now()}))
	b := openStubConsole(t, api, "#tenant=shop")
	b.typeText("#point", "14:03:07 yesterday")
	b.waitForText(".preview", "14:03:07.000")
	return b
}

func TestProgressSurvivesAReloadAndALostOperationIsNotCalledFailed(t *testing.T) {
	t.Parallel()
	operation := newStubResponse(adminapi.Operation{
		ID: "1", Kind: "restore", Tenant: "shop", State: adminapi.OperationRunning, CompletedBytes: 21e9, TotalBytes: 60e9,
	})
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/restore", operation)
	api.HandleFunc("/v1/operations/1", func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(50 * time.Millisecond)
		operation.ServeHTTP(writer, request)
	})
	b := openStubTenant(t, api)
	b.clickElement("#restore")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "21 GB of 60 GB")
	b.saveScreenshots("progress")
	b.runActions(chromedp.Reload())
	b.waitForText("#outcome", "21 GB of 60 GB")
	operation.setBody(failure.Errorf(failure.NotFound, "the operation is unknown"))
	b.waitForText("#outcome", "may or may not have completed")
}

func TestDownloadReachesTheDiskBeforeTheResponseEnds(t *testing.T) {
	t.Parallel()
	const sentBytes = 8 << 20
	api := http.NewServeMux()
	api.HandleFunc("/v1/tenants/shop/download", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", adminapi.SQLiteMediaType)
		writer.Header().Set("Content-Disposition", "attachment; filename=shop-7.db")
		writer.Header().Set("Content-Length", "60000000000")
		_, _ = writer.Write(make([]byte, sentBytes))
		<-request.Context().Done()
	})
	b := openStubTenant(t, api)
	b.clickElement("#download")
	b.waitForText("#outcome", "Download started")
	require.Eventually(t, func() bool {
		info, err := os.Stat(filepath.Join(b.downloadDirectory, "shop-7.db.crdownload"))
		return err == nil && info.Size() >= sentBytes/2
	}, waitTimeout, 20*time.Millisecond)
}

func TestRefusedDownloadShowsItsError(t *testing.T) {
	t.Parallel()
	api := http.NewServeMux()
	api.Handle("/v1/tenants/shop/download", newStubResponse(failure.NewMissing("snapshots/1")))
	b := openStubTenant(t, api)
	b.clickElement("#download")
	b.waitForText("#outcome [role=alert]", "Object snapshots/1 is missing.")
}
