package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/bench/load"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/bench/process"
	"bilberry.dev/bilberry/internal/tools/bench/service"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	zoneCount = 3
	// By default one of activeTenantInterval tenants commits during the loss, at minObservedRate.
	activeTenantInterval = 20
	activeTenantBytes    = 2e6
	// idleSetupConcurrency is high because a creation mostly waits for the store.
	idleSetupConcurrency = 256
	ownerPollInterval    = 500 * time.Millisecond
	// lossDelay is the time from the start of the measured interval to the loss.
	lossDelay = time.Second
)

// runZoneLoss freezes every node of one of three failure domains.
func (t *trial) runZoneLoss(ctx context.Context) error {
	if t.NodeCount < 2*zoneCount {
		return failure.Errorf(failure.InvalidRequest, "--nodes is %d, expected at least %d", t.NodeCount, 2*zoneCount)
	}
	t.service.SpreadsTenants = true
	return t.runSilentLoss(ctx, func(nodeIndex int) bool { return nodeIndex%zoneCount == 0 })
}

// runDenseLoss freezes the first node, which owns every tenant.
func (t *trial) runDenseLoss(ctx context.Context) error {
	if t.NodeCount < 4 {
		return failure.Errorf(failure.InvalidRequest, "--nodes is %d, expected at least 4", t.NodeCount)
	}
	return t.runSilentLoss(ctx, func(nodeIndex int) bool { return nodeIndex == 0 })
}

// runSilentLoss checks every acknowledged write: an active tenant's in its restore, and an idle tenant's by a query.
func (t *trial) runSilentLoss(ctx context.Context, isLost func(nodeIndex int) bool) error {
	var active []workload.Tenant
	var idleNames []string
	for index := range t.TenantCount {
		tenant := t.getPopulation().BuildTenant(index, workload.ClassSteady, activeTenantBytes, minObservedRate, workload.Burst{})
		if index*t.ActivePercent%100 < t.ActivePercent {
			active = append(active, tenant)
		} else {
			idleNames = append(idleNames, tenant.Name)
		}
	}
	if err := runConcurrently(ctx, idleNames, idleSetupConcurrency, t.createIdleTenant); err != nil {
		return err
	}
	if err := t.createTenants(ctx, active); err != nil {
		return err
	}
	loss := &silentLoss{trial: t, lostNodes: map[string]*devcluster.Process{}}
	for index, node := range t.service.Cluster.Nodes {
		if isLost(index) {
			loss.lostNodes[node.ID] = node
		} else {
			loss.survivors = append(loss.survivors, t.service.Nodes[index])
		}
	}
	t.VerifyCount = len(active)
	histories, err := t.applyLoad(ctx, active, loss.failNodes)
	if err != nil {
		return err
	}
	loss.addRecoveryTimes(histories)
	return runConcurrently(ctx, idleNames, t.scaleConcurrency(setupConcurrency), loss.checkIdleTenant)
}

