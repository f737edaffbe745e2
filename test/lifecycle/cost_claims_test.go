package lifecycle_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// createIdleTenants makes count tenants on f.owner, and waits until none is active.
func (f *fixture) createIdleTenants(count int) (names []string) {
	var group errgroup.Group
	group.SetLimit(operationConcurrency)
	for index := range count {
		tenant := fmt.Sprint("tenant-", index)
		names = append(names, tenant)
		group.Go(func() error {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{}))
			_, err := f.admin.MoveTenant(f.ctx, tenant, f.owner.ID)
			return err
		})
	}
	require.NoError(f.t, group.Wait())
	time.Sleep(3 * time.Minute) // Former owners read manifests until they have collected their copies.
	return names
}

func TestFailoverCostsTheSameForEachTenantOnAnyNumberOfNodes(t *testing.T) {
	for _, nodeCount := range []int{5, 40} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithNodes(t, nodeCount, func(f *fixture) {
				f.createIdleTenants(operationCount)
				counts := f.countClusterRequests(func() {
					f.owner.CutPower(1)
					time.Sleep(6 * time.Second)
				})
				f.t.Logf("%v", counts)
				assert.Equal(f.t, operationCount, counts.peerCalls["claim"])
				registerCount, probeCount := counts.peerCalls["directory_register"], counts.peerCalls["probe"]
				assert.LessOrEqual(f.t, registerCount, 3*operationCount)
				assert.Less(f.t, probeCount, 3*operationCount, "the claims share their probes")
				otherCount := sumCounts(counts.peerCalls) - counts.peerCalls["claim"] - registerCount - probeCount
				assert.LessOrEqual(f.t, otherCount, operationCount*3/2, "marks and gossip")
				assert.LessOrEqual(f.t, sumCounts(counts.storeReads), 30*operationCount)
				assert.LessOrEqual(f.t, counts.storeReads["tenants"], 4*operationCount, "no further copy of a manifest")
				assert.LessOrEqual(f.t, counts.storeReads["change-witnesses"], 2*operationCount+operationCount/20,
					"the witness and its bound, and hedged reads")
				assert.NotContains(f.t, f.countByOwner(), f.owner.ID)
			})
		})
	}
}

func TestFailoverClaimsActiveAndAwaitedTenantsFirst(t *testing.T) {
	const tenantCount, activeCount = 600, 5
	runWithNodes(t, 20, func(f *fixture) {
		tenants := f.createIdleTenants(tenantCount)
		for _, tenant := range tenants[tenantCount-activeCount:] {
			f.requireSuccess(f.connect(f.owner).ExecuteSQL(f.ctx, tenant, "CREATE TABLE items(payload)"))
		}
		claimed := make(chan string, 4*tenantCount)
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if parts := strings.Split(key, "/"); method == "PUT" && parts[0] == "ownerships" {
				claimed <- parts[1]
			}
		})))
		var expected []string
		for _, tenant := range append(tenants[:3:3], tenants[tenantCount-activeCount:]...) {
			status, err := f.connect(f.owner).GetStatus(f.ctx, tenant)
			require.NoError(f.t, err)
			expected = append(expected, status.ID.String())
		}
		// This entry node has no route, and has never probed the owner.
		entry := f.Machines[10]
		entry.Kill()
		time.Sleep(time.Second)
		f.waitUntilReady(entry)
		f.owner.CutPower(1)
		runConcurrently(tenants[:3], func(tenant string) {
			f.requireSuccess(f.connect(entry).ExecuteSQL(f.ctx, tenant, "SELECT 1"))
		})
		time.Sleep(time.Minute)
		var first []string
		for range 2 * len(expected) {
			first = append(first, <-claimed)
		}
		assert.Subset(f.t, first, expected)
		assert.NotContains(f.t, f.countByOwner(), f.owner.ID)
	})
}
