package lifecycle_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func runWithNodes(t *testing.T, nodeCount int, scenario func(*fixture)) {
	runWithOptions(t, cluster.Options{Settings: config.Default(), NodeCount: nodeCount}, scenario)
}

func runConcurrently[Item any](items []Item, visit func(Item)) {
	var group sync.WaitGroup
	for _, item := range items {
		group.Go(func() { visit(item) })
	}
	group.Wait()
}

// createTenants makes count tenants with a table each. The cluster places them if owner is nil.
func (f *fixture) createTenants(count int, owner *cluster.Machine) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("tenant-", index))
	}
	runConcurrently(names, func(tenant string) {
		f.requireSuccess(f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{}))
		if owner != nil {
			f.requireSuccess(f.admin.MoveTenant(f.ctx, tenant, owner.ID))
		}
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "CREATE TABLE items(payload)"))
	})
	return names
}

// writeThrough commits a row to each of tenants through each of machines, and returns the longest time that one took.
func (f *fixture) writeThrough(machines []*cluster.Machine, tenants []string) time.Duration {
	startTime := time.Now()
	runConcurrently(machines, func(machine *cluster.Machine) {
		entry := f.connect(machine)
		runConcurrently(tenants, func(tenant string) {
			f.waitUntil(func() error {
				_, err := entry.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (1)")
				return err
			})
		})
	})
	return time.Since(startTime)
}

// countReads counts the GETs from now on for which isCounted is true.
func (f *fixture) countReads(isCounted func(machine *cluster.Machine, key string) bool) *atomic.Int64 {
	count := new(atomic.Int64)
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		if method == "GET" && isCounted(machine, key) {
			count.Add(1)
		}
	})))
	return count
}

func (f *fixture) countByOwner() map[string]int {
	entries, err := f.admin.ListTenants(f.ctx, false)
	require.NoError(f.t, err)
	counts := map[string]int{}
	for _, entry := range entries {
		counts[entry.Owner]++
	}
	return counts
}

func TestFailoverReadsEachPackOnceAndTakesSeconds(t *testing.T) {
	const tenantCount, packCount = 24, 120
	runWithNodes(t, 8, func(f *fixture) {
		tenants := f.createTenants(tenantCount, f.owner)
		for range packCount {
			time.Sleep(config.Default().PackInterval - f.writeThrough(f.Machines[:1], tenants))
		}
		packReads := f.countReads(func(_ *cluster.Machine, key string) bool {
			return strings.HasPrefix(key, "streams/"+f.owner.ID+"/1/packs/")
		})
		defer f.owner.CutPower(1)()
		// Before this, a node could still forward a request to the silent machine.
		const delay = 2100 * time.Millisecond
		time.Sleep(delay)
		duration := delay + f.writeThrough(f.Machines[7:], tenants)
		time.Sleep(time.Minute) // The new owners compact the pieces.
		f.t.Logf("writable after %s, with %d reads of packs", duration, packReads.Load())
		assert.Less(f.t, duration, 5*time.Second)
		assert.Less(f.t, int(packReads.Load()), 3*packCount)
	})
}

func TestRestartKeepsTenantsAndRoutes(t *testing.T) {
	for _, kind := range []string{"stop", "crash"} {
		t.Run(kind, func(t *testing.T) {
			runWithNodes(t, 8, func(f *fixture) {
				tenants, others := f.createTenants(12, f.owner), f.Machines[1:]
				time.Sleep(2 * time.Minute) // Former owners read manifests until they have collected their copies.
				f.writeThrough(others, tenants)
				routeReads := f.countReads(func(machine *cluster.Machine, key string) bool {
					return machine != f.owner && (strings.HasPrefix(key, "names/") || strings.Contains(key, "/manifest"))
				})
				go func() {
					if kind == "crash" {
						f.owner.Kill()
					} else {
						f.owner.Stop(time.Minute)
					}
				}()
				var pause time.Duration
				for endTime := time.Now().Add(5 * time.Second); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
					pause = max(pause, f.writeThrough(others, tenants))
				}
				f.t.Logf("a pause of %s, with %d reads of routes", pause, routeReads.Load())
				assert.Less(f.t, int(routeReads.Load()), len(tenants))
				assert.Equal(f.t, map[string]int{f.owner.ID: len(tenants)}, f.countByOwner())
			})
		})
	}
}

func TestCleanStopKeepsTenantsLongerThanTheFailoverTimeout(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		start := f.owner.KeepDown()
		require.True(f.t, f.owner.Stop(time.Minute))
		time.Sleep(7 * time.Second)
		start()
		f.waitUntilReady(f.owner)
		require.EqualValues(f.t, 1, f.readManifest().Owner.Stream.Number)
		require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)

		defer f.owner.KeepDown()()
		require.True(f.t, f.owner.Stop(time.Minute))
		f.waitForFailover(f.owner)
	})
}