func (t *trial) createIdleTenant(ctx context.Context, name string) error {
	entry := t.service.ChooseNode()
	_, err := entry.CreateTenant(ctx, name, adminapi.CreateRequest{})
	if err == nil && !t.service.SpreadsTenants {
		// A move is refused while another task of the new tenant runs, and times out on a saturated machine.
		_, err = backoff.Retry(ctx, func() (adminapi.TenantStatus, error) {
			return entry.MoveTenant(ctx, name, t.service.Nodes[0].ID)
		}, backoff.WithMaxElapsedTime(operationTimeout))
	}
	if err == nil {
		_, err = entry.ExecuteSQL(ctx, name, fmt.Sprintf("CREATE TABLE %q(payload)", name))
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	return nil
}

type silentLoss struct {
	*trial
	lostNodes map[string]*devcluster.Process
	survivors []*service.Node
	lossTime  time.Duration
}

// failNodes freezes the lost nodes. After three quarters of the run one of them resumes, and the others are killed.
func (l *silentLoss) failNodes(ctx context.Context, run *load.Run) error {
	run.SleepUntil(ctx, lossDelay)
	lostTenantCount := l.TenantCount - l.countSurvivingTenants(ctx)
	cpuBefore := l.readSurvivorCPUSeconds()
	traffic, err := l.measureTraffic(ctx, func() (err error) {
		l.lossTime = run.GetElapsed()
		// Pause waits until its process has stopped, which on a busy machine would spread the loss over many seconds.
		for _, node := range l.lostNodes {
			err = errors.Join(err, node.Signal(syscall.SIGSTOP))
		}
		for _, node := range l.lostNodes {
			err = errors.Join(err, node.Pause())
		}
		l.result.Metrics.add("all_owned_s", l.waitUntilAllOwned(ctx, run))
		return err
	})
	if err != nil {
		return err
	}
	metrics := &l.result.Metrics
	metrics.add("survivor_cpu_s", l.readSurvivorCPUSeconds()-cpuBefore)
	metrics.add("lost_tenant_count", float64(lostTenantCount))
	metrics.add("reads_per_lost_tenant", traffic.countRequests(objectstore.MethodGet)/float64(lostTenantCount))
	metrics.add("writes_per_lost_tenant", traffic.countRequests(objectstore.MethodPut)/float64(lostTenantCount))
	metrics.add("throttled_request_count", float64(traffic.after.Throttled-traffic.before.Throttled))
	run.SleepUntil(ctx, l.getResumeTime())
	for _, node := range l.lostNodes {
		if node == l.service.Cluster.Nodes[0] {
			err = errors.Join(err, node.Resume())
		} else {
			err = errors.Join(err, node.Kill())
		}
	}
	return err
}

func (l *silentLoss) readSurvivorCPUSeconds() (total float64) {
	for _, node := range l.service.Cluster.Nodes {
		if l.lostNodes[node.ID] == nil {
			seconds, _ := process.ReadCPUSeconds(node.PID()) // The exit of a node is logged.
			total += seconds
		}
	}
	return total
}

func (l *silentLoss) getResumeTime() time.Duration { return l.Duration * 3 / 4 }

// waitUntilAllOwned returns the seconds since the loss, or infinity. It sends no request that would hasten a claim.
func (l *silentLoss) waitUntilAllOwned(ctx context.Context, run *load.Run) float64 {
	for run.GetElapsed() < l.getResumeTime() && contextutil.Sleep(ctx, ownerPollInterval) {
		if l.countSurvivingTenants(ctx) == l.TenantCount {
			return (run.GetElapsed() - l.lossTime).Seconds()
		}
	}
	return math.Inf(1)
}

func (l *silentLoss) countSurvivingTenants(ctx context.Context) int {
	var count atomic.Int64
	var polls sync.WaitGroup
	for _, node := range l.survivors {
		polls.Go(func() {
			positions, _ := node.GetPositions(ctx) // After an error the count is too low, and the next poll repeats it.
			count.Add(int64(len(positions)))
		})
	}
	polls.Wait()
	return int(count.Load())
}

func (l *silentLoss) addRecoveryTimes(histories []measure.History) {
	var writableTimes, fullRateTimes []measure.Number
	for _, history := range histories {
		if l.lostNodes[history.InitialOwner] != nil {
			// A lost node may still answer just after lossTime.
			writableTimes = append(writableTimes,
				history.ComputeTimeToCommit(l.lossTime+probeInterval)+measure.Number(probeInterval.Seconds()))
		}
		fullRateTimes = append(fullRateTimes, history.ComputeTimeToFullRate(l.lossTime, l.Duration))
	}
	l.result.Metrics.addDistribution("active_writable", writableTimes)
	l.result.Metrics.addDistribution("full_rate", fullRateTimes)
}

func (l *silentLoss) checkIdleTenant(ctx context.Context, name string) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		_, err := l.survivors[rand.IntN(len(l.survivors))].ExecuteSQL(ctx, name, fmt.Sprintf("SELECT * FROM %q", name))
		if err != nil && failure.CodeOf(err) != failure.Unavailable {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(operationTimeout))
	if err != nil {
		return fmt.Errorf("read the acknowledged table of %s: %w", name, err)
	}
	return nil
}
