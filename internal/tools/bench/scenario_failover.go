package bench

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	// minObservedRate is the least rate of each tenant, in transactions a second, where pauses are measured.
	minObservedRate = 5
	// restartInterval is the time from one node's readiness to the stop of the next.
	restartInterval = 2 * time.Second
)

// runObservedLoad is runServerLoad with a busy tenant of SizeBytes, and without idle periods that would hide a pause.
func (t *trial) runObservedLoad(ctx context.Context, actions ...action) ([]measure.History, error) {
	tenants := t.getPopulation().BuildServer()
	tenants[0].SizeBytes = int64(float64(t.SizeBytes) * t.SizeScale)
	for index := range tenants {
		tenants[index].Rate = max(tenants[index].Rate, minObservedRate)
		tenants[index].Burst = workload.Burst{}
	}
	if err := t.createOrMoveTenants(ctx, tenants); err != nil {
		return nil, err
	}
	return t.applyLoad(ctx, tenants, actions...)
}

// createOrMoveTenants reuses the tenants that an earlier run with this seed has left in a running cluster.
func (t *trial) createOrMoveTenants(ctx context.Context, tenants []workload.Tenant) error {
	if t.Cluster != nil {
		err := runConcurrently(ctx, tenants, setupConcurrency, func(ctx context.Context, tenant workload.Tenant) error {
			_, err := t.service.Nodes[0].MoveTenant(ctx, tenant.Name, t.service.Nodes[0].ID)
			return err
		})
		if failure.CodeOf(err) != failure.TenantNotFound {
			return err
		}
	}
	return t.createTenants(ctx, tenants)
}

// restartNodesInTurn stops each node cleanly, starts it again and waits until it is ready.
func (t *trial) restartNodesInTurn(ctx context.Context) error {
	for _, node := range t.service.Cluster.Nodes {
		if err := errors.Join(node.Stop(), node.Start(), node.WaitReady(ctx)); err != nil {
			return err
		}
		contextutil.Sleep(ctx, restartInterval)
	}
	return nil
}

// runMachineLoss fails the first node, unless the cluster was already running. Its operator then does.
func (t *trial) runMachineLoss(ctx context.Context) error {
	var lossTime time.Duration
	histories, err := t.runObservedLoad(ctx, func(ctx context.Context, run *load.Run) error {
		traffic, err := t.measureTraffic(ctx, func() (err error) {
			if t.Cluster == nil && run.SleepUntil(ctx, t.getEventTime()) {
				lossTime = run.GetElapsed()
				err = t.failOwner(ctx, run)
			}
			run.SleepUntil(ctx, t.Duration)
			return err
		})
		t.result.Metrics.add("read_request_count", traffic.countRequests(objectstore.MethodGet))
		return err
	})
	if err != nil {
		return err
	}
	busy := histories[0]
	if t.Cluster != nil {
		if busy.FindOwner(t.Duration) == busy.InitialOwner {
			return errors.New("the busy tenant kept its owner; fail the first node's machine during the measured interval")
		}
		lossTime = busy.FindOutageStart()
	}
	var writableTimes []measure.Number
	for _, history := range histories {
		// The lost node may still answer just after lossTime.
		writableTimes = append(writableTimes,
			history.ComputeTimeToCommit(lossTime+probeInterval)+measure.Number(probeInterval.Seconds()))
	}
	t.result.Metrics.add("every_tenant_writable_s", float64(slices.Max(writableTimes)))
	t.result.Metrics.add("busy_writable_s", float64(writableTimes[0]))
	t.result.Metrics.add("busy_full_rate_s", float64(busy.ComputeTimeToFullRate(lossTime, t.Duration)))
	t.result.Metrics.add("writable_p50_s", float64(measure.ComputePercentile(writableTimes, 50)))
	return nil
}

func (t *trial) failOwner(ctx context.Context, run *load.Run) error {
	owner, startTime := t.service.Cluster.Nodes[0], run.GetElapsed()
	failNode := owner.Kill
	if t.IsLossSilent {
		failNode = owner.Pause
	}
	if err := failNode(); err != nil {
		return err
	}
	t.result.Metrics.add("tail_published_s", t.waitForTail(ctx, run)-startTime.Seconds())
	return ctx.Err()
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
