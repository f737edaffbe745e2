//go:build linux

package overload_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

// TestListingAfterDeletions lists 4 tenants, whose names lie among those of 3,180 deleted ones.
func TestListingAfterDeletions(t *testing.T) {
	const liveCount, deletedCount, maxListingSeconds = 4, 3180, 1
	f := startFixture(t, clusterOptions{})
	running := f.startLoad(f.Service, f.importTenants("tenant", liveCount, 1e6, 1)...)
	tally := newOutcomeTally()
	f.runConcurrently(deletedCount, 96, func(index int) {
		tally.recordRequest(func() outcome {
			name, node := fmt.Sprintf("tenant-%d", liveCount+1+index), f.ChooseNode()
			_, err := node.CreateTenant(t.Context(), name, adminapi.CreateRequest{})
			if err == nil {
				_, err = node.DeleteTenant(t.Context(), name)
			}
			return convertError(err)
		})
	})
	f.checkOutcomes(tally)
	f.checkAtLeast("tenants deleted", tally.countOutcomes(outcomeSuccess), deletedCount)
	histories, _ := running.finishLoad(t.Context())

	checkListing := func(name string, nodeIndex int) {
		startTime := time.Now()
		entries, err := f.Nodes[nodeIndex].ListTenants(t.Context(), false)
		require.NoError(t, err)
		require.Len(t, entries, liveCount)
		f.checkBelow(name, time.Since(startTime).Seconds(), maxListingSeconds)
	}
	for index, node := range f.Nodes {
		checkListing("listing on "+node.ID+" in s", index)
	}
	require.NoError(t, f.Restart(t.Context()))
	checkListing("listing after a restart in s", 0)
	entries, err := f.Nodes[0].ListTenants(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, liveCount+deletedCount, len(entries), "tenants including the deleted ones")
	f.checkExactRestores(histories...)
}

// TestLongStatement builds an index for longer than query_timeout, which only the admin token can permit.
func TestLongStatement(t *testing.T) {
	const queryTimeout, buildDuration, sampleBytes = 30 * time.Second, 45 * time.Second, 20_000
	formatKey := func(byteCount int) string {
		return fmt.Sprintf("length(replace(hex(zeroblob(%d + id %% 2)), '0', '11'))", byteCount)
	}
	f := startFixture(t, clusterOptions{})
	offenders := f.importOffenders(2, 4e6, adminapi.AccessOwner)
	startTime := time.Now()
	f.checkStatement(offenders[0], queryTimeout, fmt.Sprintf("SELECT sum(%s) FROM items", formatKey(sampleBytes)))
	sql := fmt.Sprintf("CREATE INDEX slow ON items (%s)", formatKey(int(sampleBytes*buildDuration/time.Since(startTime))))

	operator, tenant := offenders[0], offenders[1]
	operator.token, operator.nodeURL = f.Cluster.Info.AdminToken, f.Cluster.Nodes[1].URL
	operator.queryTimeout, tenant.queryTimeout = "10m", "10m"
	f.measureNeighbors(func() {
		var statements sync.WaitGroup
		statements.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), queryTimeout+5*time.Second)
			defer cancel()
			result := tenant.executeSQL(ctx, sql)
			f.checkFigure(result.code == "forbidden" || result.code == "SQLITE_INTERRUPT",
				"with an owner token: %s %s", result.code, result.message)
		})
		startTime := time.Now()
		f.checkStatement(operator, 5*time.Minute, sql)
		f.checkAtLeast("duration of the statement in s", time.Since(startTime).Seconds(), queryTimeout.Seconds())
		statements.Wait()
	})
	f.checkExactRestores(measure.History{Tenant: operator.name})
}
