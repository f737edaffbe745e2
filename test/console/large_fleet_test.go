package console_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	fleetNodeCount  = 8
	busyTenantCount = 6
	writeInterval   = 20 * time.Millisecond
	historyDuration = 30 * time.Second
	repeatCount     = 3
)

var fleetTenantCount = flag.Int("fleet-tenants", 0, "number of tenants that TestLargeFleet creates, 1,000 to 100,000; 0 skips it")

// largeFleet is a cluster of real tenants, the first busyTenantCount of which hold 30 MB and take writes.
type largeFleet struct {
	*fixture
	tenantCount int
	// Locking writeMutex pauses the load.
	writeMutex sync.RWMutex
}

// TestLargeFleet logs durations and checks results. It asserts nothing about speed.
func TestLargeFleet(t *testing.T) {
	if *fleetTenantCount == 0 {
		t.Skip("run it with make bench-console")
	}
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: fleetNodeCount})
	url := cluster.Nodes[0].URL
	f := &largeFleet{
		fixture:     &fixture{Cluster: cluster, t: t, admin: client.New(url, cluster.Info.AdminToken, client.Options{}), consoleURL: url},
		tenantCount: *fleetTenantCount,
	}
	f.createTenants()
	f.startLoad()
	time.Sleep(historyDuration)
	second, expected := f.recordSecond()
	time.Sleep(historyDuration)

	for _, profile := range []string{emulator.ProfileNone, emulator.ProfileS3} {
		t.Logf("store profile %s", profile)
		f.setStoreProfile(profile)
		f.measureConsole(second, expected)
		f.measureMetrics()
		f.measureCommands()
	}
}

func formatTenantName(index int) string { return fmt.Sprintf("customer-%05d", index) }

func (f *largeFleet) createTenants() {
	startTime := time.Now()
	group, ctx := errgroup.WithContext(f.t.Context())
	group.SetLimit(32)
	for index := range f.tenantCount {
		group.Go(func() error {
			_, err := f.admin.CreateTenant(ctx, formatTenantName(index), adminapi.CreateRequest{})
			return err
		})
	}
	require.NoError(f.t, group.Wait())
	f.t.Logf("created %d tenants in %s", f.tenantCount, time.Since(startTime).Round(time.Second))
}

func (f *largeFleet) startLoad() {
	var writers sync.WaitGroup
	f.t.Cleanup(writers.Wait)
	for index := range busyTenantCount {
		_, err := f.admin.ExecuteSQL(f.t.Context(), formatTenantName(index), `CREATE TABLE orders AS
			WITH RECURSIVE sequence(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM sequence LIMIT 30000)
			SELECT randomblob(1000) AS payload FROM sequence`)
		require.NoError(f.t, err)
		writers.Go(func() { f.insertRows(f.t.Context(), formatTenantName(index)) })
	}
}

func (f *largeFleet) insertRows(ctx context.Context, name string) {
	for range time.Tick(writeInterval) {
		f.writeMutex.RLock()
		_, err := f.admin.ExecuteSQL(ctx, name, "INSERT INTO orders VALUES (randomblob(100))")
		f.writeMutex.RUnlock()
		if ctx.Err() != nil || !assert.NoError(f.t, err) {
			return
		}
	}
}

// recordSecond returns a whole second and the first tenant's state at that second.
func (f *largeFleet) recordSecond() (time.Time, exportedState) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	second := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(second))
	return second, f.exportTenant(formatTenantName(0))
}

func (f *largeFleet) setStoreProfile(profile string) {
	store := f.Stores[0]
	if index := slices.Index(store.Command, "--profile") + 1; store.Command[index] != profile {
		store.Command[index] = profile
		require.NoError(f.t, store.Restart(f.t.Context()))
	}
}

func (f *largeFleet) logDurations(label string, action func()) {
	f.t.Helper()
	var durations []time.Duration
	for range repeatCount {
		startTime := time.Now()
		action()
		durations = append(durations, time.Since(startTime).Round(time.Millisecond))
	}
	f.t.Logf("  %-40s %v", label, durations)
}

