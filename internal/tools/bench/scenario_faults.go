package bench

import (
	"context"
	"errors"
	"math"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// maxRestartDowntime is how long the process stays down, and how long uploads count once all is published.
	maxRestartDowntime = 5 * time.Second
	probeInterval      = 100 * time.Millisecond
)

func (t *trial) runOutage(ctx context.Context) error {
	start, end := t.getEventTime(), time.Duration(0)
	t.Duration += t.OutageDuration
	histories, err := t.runServerLoad(ctx, func(ctx context.Context, run *load.Run) error {
		run.SleepUntil(ctx, start)
		if err := t.system.SetStoreFaults(ctx, emulator.Rule{Fault: emulator.FaultUnavailable}); err != nil {
			return err
		}
		run.SleepUntil(ctx, start+t.OutageDuration)
		end = run.GetElapsed()
		return t.system.SetStoreFaults(ctx)
	})
	if err != nil {
		return err
	}
	t.result.Metrics.add("outage_recovery_s", float64(measure.ComputeRecoveryTime(histories, end, measure.PromisedLag)))
	return nil
}

// runRestart restarts the process when the load has ended, so that no new commit adds to the upload.
func (t *trial) runRestart(ctx context.Context) error {
	downtime := min(maxRestartDowntime, t.Duration/4)
	killTime := t.Duration
	if t.service == nil {
		killTime -= downtime // An application continues to write while Litestream is down.
	}
	restartTime := killTime + downtime
	_, err := t.runServerLoad(ctx, func(ctx context.Context, run *load.Run) error {
		run.SleepUntil(ctx, killTime)
		if err := t.system.Kill(); err != nil {
			return err
		}
		run.SleepUntil(ctx, restartTime)
		traffic, err := t.measureTraffic(ctx, func() error {
			if err := t.system.Restart(ctx); err != nil {
				return err
			}
			run.WaitPublished(ctx)
			t.result.Metrics.add("restart_to_published_s", (run.GetElapsed() - restartTime).Seconds())
			contextutil.Sleep(ctx, downtime)
			return nil
		})
		if err == nil {
			t.result.Metrics.addUploads(traffic, "after_restart_mb", 1e6)
		}
		return err
	})
	return err
}

func (t *trial) runMachineLoss(ctx context.Context) error {
	var lossTime time.Duration
	histories, err := t.runServerLoad(ctx, func(ctx context.Context, run *load.Run) error {
		run.SleepUntil(ctx, t.getEventTime())
		if err := t.service.Kill(); err != nil {
			return err
		}
		lossTime = run.GetElapsed()
		erased := make(chan error)
		go func() { erased <- t.service.Cluster.Nodes[0].EraseDisk() }()
		t.result.Metrics.add("tail_published_s", t.waitForTail(ctx, run)-lossTime.Seconds())
		return errors.Join(<-erased, ctx.Err())
	})
	if err != nil {
		return err
	}
	var writableTimes []measure.Number
	for _, history := range histories {
		if history.Class == workload.ClassSteady {
			writableTimes = append(writableTimes, history.ComputeTimeToCommit(lossTime))
		}
	}
	t.result.Metrics.addDistribution("steady_writable", writableTimes)
	t.result.Metrics.add("busy_writable_s", float64(histories[0].ComputeTimeToCommit(lossTime)))
	return nil
}

// waitForTail returns the time, in seconds, at which the store alone held the busy tenant's last
// commit on the lost node, or infinity if it did not before the end of the load.
func (t *trial) waitForTail(ctx context.Context, run *load.Run) float64 {
	contextutil.Sleep(ctx, probeInterval) // Responses may still be in the socket buffers.
	busy := run.ListTenants()[0]
	lastTxid := busy.GetAcknowledgedTxid()
	for run.GetElapsed() < t.Duration && contextutil.Sleep(ctx, probeInterval) {
		if txid, err := t.service.ReadStoredTxid(ctx, busy.Name); err == nil && txid >= lastTxid {
			return run.GetElapsed().Seconds()
		}
	}
	return math.Inf(1)
}
