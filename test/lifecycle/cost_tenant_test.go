package lifecycle_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// requestMeter counts the requests for the objects of tenants, and the reads of packs.
type requestMeter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (f *fixture) startRequestMeter() *requestMeter {
	meter := &requestMeter{counts: map[string]int{}}
	f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
		prefix, _, _ := strings.Cut(key, "/")
		if prefix == "streams" && (method != "GET" || !strings.Contains(key, "/packs/")) ||
			strings.HasPrefix(prefix, "cluster") || prefix == "nodes" || method == "POST" {
			return
		}
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		meter.counts[method+" "+prefix]++
	})))
	return meter
}

// computeMonthlyDollars prices the requests of tenantCount tenants in duration. A listing has an empty key.
func (m *requestMeter) computeMonthlyDollars(tenantCount int, duration time.Duration) (dollars float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for request, count := range m.counts {
		price := 0.4e-6
		if strings.HasPrefix(request, "PUT") || request == "GET " {
			price = 5e-6
		}
		dollars += price * float64(count)
	}
	return dollars / float64(tenantCount) * 720 / duration.Hours()
}

// commitEvery commits to each of tenants once in each period, at evenly spread times, for duration.
func (f *fixture) commitEvery(period, duration time.Duration, tenants []string) {
	admin, startTime := f.connect(f.owner), time.Now()
	runConcurrently(tenants, func(tenant string) {
		offset := period * time.Duration(slices.Index(tenants, tenant)) / time.Duration(len(tenants))
		for ; offset < duration; offset += period {
			time.Sleep(time.Until(startTime.Add(offset)))
			f.requireSuccess(admin.ExecuteSQL(f.ctx, tenant, "INSERT INTO items VALUES (randomblob(100))"))
		}
	})
}

func (f *fixture) readOwnerIndex() pack.Index {
	index, err := stream.ReadIndex(f.ctx, f.CloneStore(), chain.StreamID{Node: f.owner.ID, Number: 1})
	require.NoError(f.t, err)
	return index
}

// countKeptPacks returns how far the oldest uncompacted piece of the owner's stream precedes its last pack.
func (f *fixture) countKeptPacks() (packCount uint64, maxPieceCount int) {
	index := f.readOwnerIndex()
	for _, entry := range index.Tenants {
		if len(entry.Pieces) > 0 {
			packCount = max(packCount, index.Mark-entry.Pieces[0].Pack.Sequence)
			maxPieceCount = max(maxPieceCount, len(entry.Pieces))
		}
	}
	return packCount, maxPieceCount
}

func TestLightTenantsCostLittleAndKeepABoundedTail(t *testing.T) {
	const tenantCount, period, step, stepCount = 40, 10 * time.Second, time.Minute, 65
	runWithNodes(t, 4, func(f *fixture) {
		tenants := f.createTenants(tenantCount, f.owner)
		f.commitEvery(period, 7*step, tenants)
		meter := f.startRequestMeter()
		for range stepCount {
			f.commitEvery(period, step, tenants)
			packCount, pieceCount := f.countKeptPacks()
			require.Less(f.t, packCount, uint64(8300))
			require.Less(f.t, pieceCount, 265)
		}
		dollars := meter.computeMonthlyDollars(tenantCount, stepCount*step)
		f.t.Logf("%.4f dollars a month: %v", dollars, meter.counts)
		require.Less(f.t, dollars, 0.05)

		packCount, _ := f.countKeptPacks()
		packReads := f.countReads(func(_ *cluster.Machine, key string) bool {
			return strings.HasPrefix(key, "streams/"+f.owner.ID+"/1/packs/")
		})
		defer f.owner.CutPower(1)()
		const delay = 2100 * time.Millisecond
		time.Sleep(delay)
		duration := delay + f.writeThrough(f.Machines[3:], tenants)
		time.Sleep(time.Minute) // The new owners compact the pieces.
		f.t.Logf("writable after %s, with %d reads of %d packs", duration, packReads.Load(), packCount)
		require.Less(f.t, packReads.Load(), int64(packCount+200))
		for _, tenant := range tenants {
			result, err := f.admin.ExecuteSQL(f.ctx, tenant, "SELECT 1 FROM items")
			require.NoError(f.t, err)
			require.Len(f.t, result.Rows, (7+stepCount)*int(step/period)+1)
		}
	})
}

func TestSmallTailIsCompactedAtItsLimits(t *testing.T) {
	settings := config.Default()
	settings.MaxLogBytes = 128 << 20
	for limit, reachLimit := range map[string]func(f *fixture, small, other string){
		"pieces": func(f *fixture, small, _ string) { f.commitEvery(time.Second, 256*time.Second, []string{small}) },
		"bytes": func(f *fixture, small, _ string) {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, small, "INSERT INTO items VALUES (randomblob(1100000))"))
		},
		"log of other tenants": func(f *fixture, _, other string) {
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, other, "INSERT INTO items VALUES (randomblob(5000000))"))
		},
		"age": func(*fixture, string, string) { time.Sleep(38 * time.Minute) },
	} {
		t.Run(limit, func(t *testing.T) {
			runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 3}, func(f *fixture) {
				tenants := f.createTenants(2, f.owner)
				status, err := f.admin.GetStatus(f.ctx, tenants[0])
				require.NoError(f.t, err)
				countPieces := func() int { return len(f.readOwnerIndex().Tenants[status.ID].Pieces) }
				time.Sleep(7 * time.Minute)
				require.Zero(f.t, countPieces(), "the first tail waits")
				f.commitEvery(time.Second, time.Second, tenants[:1])
				time.Sleep(10 * time.Minute)
				require.Equal(f.t, 1, countPieces())
				reachLimit(f, tenants[0], tenants[1])
				time.Sleep(time.Minute)
				require.LessOrEqual(f.t, countPieces(), map[string]int{"pieces": 1}[limit])
			})
		})
	}
}

func TestIdleTenantCostsOnlyItsAudits(t *testing.T) {
	const tenantCount, auditCount = 10, 2
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenants(tenantCount, f.owner)
		time.Sleep(70 * time.Minute)
		f.jobs.Pause(f.ctx, "verify restores")
		f.jobs.Pause(f.ctx, "scrub objects")
		f.jobs.Pause(f.ctx, "sweep orphans")
		f.jobs.Pause(f.ctx, "age sweep")
		meter := f.startRequestMeter()
		time.Sleep(auditCount * time.Hour)
		readCount := 0
		for request, count := range meter.counts {
			require.NotContains(f.t, request, "PUT")
			readCount += count
		}
		require.Equal(f.t, tenantCount*auditCount, meter.counts["HEAD tenants"], "each has one segment")
		require.Less(f.t, readCount, 9*tenantCount*auditCount, meter.counts)
	})
}

func TestFailoverAfterAnAcceptedLossWaitsForNoOtherTenantsManifest(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.loseLogReplicas()
		other, err := f.admin.CreateTenant(f.ctx, "other", adminapi.CreateRequest{})
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.MoveTenant(f.ctx, "other", f.Machines[1].ID))
		time.Sleep(time.Minute)
		require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
			Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: catalog.ManifestKey(other.ID),
		}))
		defer f.owner.CutPower(1)()
		f.waitForFailover(f.owner)
		f.requireRowCount(f.admin, 4)
	})
}
