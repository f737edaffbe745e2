//go:build linux

package overload_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	maxNeighborLatencyMilliseconds = 50
	maxNeighborLagSeconds          = 0.6

	warmUpDuration = 3 * time.Second
	loadDuration   = 30 * time.Second
	edgeDuration   = 2 * time.Second
	requestTimeout = 45 * time.Second
	healthTimeout  = 2 * time.Second

	// pooledNeighbor keeps its connections open. The other two use a tenant token and a connection for each request.
	pooledNeighbor       = "neighbor-1"
	reconnectingNeighbor = "neighbor-2"
	largeBodyNeighbor    = "neighbor-3"
	largeBodyBytes       = 100_000
)

// neighborTarget is a load.Target that sends the commits of some tenants through their own clients.
type neighborTarget struct {
	*service.Service
	clients map[string]*client.Client
}

func (n neighborTarget) Commit(ctx context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	if n.clients[tenant] == nil {
		return n.Service.Commit(ctx, tenant, statements)
	}
	batch := []client.Statement{{SQL: "BEGIN IMMEDIATE"}}
	for _, statement := range statements {
		batch = append(batch, client.Statement{SQL: statement.SQL, Arguments: statement.Arguments})
	}
	if tenant == largeBodyNeighbor {
		batch = append(batch, client.Statement{SQL: "SELECT length(?)", Arguments: client.Values{strings.Repeat("x", largeBodyBytes)}})
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results, err := n.clients[tenant].ExecuteBatch(ctx, tenant, append(batch, client.Statement{SQL: "COMMIT"}))
	if err != nil {
		return 0, err
	}
	return uint64(results[len(results)-1].Txid), nil
}

// openLoad is an open-loop load that runs until finishLoad.
type openLoad struct {
	*load.Run
	isStopped atomic.Bool
}

// startLoad returns after warmUpDuration, at offset zero of the load.
func (f *fixture) startLoad(target load.Target, tenants ...workload.Tenant) *openLoad {
	started := &openLoad{Run: load.NewRun(f.t.Context(), target, time.Now().Add(warmUpDuration))}
	for _, tenant := range tenants {
		started.AddTenant(f.t.Context(), tenant, func(yield func(time.Duration) bool) {
			for arrival := range tenant.GenerateArrivals(-warmUpDuration, time.Hour) {
				if started.isStopped.Load() || !yield(arrival) {
					return
				}
			}
		})
	}
	started.SleepUntil(f.t.Context(), 0)
	return started
}

func (l *openLoad) finishLoad(ctx context.Context) (histories []measure.History, duration time.Duration) {
	duration = l.GetElapsed()
	l.isStopped.Store(true)
	return l.Finish(ctx), duration
}

// measureNeighbors runs overload while three quiet tenants of the first node commit, and checks their service.
func (f *fixture) measureNeighbors(overload func()) {
	tenants := f.importTenants("neighbor", 3, 1e6, 20)
	transport := &http.Transport{DisableKeepAlives: true}
	target := neighborTarget{Service: f.Service, clients: map[string]*client.Client{}}
	for _, name := range []string{reconnectingNeighbor, largeBodyNeighbor} {
		target.clients[name] = client.New(f.node.URL, f.createToken(name, adminapi.AccessReadWrite), client.Options{Transport: transport})
	}
	running := f.startLoad(target, tenants...)

	var peakMemoryBytes uint64
	var cpuSeconds, healthErrorCount float64
	startCPUSeconds, _ := process.ReadCPUSeconds(f.node.PID())
	startBusySeconds := readBusySeconds(f.t, f.cores.node)
	stopSampling := f.startSampling(100*time.Millisecond, func() {
		// Both reads fail once the node has been killed, which checkNoNodeFenced reports.
		memoryBytes, _ := process.ReadPeakMemory(f.node.PID())
		totalCPUSeconds, _ := process.ReadCPUSeconds(f.node.PID())
		peakMemoryBytes, cpuSeconds = max(peakMemoryBytes, memoryBytes), max(cpuSeconds, totalCPUSeconds-startCPUSeconds)
		response, err := (&http.Client{Transport: transport, Timeout: healthTimeout}).Get(f.node.URL + "/healthz")
		if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			healthErrorCount++
		}
	})
	overload()
	time.Sleep(time.Second) // The release of the overload's resources is measured too.
	stopSampling()
	otherCPUSeconds := readBusySeconds(f.t, f.cores.node) - startBusySeconds - cpuSeconds
	histories, duration := running.finishLoad(f.t.Context())

	f.logFigure("node: peak resident memory %.0f MB, %.2f cores; other processes used %.2f of its cores",
		float64(peakMemoryBytes)/1e6, cpuSeconds/duration.Seconds(), max(0, otherCPUSeconds)/duration.Seconds())
	f.checkFigure(healthErrorCount == 0, "failed health checks: %.0f", healthErrorCount)
	f.checkQuietService(histories, duration)
	f.checkNoNodeFenced()
	f.checkExactRestores(histories...)
}

func (f *fixture) checkQuietService(histories []measure.History, duration time.Duration) {
	summary := measure.Summarize(histories, duration)
	total, latencies := summary.ComputeTotal(), summary.Latencies[workload.ClassSteady]
	f.checkFigure(total.OfferedCount > 0 && total.AcknowledgedCount == total.OfferedCount,
		"neighbor commits: %d of %d in %.0f s, errors %v",
		total.AcknowledgedCount, total.OfferedCount, duration.Seconds(), total.ErrorCounts)
	if latencies == nil {
		return
	}
	f.logFigure("neighbor latency in ms: p50 %.1f, maximum %.1f; p99 before the overload %.1f; generator delay p99 %.1f",
		latencies.GetMilliseconds(50), latencies.GetMilliseconds(100),
		measure.CollectLatencies(histories, workload.ClassSteady, -warmUpDuration, 0).GetMilliseconds(99),
		summary.SchedulingDelays.GetMilliseconds(99))
	f.logFigure("neighbor latency in ms without the start and end of the overload: p99 %.1f",
		measure.CollectLatencies(histories, workload.ClassSteady, edgeDuration, duration-edgeDuration).GetMilliseconds(99))
	f.checkBelow("neighbor commit p99 in ms", latencies.GetMilliseconds(99), maxNeighborLatencyMilliseconds)
	f.checkBelow("neighbor lag in s", float64(summary.ComputeHeadlineLag()), maxNeighborLagSeconds)
}

// TestNoOverload is the control. If it fails, the machine is too busy for the other scenarios.
func TestNoOverload(t *testing.T) {
	startFixture(t, clusterOptions{}).measureNeighbors(func() { time.Sleep(loadDuration) })
}
