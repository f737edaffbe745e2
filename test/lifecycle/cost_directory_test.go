package lifecycle_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	zoneCount = 3
	// operationCount operations, operationConcurrency at a time, outweigh the periodic requests of 40 nodes.
	operationCount       = 120
	operationConcurrency = 60
	auditCopyMethod      = "copy-audit-record"
)

// requestCounts holds the peer calls by method, and the store reads by the first part of their key, of the whole cluster.
type requestCounts struct{ peerCalls, storeReads map[string]int }

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// countClusterRequests leaves out handshakes, of which two nodes make one in their lifetimes.
func (f *fixture) countClusterRequests(operation func()) requestCounts {
	var mutex sync.Mutex
	counts, isCounting := requestCounts{map[string]int{}, map[string]int{}}, true
	increment := func(target map[string]int, key string) {
		mutex.Lock()
		defer mutex.Unlock()
		if isCounting && key != "handshake" && key != "multiplex" {
			target[key]++
		}
	}
	f.ObservePeerCalls(func(method string) { increment(counts.peerCalls, method) })
	f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
		if prefix, _, _ := strings.Cut(key, "/"); method == http.MethodGet || method == http.MethodHead {
			increment(counts.storeReads, prefix)
		}
	})))
	operation()
	mutex.Lock()
	defer mutex.Unlock()
	isCounting = false
	return counts
}

// requireMeanCost charges operation with every request of the cluster while it runs.
func (f *fixture) requireMeanCost(
	label string, maxCallCount, maxReadCount, maxAnchorReadCount float64, auditCopyCount int, operation func(index int) error,
) {
	f.t.Helper()
	counts := f.countClusterRequests(func() {
		var group errgroup.Group
		group.SetLimit(operationConcurrency)
		for index := range operationCount {
			group.Go(func() error { return operation(index) })
		}
		require.NoError(f.t, group.Wait())
	})
	// A node reads an anchor beside each change of a register, so those reads have their own limit.
	anchorKey := clusterrecord.GetAnchorKeys()[0]
	assert.LessOrEqual(f.t, float64(counts.storeReads[anchorKey])/operationCount, maxAnchorReadCount, "anchor reads of a %s", label)
	delete(counts.storeReads, anchorKey)
	// An audited call must copy its records to a log replica. Any further copy counts like another call.
	counts.peerCalls[auditCopyMethod] -= auditCopyCount * operationCount
	assert.GreaterOrEqual(f.t, counts.peerCalls[auditCopyMethod], 0, "audit copies of a %s", label)
	callCount, readCount := float64(sumCounts(counts.peerCalls))/operationCount, float64(sumCounts(counts.storeReads))/operationCount
	f.t.Logf("a %s: %.1f peer calls and %.1f store reads, of %v", label, callCount, readCount, counts)
	assert.LessOrEqual(f.t, callCount, maxCallCount, "peer calls of a %s", label)
	assert.LessOrEqual(f.t, readCount, maxReadCount, "store reads of a %s", label)
	time.Sleep(10 * time.Second) // The packs and snapshots that follow are no part of the next count.
}

// restartInZones gives each machine the zone of its index, modulo zoneCount.
func (f *fixture) restartInZones() {
	for index, machine := range f.Machines {
		settings := machine.GetSettings()
		settings.FailureDomain = fmt.Sprint("zone-", index%zoneCount)
		machine.SetSettings(settings)
		machine.Kill()
		time.Sleep(20 * time.Second / time.Duration(len(f.Machines))) // This spreads the periodic probes of the nodes.
	}
	for _, machine := range f.Machines {
		f.waitUntilReady(machine)
	}
	time.Sleep(time.Minute)
}

// cutPowerOfZone returns the machines of the other zones.
func (f *fixture) cutPowerOfZone(zone int) (survivors []*cluster.Machine) {
	for index, machine := range f.Machines {
		if index%zoneCount == zone {
			machine.CutPower(1)
		} else {
			survivors = append(survivors, machine)
		}
	}
	return survivors
}

func (f *fixture) requireLevelCosts(prefix string, entries []*cluster.Machine) {
	getName := func(index int) string { return fmt.Sprint(prefix, index) }
	getEntry := func(index int) *client.Client { return f.connect(entries[index%len(entries)]) }
	// Three probes place the tenant, two lookups check its name, and three calls register it.
	f.requireMeanCost("creation", 10, 12, 4, 2, func(index int) error {
		_, err := getEntry(index).CreateTenant(f.ctx, getName(index), adminapi.CreateRequest{})
		return err
	})
	// The second call is the probe that precedes a forwarded request, with or without a route.
	f.requireMeanCost("route miss", 2.5, 0.25, 0.25, 0, func(index int) error {
		_, err := getEntry(index+1).ExecuteSQL(f.ctx, getName(index), "SELECT 1")
		return err
	})
	f.requireMeanCost("fork", 20, 40, 7, 2, func(index int) error {
		_, err := getEntry(index+2).ForkTenant(f.ctx, getName(index), getName(index)+"-fork", chain.Point{})
		return err
	})
}

func TestCreationForkAndRouteMissCostTheSameOnAnyNumberOfNodes(t *testing.T) {
	for _, nodeCount := range []int{4, 40} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithNodes(t, nodeCount, func(f *fixture) {
				f.restartInZones()
				f.requireLevelCosts("first-", f.Machines)
				survivors := f.cutPowerOfZone(1)
				time.Sleep(2 * time.Minute)
				f.requireLevelCosts("second-", survivors)
			})
		})
	}
}

func TestCreationsSucceedFromTheMomentAZoneIsLost(t *testing.T) {
	runWithNodes(t, 9, func(f *fixture) {
		f.restartInZones()
		survivors := f.cutPowerOfZone(1)
		for index := range 30 {
			f.requireSuccess(f.connect(survivors[index%len(survivors)]).CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{}))
		}
	})
}

func TestEveryTenantIsReachableThroughRestartedNodesDuringAStoreOutage(t *testing.T) {
	for _, nodeCount := range []int{2, 20} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			settings := config.Default()
			settings.LogReplicas = min(settings.LogReplicas, nodeCount-1)
			runWithOptions(t, cluster.Options{Settings: settings, NodeCount: nodeCount}, func(f *fixture) {
				tenants := f.createTenants(2*nodeCount, nil)
				f.restartInZones() // No route, address or directory entry survives.
				require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
				for _, tenant := range tenants {
					f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (1)"))
				}
				f.endStoreFaults()
			})
		})
	}
}
