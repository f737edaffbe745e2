package lifecycle_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// assertCompleteOrReported checks that a listing has every one of tenants, or names a missing node.
func (f *fixture) assertCompleteOrReported(tenants []string) bool {
	names, missingNodes := f.queryNames(f.Machines[2], adminapi.TenantQuery{})
	return len(missingNodes) > 0 || assert.Equal(f.t, tenants, names)
}

func TestQueryListsOrReportsAMovingTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenants := f.createTenants(5, f.owner)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultSlowStream, DelayMilliseconds: 20}))
		defer f.endStoreFaults()
		var isFinished atomic.Bool
		var listings sync.WaitGroup
		listings.Go(func() {
			for !isFinished.Load() && f.assertCompleteOrReported(tenants) {
				time.Sleep(time.Millisecond)
			}
		})
		for _, tenant := range tenants {
			_, err := f.admin.MoveTenant(f.ctx, tenant, f.Machines[1].ID)
			assert.NoError(f.t, err)
		}
		isFinished.Store(true)
		listings.Wait()

		f.requireSuccess(f.admin.DeleteTenant(f.ctx, tenants[4]))
		names, _ := f.queryNames(f.owner, adminapi.TenantQuery{})
		assert.Equal(f.t, tenants[:4], names, "a former owner lists no tenant")
		for query, expected := range map[adminapi.TenantQuery][]string{{Search: "-1"}: tenants[1:2], {Node: f.owner.ID}: nil} {
			names, missingNodes := f.queryNames(f.owner, query)
			assert.Equal(f.t, expected, names)
			assert.Empty(f.t, missingNodes, "a finished move is not reported")
		}
	})
}

func TestQueryListsOrReportsATenantWhoseMoveStallsAfterItsCommit(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenants, target := f.createTenants(2, f.owner), f.Machines[1]
		var partition sync.Once
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine == f.owner && method == "PUT" && strings.HasPrefix(key, "ownerships/") {
				// The target is never told to open the tenant.
				partition.Do(func() {
					time.AfterFunc(time.Minute, f.Network.Block(network.Link{From: f.owner.ID, To: target.ID}))
				})
			}
		})))
		var move sync.WaitGroup
		move.Go(func() { _, _ = f.admin.MoveTenant(f.ctx, tenants[0], target.ID) }) // Its result may be an error.
		for range 60 {
			time.Sleep(time.Second)
			f.assertCompleteOrReported(tenants)
		}
		move.Wait()
	})
}

func TestQueryReportsAnOwnerThatCannotLoadATenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		tenants := f.createTenants(3, f.owner)
		status, err := f.admin.GetStatus(f.ctx, tenants[0])
		require.NoError(f.t, err)
		f.restartCluster(func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
				Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: "tenants/" + status.ID.String(),
			}))
		})
		for range 12 {
			time.Sleep(10 * time.Second)
			f.assertCompleteOrReported(tenants)
		}
		f.endStoreFaults()
		time.Sleep(2 * time.Minute)
		names, missingNodes := f.queryNames(f.Machines[2], adminapi.TenantQuery{})
		assert.Equal(f.t, tenants, names)
		assert.Empty(f.t, missingNodes)
	})
}
