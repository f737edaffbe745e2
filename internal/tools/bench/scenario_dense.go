package bench

import (
	"context"
	"log/slog"
	"math"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// activeDuration is how long a tenant stays active, so a fifth of the active ones change each minute.
	activeDuration = 5 * time.Minute
	// The active tenant of rank r, from 1 to denseRankCount, commits maxDenseRate / r^denseRateExponent times a second.
	denseRankCount    = 125
	maxDenseRate      = 200
	denseRateExponent = 1.5
)

// activePeriod is the time in which a tenant commits, relative to the start of the measured interval.
type activePeriod struct {
	tenant   workload.Tenant
	from, to time.Duration
}

// runDense measures nodes with many tenants, of which a changing twentieth is active.
func (t *trial) runDense(ctx context.Context) error {
	t.service.SpreadsTenants = true
	periods, idleNames := t.planDenseLoad()
	slog.Info("creating idle tenants", "count", len(idleNames))
	startTime := time.Now()
	if err := runConcurrently(ctx, idleNames, idleSetupConcurrency, t.createIdleTenant); err != nil {
		return err
	}
	t.result.Metrics.add("creations_per_s", float64(len(idleNames))/time.Since(startTime).Seconds())
	tenants := make([]workload.Tenant, len(periods))
	for index, period := range periods {
		tenants[index] = period.tenant
	}
	if err := runConcurrently(ctx, tenants, idleSetupConcurrency, t.createTenant); err != nil {
		return err
	}
	_, err := t.runLoad(ctx, func(ctx context.Context, run *load.Run) {
		for _, period := range periods {
			run.AddTenant(ctx, period.tenant, period.tenant.GenerateArrivals(period.from, period.to))
		}
	}, t.measureFleet)
	return err
}

// planDenseLoad keeps one of activeTenantInterval tenants active at any time. Once every
// tenant has had its period, the active ones stay active.
func (t *trial) planDenseLoad() (periods []activePeriod, idleNames []string) {
	activeCount := max(1, t.TenantCount/activeTenantInterval)
	for index := range t.TenantCount {
		slot, round := index%activeCount, index/activeCount
		rank := 1 + slot%denseRankCount
		rate := maxDenseRate / math.Pow(float64(rank), denseRateExponent)
		tenant := t.getPopulation().BuildTenant(index, workload.ClassSteady, activeTenantBytes, rate, workload.Burst{})
		phase := activeDuration * time.Duration(slot+1) / time.Duration(activeCount)
		to := -t.WarmUp + phase + time.Duration(round)*activeDuration
		period := activePeriod{tenant: tenant, from: max(-t.WarmUp, to-activeDuration), to: min(to, t.Duration)}
		if index+activeCount >= t.TenantCount {
			period.to = t.Duration
		}
		if period.from < t.Duration {
			periods = append(periods, period)
		} else {
			idleNames = append(idleNames, tenant.Name)
		}
	}
	return periods, idleNames
}