func (f *largeFleet) measureConsole(second time.Time, expected exportedState) {
	b := openBrowser(f.t, f.consoleURL)
	b.signIn(f.Info.AdminToken)
	f.logDurations("fleet page with data", func() {
		b.runActions(chromedp.Reload())
		b.waitForText(".statistics", humanize.Comma(int64(f.tenantCount)))
		b.evaluateScript("new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))")
	})
	b.requireElementCount("#nodes tbody tr", fleetNodeCount)
	b.saveScreenshots("large-fleet")

	searchIndex := *fleetTenantCount
	f.logDurations("type a name and see its match", func() {
		searchIndex = searchIndex * 2 / 3
		b.typeText("#search", formatTenantName(searchIndex))
		b.waitForText("#matches [role=option]", formatTenantName(searchIndex))
	})
	f.logDurations("search, pick a second, fork, download", func() { f.runSupportTask(b, second, expected) })
	b.saveScreenshots("large-fleet-tenant")
	f.logDurations("tenant page with activity", func() {
		b.runActions(chromedp.Reload())
		b.waitForText(".timeline", " commits shown")
	})
}

func (f *largeFleet) runSupportTask(b *browser, second time.Time, expected exportedState) {
	name, forkName := formatTenantName(0), fmt.Sprint("fork-", f.tenantCount)
	b.evaluateScript(`location.hash = ""`)
	b.waitForText("h1", "Fleet")
	b.typeText("#search", name+kb.Enter)
	b.typeText("#point", second.UTC().Format(time.DateTime)+" UTC")
	b.waitForText(".preview", expected.Checksum.String())
	b.clickElement("#fork")
	b.typeText("#answer", forkName+kb.Enter)
	b.waitForText("#outcome", "Fork created")
	f.tenantCount++
	b.clickElement("#copy")
	b.waitForText("#copy", "Copied")
	require.Contains(f.t, b.evaluateScript("navigator.clipboard.readText()"), expected.Checksum.String())

	b.clickElement("#download")
	b.waitForText("#outcome", "Download started")
	path := b.waitForDownload(fmt.Sprintf("%s-%d.db", name, expected.Txid))
	downloaded, err := os.ReadFile(path)
	require.NoError(f.t, err)
	require.True(f.t, slices.Equal(expected.content, downloaded), "the download differs from the export")
	require.True(f.t, slices.Equal(expected.content, f.exportTenant(forkName).content), "the fork differs from the export")
	require.NoError(f.t, os.Remove(path))
}

func (f *largeFleet) measureMetrics() {
	var exposition []byte
	f.logDurations("GET /metrics", func() {
		response, err := http.Get(f.consoleURL + "/metrics")
		require.NoError(f.t, err)
		defer response.Body.Close()
		exposition, err = io.ReadAll(response.Body)
		require.NoError(f.t, err)
		require.Equal(f.t, http.StatusOK, response.StatusCode)
	})
	assert.NotContains(f.t, string(exposition), "customer-")
	f.t.Logf("  /metrics has %d series in %d bytes", len(regexp.MustCompile(`(?m)^\w`).FindAll(exposition, -1)), len(exposition))
}

func (f *largeFleet) measureCommands() {
	f.logDurations("GET /v1/tenants, one page of 100", func() {
		page, err := client.Call[adminapi.TenantList](f.t.Context(), f.admin, http.MethodGet, "/v1/tenants?cursor="+formatTenantName(*fleetTenantCount/2), nil)
		require.NoError(f.t, err)
		require.Len(f.t, page.Tenants, 100)
	})
	lastName := formatTenantName(*fleetTenantCount - 1)
	assert.Contains(f.t, f.measureCommand("node", "list"), " 0 unprotected")
	assert.Contains(f.t, f.measureCommand("tenant", "status", lastName), lastName)
	assert.Contains(f.t, f.measureCommand("__complete", "tenant", "status", lastName[:len(lastName)-1]), lastName)
	assert.Equal(f.t, *fleetTenantCount, strings.Count(f.measureCommand("tenant", "list"), "customer-"))
}

// measureCommand returns the output of the last run.
func (f *largeFleet) measureCommand(arguments ...string) (output string) {
	f.logDurations(strings.Join(arguments, " "), func() {
		command := clustertest.NewCommand(f.t, f.Cluster, arguments...)
		command.Env = append(command.Env, "BILBERRY_DEV_DIR="+f.Directory)
		content, err := command.CombinedOutput()
		output = string(content)
		require.NoError(f.t, err, output)
	})
	return output
}
