package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/workload"
)

// action runs beside the load, from the start of the measured interval.
type action func(context.Context, *load.Run) error

// runServerLoad creates the "one server" population and applies its load. The first history is the busy tenant's.
func (t *trial) runServerLoad(ctx context.Context, actions ...action) ([]measure.History, error) {
	tenants := t.getPopulation().BuildServer()
	if err := t.createTenants(ctx, tenants); err != nil {
		return nil, err
	}
	return t.applyLoad(ctx, tenants, actions...)
}

// applyLoad offers the load of tenants, adds its metrics to the result and verifies the backup.
func (t *trial) applyLoad(ctx context.Context, tenants []workload.Tenant, actions ...action) ([]measure.History, error) {
	return t.runLoad(ctx, func(ctx context.Context, run *load.Run) {
		for _, tenant := range tenants {
			run.AddTenant(ctx, tenant, tenant.GenerateArrivals(-t.WarmUp, t.Duration))
		}
	}, actions...)
}

// runLoad is applyLoad for the load that addTenants starts.
func (t *trial) runLoad(
	ctx context.Context, addTenants func(context.Context, *load.Run), actions ...action,
) ([]measure.History, error) {
	warmUpStart := t.StartAt
	if warmUpStart.IsZero() {
		warmUpStart = time.Now()
	} else if delay := time.Since(warmUpStart); delay > 0 {
		return nil, fmt.Errorf("--start-at passed %s before the load generator was ready", delay)
	}
	slog.Info("applying load", "warm_up", t.WarmUp, "duration", t.Duration)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	run := load.NewRun(ctx, t.system, warmUpStart.Add(t.WarmUp))
	addTenants(ctx, run)
	checker := &verifier{trial: t}
	t.result.Load = &LoadReport{Start: run.Start.UTC()}
	var stolenPercent float64 // Another action may add metrics meanwhile.
	measureGenerator := func(ctx context.Context, run *load.Run) (err error) {
		stolenPercent, err = t.measureGenerator(ctx, run)
		return err
	}
	if err := runActions(ctx, run, append(actions, checker.recordExportsUnderLoad, measureGenerator)); err != nil {
		cancel(err)
	}
	t.result.Metrics.add("stolen_cpu_percent", stolenPercent)
	histories := run.Finish(ctx)
	t.result.Load.Summary = measure.Summarize(histories, t.Duration)
	err := context.Cause(ctx)
	if err == nil {
		err = checker.verifyBackup(ctx, histories)
	}
	t.result.Load.ExactRestoreCount = checker.restoreCount.Load()
	t.result.setLoadMetrics(t.Duration)
	return histories, err
}

func runActions(ctx context.Context, run *load.Run, actions []action) error {
	if !run.SleepUntil(ctx, 0) {
		return ctx.Err()
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, current := range actions {
		group.Go(func() error { return current(ctx, run) })
	}
	return group.Wait()
}

func (t *trial) measureGenerator(ctx context.Context, run *load.Run) (stolenPercent float64, _ error) {
	before := process.ReadOwnCPUSeconds()
	machineBefore, beforeErr := process.ReadMachineCPU()
	run.SleepUntil(ctx, t.Duration)
	usedCores := (process.ReadOwnCPUSeconds() - before) / t.Duration.Seconds()
	t.result.Load.Generators = []Generator{{Shard: t.Shard, UsedCores: usedCores, AvailableCores: runtime.GOMAXPROCS(0)}}
	machineAfter, afterErr := process.ReadMachineCPU()
	return machineAfter.ComputeStolenPercent(machineBefore), errors.Join(beforeErr, afterErr)
}
