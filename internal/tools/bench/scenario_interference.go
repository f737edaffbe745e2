package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const busyLoopsPerCore = 2

// getEventTime returns when a scenario starts its snapshot, bulk transaction or fault.
func (t *trial) getEventTime() time.Duration { return min(measure.WindowDuration, t.Duration/4) }

func (t *trial) runDuringSnapshot(ctx context.Context) error {
	start, end := t.getEventTime(), time.Duration(0)
	histories, err := t.runServerLoad(ctx, func(ctx context.Context, run *load.Run) error {
		run.SleepUntil(ctx, start)
		_, err := t.service.Nodes[0].SnapshotTenant(ctx, run.ListTenants()[0].Name)
		end = run.GetElapsed()
		return err
	})
	if err != nil {
		return err
	}
	t.result.Metrics.add("snapshot_s", (end - start).Seconds())
	t.result.Metrics.addHistogram("busy_latency_during_snapshot", measure.CollectLatencies(histories, workload.ClassBusy, start, end))
	return nil
}

func (t *trial) runBulk(ctx context.Context) error {
	population := t.getPopulation()
	tenants := population.BuildServer()
	population.Workload = workload.NewBulk(t.SizeBytes)
	neighbor := population.BuildTenant(len(tenants), workload.ClassBulk, 10e6, 0, workload.Burst{})
	if err := t.createTenants(ctx, append(slices.Clone(tenants), neighbor)); err != nil {
		return err
	}
	histories, err := t.applyLoad(ctx, tenants, func(_ context.Context, run *load.Run) error {
		run.AddTenant(ctx, neighbor, slices.Values([]time.Duration{t.getEventTime()}))
		return nil
	})
	if err != nil {
		return err
	}
	bulk := histories[len(tenants)]
	commit := slices.Collect(bulk.Attempts.All())[0]
	if !commit.IsAcknowledged() {
		return fmt.Errorf("the bulk transaction failed with code %s", commit.ErrorCode)
	}
	lagSeconds := min(float64(bulk.ComputeLag(commit)), t.Duration.Seconds())
	published := commit.Finished + time.Duration(lagSeconds*float64(time.Second))
	t.result.Metrics.addHistogram("busy_latency_during_bulk", measure.CollectLatencies(histories, workload.ClassBusy, commit.Scheduled, published))
	return nil
}

func (t *trial) runCPUStarvation(ctx context.Context) error {
	if t.CoreCount == 0 {
		return errors.New("--cores must be at least 1")
	}
	// The loop ends by itself if this process is killed.
	arguments := process.RestrictToCores(t.CoreCount, "sh", "-c", "while kill -0 $PPID; do :; done")
	commands := slices.Repeat([][]string{arguments}, busyLoopsPerCore*t.CoreCount)
	_, err := t.runServerLoad(ctx, func(ctx context.Context, _ *load.Run) error {
		ctx, cancel := context.WithTimeout(ctx, t.Duration)
		defer cancel()
		return runConcurrently(ctx, commands, len(commands), func(ctx context.Context, command []string) error {
			if err := exec.CommandContext(ctx, command[0], command[1:]...).Run(); ctx.Err() == nil {
				return errors.Join(errors.New("a competing process exited early"), err)
			}
			return nil
		})
	})
	return err
}
