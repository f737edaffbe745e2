package bench

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	newTenantBytes     = 2e6
	newTenantRate      = 5
	newTenantDuration  = 10 * time.Second
	maxForkSourceBytes = 100e6
	operationTimeout   = time.Minute
)

func (t *trial) runFleet(ctx context.Context) error {
	t.service.SpreadsTenants = true
	fleet := t.getPopulation().BuildFleet()
	var assigned []workload.Tenant
	var totalBytes int64
	for index := range fleet {
		fleet[index].SizeBytes = min(fleet[index].SizeBytes, t.SizeBytes)
		totalBytes += fleet[index].SizeBytes
		if t.Shard.includesIndex(index) {
			assigned = append(assigned, fleet[index])
		}
	}
	slog.Info("fleet", "tenants", len(fleet), "total_gb", float64(totalBytes)/1e9)
	t.recordsTransfers = true
	switch t.Phase {
	case PhaseAssign:
		return t.writeOwners(ctx, fleet)
	case PhasePrepare:
		err := t.createTenants(ctx, assigned)
		t.result.Metrics.addTransfers(t.result.Transfers)
		return err
	case PhaseAll:
		if err := t.createTenants(ctx, assigned); err != nil {
			return err
		}
	}
	tenants, err := t.findShardTenants(ctx, fleet)
	if err != nil {
		return err
	}
	// The load of a new tenant outlasts the action that adds it, and so needs the outer context.
	actions := []action{func(_ context.Context, run *load.Run) error { return t.addNewTenants(ctx, run, tenants) }}
	if t.Shard.Number == 1 {
		actions = append(actions, t.measureFleet)
	}
	_, err = t.applyLoad(ctx, tenants, actions...)
	return err
}

// addNewTenants forks and creates tenants in an open loop, and gives each a short period of load.
func (t *trial) addNewTenants(ctx context.Context, run *load.Run, tenants []workload.Tenant) error {
	sources := slices.DeleteFunc(slices.Clone(tenants), func(tenant workload.Tenant) bool { return tenant.SizeBytes > maxForkSourceBytes })
	arrivals := workload.Tenant{Seed: t.Seed + uint64(t.Shard.Number), Rate: (t.ForkRate + t.CreateRate) / float64(t.Shard.Count)}
	var mutex sync.Mutex
	var operations sync.WaitGroup
	defer operations.Wait()
	for scheduled := range arrivals.GenerateArrivals(0, t.Duration) {
		if !run.SleepUntil(ctx, scheduled) {
			return ctx.Err()
		}
		operations.Go(func() {
			tenant, kind, err := t.forkOrCreateTenant(ctx, sources)
			now := run.GetElapsed()
			operation := Operation{Kind: kind, StartSeconds: scheduled.Seconds(), DurationSeconds: (now - scheduled).Seconds()}
			if err != nil {
				slog.Warn("an operation failed", "kind", kind, "error", err)
				operation.ErrorCode = string(failure.CodeOf(err))
			} else {
				run.AddTenant(ctx, tenant, tenant.GenerateArrivals(now, min(now+newTenantDuration, t.Duration)))
			}
			mutex.Lock()
			defer mutex.Unlock()
			t.result.Load.Operations = append(t.result.Load.Operations, operation)
		})
	}
	return nil
}

func (t *trial) forkOrCreateTenant(ctx context.Context, sources []workload.Tenant) (tenant workload.Tenant, kind string, err error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	// A random index gives a name that no other shard or run uses.
	tenant = t.getPopulation().BuildTenant(rand.Int(), workload.ClassNew, newTenantBytes, newTenantRate, workload.Burst{})
	if len(sources) == 0 || rand.Float64()*(t.ForkRate+t.CreateRate) < t.CreateRate {
		return tenant, "create", t.createTenant(ctx, tenant)
	}
	source := sources[rand.IntN(len(sources))]
	tenant.SizeBytes = source.SizeBytes
	return tenant, "fork", t.service.CallReachableNode(t.service.ChooseNode(), func(node *service.Node) error {
		status, err := node.ForkTenant(ctx, source.Name, tenant.Name, chain.Point{})
		t.service.SetOwner(tenant.Name, status.Owner)
		return err
	})
}

// measureFleet adds the figures of the whole cluster. A fault that prevents this does not end the run.
func (t *trial) measureFleet(ctx context.Context, run *load.Run) error {
	var nodes sync.WaitGroup
	nodes.Go(func() { t.measureNodes(ctx, run, t.service.Nodes) })
	traffic, err := t.measureTraffic(ctx, func() error {
		run.SleepUntil(ctx, t.Duration)
		return ctx.Err()
	})
	nodes.Wait()
	if err != nil {
		slog.Warn("the store's traffic is unknown", "error", err)
		return nil
	}
	t.result.Metrics.addRequestRates(traffic, t.Duration)
	t.result.Metrics.addUploads(traffic, "mb_per_s", 1e6*t.Duration.Seconds())
	t.result.Metrics.add("throttled_request_count", float64(traffic.after.Throttled-traffic.before.Throttled))
	t.result.Metrics.add("request_dollars_per_month", traffic.computeRequestCost()*secondsPerMonth/t.Duration.Seconds())
	return nil
}
