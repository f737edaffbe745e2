package bench

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const idleTenantBytes = 2e6

func (t *trial) runIdle(ctx context.Context) error {
	owner := t.service.Nodes[0]
	for _, replica := range t.service.Nodes[1:] {
		// A drained node receives no tenant and remains a log replica, which its drain reports as a conflict.
		if _, err := replica.DrainNode(ctx, replica.ID); err != nil && failure.CodeOf(err) != failure.Conflict {
			return err
		}
	}
	empty, err := t.service.ReadLiveResources(ctx, owner)
	if err != nil {
		return err
	}
	tenants := make([]workload.Tenant, t.TenantCount)
	for index := range tenants {
		tenants[index] = t.getPopulation().BuildTenant(index, workload.ClassDormant, idleTenantBytes, 0, workload.Burst{})
	}
	if err := t.createTenants(ctx, tenants); err != nil {
		return err
	}
	checks, err := t.commitToEach(ctx, tenants)
	if err != nil {
		return err
	}
	if err := t.measureIdleNode(ctx, empty); err != nil {
		return err
	}
	if err := t.measureIdleRestart(ctx, tenants); err != nil {
		return err
	}
	return t.runChecks(ctx, checks[:min(len(checks), t.VerifyCount)])
}

func (t *trial) commitToEach(ctx context.Context, tenants []workload.Tenant) (checks []restoreCheck, err error) {
	var mutex sync.Mutex
	err = runConcurrently(ctx, tenants, setupConcurrency, func(ctx context.Context, tenant workload.Tenant) error {
		check, err := t.commitOnce(ctx, tenant)
		mutex.Lock()
		defer mutex.Unlock()
		checks = append(checks, check)
		return err
	})
	return checks, err
}

func (t *trial) measureIdleNode(ctx context.Context, empty service.Resources) error {
	slog.Info("leaving the tenants idle", "warm_up", t.WarmUp, "duration", t.Duration)
	contextutil.Sleep(ctx, t.WarmUp)
	traffic, err := t.measureTraffic(ctx, func() error {
		contextutil.Sleep(ctx, t.Duration)
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	idle, err := t.service.ReadLiveResources(ctx, t.service.Nodes[0])
	if err != nil {
		return err
	}
	metrics, tenantCount := &t.result.Metrics, float64(t.TenantCount)
	metrics.addRequestRates(traffic, t.Duration)
	metrics.addUploads(traffic, "kb_per_s", 1e3*t.Duration.Seconds())
	metrics.add("live_memory_kb_per_tenant", (idle.HeapBytes+idle.StackBytes-empty.HeapBytes-empty.StackBytes)/1e3/tenantCount)
	metrics.add("resident_memory_kb_per_tenant", (idle.ResidentBytes-empty.ResidentBytes)/1e3/tenantCount)
	metrics.add("resident_memory_mb", idle.ResidentBytes/1e6)
	metrics.add("descriptor_count", idle.DescriptorCount)
	return nil
}

func (t *trial) measureIdleRestart(ctx context.Context, tenants []workload.Tenant) error {
	start := time.Now()
	if err := t.service.Restart(ctx); err != nil {
		return err
	}
	t.result.Metrics.add("restart_to_ready_s", time.Since(start).Seconds())
	if _, err := t.commitToEach(ctx, tenants); err != nil {
		return err
	}
	t.result.Metrics.add("restart_to_all_written_s", time.Since(start).Seconds())
	return nil
}
