//go:build linux

package overload_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// TestTransfers has 200 clients export or download one tenant of 20 MB.
func TestTransfers(t *testing.T) {
	const clientCount, sizeBytes = 200, 20e6
	for _, scenario := range []struct {
		name, route    string
		bytesPerSecond float64
	}{{"slow_exports", "export", 1e6}, {"exports", "export", 0}, {"downloads", "download", 0}} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			tenant := f.importOffenders(1, sizeBytes, adminapi.AccessOwner)[0]
			tenant.token = f.Cluster.Info.AdminToken
			f.measureNeighbors(func() {
				tally := f.runClients(clientCount, loadDuration, func(ctx context.Context, _ int) outcome {
					return tenant.sendRequest(ctx, http.MethodGet, "/v1/tenants/"+tenant.name+"/"+scenario.route, nil, scenario.bytesPerSecond)
				})
				f.checkOutcomes(tally)
				f.checkAtLeast("largest complete response in MB", float64(tally.groups[outcomeSuccess].maxBytes)/1e6, 0.9*sizeBytes/1e6)
			})
		})
	}
}

// TestImports imports files of 50 MB from eight clients until the disks are full.
func TestImports(t *testing.T) {
	const clientCount = 8
	f := startFixture(t, clusterOptions{diskBytes: diskBytes})
	path := filepath.Join(t.TempDir(), "source.sqlite")
	require.NoError(t, workload.BuildFile(t.Context(), workload.Tenant{Workload: workload.OLTP, SizeBytes: 50e6}, path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var importCount atomic.Int64
	var lastImported atomic.Pointer[string]
	f.measureDisks(func() {
		tally := f.runClients(clientCount, 2*loadDuration, func(ctx context.Context, _ int) outcome {
			name := fmt.Sprintf("import-%d", importCount.Add(1))
			_, err := f.Nodes[0].ImportTenant(ctx, name, bytes.NewReader(content), int64(len(content)))
			if err == nil {
				lastImported.Store(&name)
			}
			return convertError(err)
		})
		f.checkOutcomes(tally)
	})
	require.NotNil(t, lastImported.Load())
	f.checkExactRestores(measure.History{Tenant: *lastImported.Load()})
}

// TestBulkWrites has four tenants rewrite 4 MB in each commit, as fast as they can.
func TestBulkWrites(t *testing.T) {
	const clientCount = 64
	f := startFixture(t, clusterOptions{diskBytes: diskBytes})
	offenders := f.importOffenders(4, 1e6, adminapi.AccessReadWrite)
	f.measureNeighbors(func() {
		tally := f.runClients(clientCount, loadDuration, func(ctx context.Context, index int) outcome {
			return offenders[index%len(offenders)].executeSQL(ctx, "REPLACE INTO items VALUES (-1, 0, randomblob(4000000))")
		})
		f.checkOutcomes(tally, "SQLITE_FULL")
		f.checkAtLeast("commits", tally.countOutcomes(outcomeSuccess), clientCount)
	})
	f.checkStatement(offenders[0], 5*time.Second, "SELECT count(*) FROM items")
	f.checkExactRestores(measure.History{Tenant: offenders[0].name})
}
