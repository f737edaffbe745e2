//go:build linux

package overload_test

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	maxRecoveryDuration = 30 * time.Second
	// observedDuration is how long the quiet tenants are measured after maxRecoveryDuration.
	observedDuration = 5 * time.Second
)

// busyTarget is a load.Target that limits the unanswered requests of the busy tenants. Each needs a connection,
// and without a limit the generator would spend its CPU on transactions that it cannot send.
type busyTarget struct {
	*service.Service
	// extraStatements are added to each transaction of a busy tenant.
	extraStatements []workload.Statement
	maxPendingCount int64

	pendingCount, droppedCount atomic.Int64
}

func (b *busyTarget) Commit(ctx context.Context, tenant string, statements []workload.Statement) (uint64, error) {
	if strings.HasPrefix(tenant, "neighbor") {
		return b.Service.Commit(ctx, tenant, statements)
	}
	defer b.pendingCount.Add(-1)
	return b.Service.Commit(ctx, tenant, slices.Concat(b.extraStatements, statements))
}

// limitArrivals drops the arrivals at which maxPendingCount requests are unanswered.
func (b *busyTarget) limitArrivals(ctx context.Context, run *load.Run, arrivals iter.Seq[time.Duration]) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for arrival := range arrivals {
			if run.SleepUntil(ctx, arrival); b.pendingCount.Load() >= b.maxPendingCount {
				b.droppedCount.Add(1)
				continue
			}
			if b.pendingCount.Add(1); !yield(arrival) {
				return
			}
		}
	}
}

// measureCapacity returns the commits per second that a closed loop gets acknowledged.
func (f *fixture) measureCapacity(tenants []workload.Tenant, extraStatements []workload.Statement) float64 {
	const clientCount, duration = 256, 5 * time.Second
	builders := make([]*workload.TransactionBuilder, clientCount)
	for index := range builders {
		builders[index] = workload.NewTransactionBuilder(tenants[index%len(tenants)])
	}
	tally := f.runClients(clientCount, duration, func(ctx context.Context, index int) outcome {
		sequence := rand.Int64N(1e12) // It is below the sequence numbers of an open loop.
		statements := slices.Concat(extraStatements, builders[index].Build(sequence, sequence))
		_, err := f.Commit(ctx, tenants[index%len(tenants)].Name, statements)
		return convertError(err)
	})
	return tally.countOutcomes(outcomeSuccess) / duration.Seconds()
}

// measureRecovery offers the rates of busyTenants for duration, and checks that lag and the service of
// quietTenants are normal after maxRecoveryDuration. It returns the outcomes of busyTenants.
func (f *fixture) measureRecovery(
	target *busyTarget, quietTenants, busyTenants []workload.Tenant, duration time.Duration,
) measure.Group {
	ctx := f.t.Context()
	running := f.startLoad(target, quietTenants...)
	for _, tenant := range busyTenants {
		running.AddTenant(ctx, tenant, target.limitArrivals(ctx, running.Run, tenant.GenerateArrivals(0, duration)))
	}
	running.SleepUntil(ctx, duration+maxRecoveryDuration+observedDuration)
	histories, totalDuration := running.finishLoad(ctx)

	busySummary := measure.Summarize(histories[len(quietTenants):], totalDuration)
	busy, quiet := busySummary.ComputeTotal(), measure.Summarize(histories[:len(quietTenants)], totalDuration).ComputeTotal()
	sentCount := busy.OfferedCount - busy.ErrorCounts[measure.CodeNotSent]
	busy.OfferedCount += target.droppedCount.Load()
	f.logFigure("busy tenants per s: %.0f offered, %.0f sent, %.0f acknowledged; errors %v; lag %.1f s; generator delay p99 %.0f ms",
		float64(busy.OfferedCount)/duration.Seconds(), float64(sentCount)/duration.Seconds(),
		float64(busy.AcknowledgedCount)/duration.Seconds(), busy.ErrorCounts, busySummary.ComputeHeadlineLag(),
		busySummary.SchedulingDelays.GetMilliseconds(99))
	f.logFigure("quiet tenants: %d of %d commits, errors %v", quiet.AcknowledgedCount, quiet.OfferedCount, quiet.ErrorCounts)
	f.logFigure("fencing events and exits: %d", len(f.listFencingEvents()))
	f.checkBelow("seconds until lag is under 2 s", float64(measure.ComputeRecoveryTime(histories, duration, measure.PromisedLag)),
		maxRecoveryDuration.Seconds())

	// Without commits there is no lag, so a cluster that refuses everything must fail here.
	var offeredCount, promptCount int
	for _, history := range histories {
		for attempt := range history.Attempts.All() {
			if attempt.Scheduled >= duration+maxRecoveryDuration {
				offeredCount++
				if attempt.IsAcknowledged() && attempt.Finished-attempt.Scheduled < time.Second {
					promptCount++
				}
			}
		}
	}
	f.checkFigure(offeredCount > 0 && promptCount == offeredCount,
		"commits within 1 s after the recovery: %d of %d", promptCount, offeredCount)
	if !f.t.Failed() { // Each export from a cluster that has not recovered would last until its timeout.
		f.checkExactRestores(histories...)
	}
	return busy
}

