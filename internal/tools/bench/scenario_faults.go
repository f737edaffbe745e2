package bench

import (
	"context"
	"fmt"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	// maxRestartDowntime is how long Litestream stays down, and how long uploads count once all is published.
	maxRestartDowntime = 5 * time.Second
	// nodeDowntime is short enough for a node to keep its tenants.
	nodeDowntime  = time.Second
	probeInterval = 100 * time.Millisecond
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

// runRestart restarts each node in turn under load. It then kills the owner when
// the load has ended, so that no new commit adds to the upload.
func (t *trial) runRestart(ctx context.Context) error {
	downtime := min(maxRestartDowntime, t.Duration/4)
	killTime, restartTime := t.Duration, t.Duration+nodeDowntime
	if t.service == nil {
		// An application continues to write while Litestream is down.
		killTime, restartTime = t.Duration-downtime, t.Duration
	}
	var rollingEnd time.Duration
	histories, err := t.runObservedLoad(ctx, func(ctx context.Context, run *load.Run) error {
		if t.service != nil {
			if err := t.restartNodesInTurn(ctx); err != nil {
				return err
			}
			if rollingEnd = run.GetElapsed(); rollingEnd+restartInterval > killTime {
				return fmt.Errorf("the rolling restart took %s, so --duration is too short", rollingEnd)
			}
		}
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
	if err == nil && t.service != nil {
		var pauses []measure.Number
		for _, history := range histories {
			pauses = append(pauses, history.FindLongestPause(rollingEnd).GetSeconds())
		}
		t.result.Metrics.addDistribution("rolling_restart_pause", pauses)
	}
	return err
}