// TestTenTimesCapacity measures the capacity of the first node, and offers it ten times that rate for a minute.
func TestTenTimesCapacity(t *testing.T) {
	const tenantCount, overloadFactor, duration = 50, 10, time.Minute
	for _, scenario := range []struct {
		name            string
		options         clusterOptions
		extraStatements []workload.Statement
	}{
		{name: "two_cores"},
		{name: "single_core", options: clusterOptions{isSingleCore: true}},
		// A node cannot even read ten times its capacity of cheap transactions, but it can of these.
		{name: "costly_transactions", extraStatements: []workload.Statement{{SQL: generateSeries(10_000) + "SELECT count(*) FROM series"}}},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, scenario.options)
			quietTenants, busyTenants := f.importTenants("neighbor", 3, 1e6, 20), f.importTenants("offender", tenantCount, 1e6, 0)
			capacity := f.measureCapacity(busyTenants, scenario.extraStatements)
			f.checkAtLeast("capacity in commits per s", capacity, 10)
			for index := range busyTenants {
				busyTenants[index].Rate = overloadFactor * capacity / tenantCount
			}
			// The limit is above the default of max_requests.
			target := &busyTarget{Service: f.Service, extraStatements: scenario.extraStatements, maxPendingCount: 9000}
			busy := f.measureRecovery(target, quietTenants, busyTenants, duration)
			f.checkAtLeast("offered load over capacity", float64(busy.OfferedCount)/duration.Seconds()/capacity, overloadFactor*0.98)
			f.checkAtLeast("commits refused by the node", float64(busy.ErrorCounts["rate_limited"]+busy.ErrorCounts["unavailable"]), 1)
			f.checkFigure(f.node.IsRunning(), "the node is running: %t", f.node.IsRunning())
		})
	}
}

// TestFiftyNodesOnOneCore makes the store slow for want of CPU, which retries and hedges then also consume.
func TestFiftyNodesOnOneCore(t *testing.T) {
	const nodeCount, duration, steadyRate, burstRate = 50, time.Minute, 60.0, 1500.0
	f := startFixture(t, clusterOptions{nodeCount: nodeCount, isSingleCore: true})
	f.SpreadsTenants, f.PollInterval = true, 500*time.Millisecond // The polls use the same core.
	quietTenants, busyTenants := f.importTenants("neighbor", 3, 1e5, 1), f.importTenants("offender", 2*nodeCount, 1e5, 0)
	var owners []string
	for index := range busyTenants {
		busyTenants[index].Rate = steadyRate / float64(len(busyTenants))
		busyTenants[index].Burst = workload.Burst{Period: duration, Duration: duration / 3, Rate: burstRate / float64(len(busyTenants))}
		owners = append(owners, f.GetOwner(busyTenants[index].Name))
	}
	slices.Sort(owners)
	f.checkAtLeast("nodes with a busy tenant", float64(len(slices.Compact(owners))), nodeCount/2)
	// The limit is what the generator's ephemeral ports and descriptors permit.
	busy := f.measureRecovery(&busyTarget{Service: f.Service, maxPendingCount: 18_000}, quietTenants, busyTenants, duration)
	f.checkAtLeast("commits acknowledged", float64(busy.AcknowledgedCount), nodeCount)
}
