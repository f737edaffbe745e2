package lifecycle_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// sampleDistance separates a sample from the commits around it by more than the clocks' resolution.
const sampleDistance = 3 * time.Second

// timeline commits rows, and remembers which txid was the latest at true times in between.
type timeline struct {
	*fixture
	// skipped is how long the monotonic clocks have stood still. True time is ahead of simulated time by that.
	skipped time.Duration
	samples []timeSample
}

type timeSample struct {
	trueTime chain.Time
	txid     chain.Txid
}

func runTimeline(t *testing.T, nodeCount int, scenario func(*timeline)) {
	settings := config.Default()
	settings.LogReplicas = min(settings.LogReplicas, nodeCount-1)
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: nodeCount}, func(f *fixture) {
		f.createTenant(1)
		scenario(&timeline{fixture: f})
	})
}

func (l *timeline) commitRows(count int) {
	for range count {
		l.insertRows(1)
		txid := l.waitForStatus().CommitTxid
		time.Sleep(sampleDistance)
		l.samples = append(l.samples, timeSample{chain.Now().Add(l.skipped), txid})
		time.Sleep(sampleDistance)
	}
}

// setClockErrors makes the wall clocks of all nodes and of the store differ from true time.
func (l *timeline) setClockErrors(nodeError, storeError time.Duration) {
	for _, machine := range l.Machines {
		machine.SetClockOffset(l.skipped + nodeError)
	}
	l.SetStoreClockOffset(l.skipped + storeError)
}

func (l *timeline) restartAllNodes(whileDown func()) {
	var releases []func()
	for _, machine := range l.Machines {
		releases = append(releases, machine.KeepDown())
		machine.Kill()
	}
	whileDown()
	for _, release := range releases {
		release()
	}
	for _, machine := range l.Machines {
		l.waitUntilReady(machine)
	}
	l.waitForStatus()
}

// checkSample requires the right txid or a range that holds it, from the cluster and from the store alone.
func (l *timeline) checkSample(sample timeSample) (isExact bool) {
	l.t.Helper()
	point := chain.AtTime(sample.trueTime)
	receipt, clusterErr := l.admin.ResolvePoint(l.ctx, name, point)
	result, storeErr := l.restorePoint(point)
	require.Equal(l.t, failure.CodeOf(clusterErr), failure.CodeOf(storeErr), "%v, %v", clusterErr, storeErr)
	if clusterErr == nil {
		require.Equal(l.t, sample.txid, receipt.Txid, point.String())
		require.Equal(l.t, sample.txid, result.Position.Txid, point.String())
		return true
	}
	if refusal := failure.From(clusterErr); refusal.Code == failure.TimestampUncertain {
		require.NotNil(l.t, refusal.ToTxid, "the owner knows its last commit")
	}
	for _, err := range []error{clusterErr, storeErr} {
		if failure.CodeOf(err) == failure.NotBackedUp {
			continue
		}
		l.requireCode(failure.TimestampUncertain, err)
		refusal, _ := errors.AsType[*failure.Error](err)
		if refusal.ToTxid == nil {
			require.ErrorContains(l.t, err, "or a later one that is not backed up yet")
		}
		require.True(l.t, *refusal.FromTxid <= sample.txid && (refusal.ToTxid == nil || sample.txid <= *refusal.ToTxid),
			"expected txid %d: %v", sample.txid, err)
	}
	return false
}

func (l *timeline) countInexactSamples() (count int) {
	l.t.Helper()
	for _, sample := range l.samples {
		if !l.checkSample(sample) {
			count++
		}
	}
	return count
}

func (l *timeline) describeProblems() string {
	health, err := l.connect(l.owner).GetHealth(l.ctx)
	require.NoError(l.t, err)
	return strings.Join(health.Problems, "; ")
}

func TestClockFaultNeverSelectsAnotherCommit(t *testing.T) {
	const step = 10 * time.Minute
	suspend := func(duration time.Duration) func(*timeline) {
		return func(l *timeline) {
			l.samples = append(l.samples, timeSample{chain.Now().Add(duration / 2), l.waitForStatus().CommitTxid})
			l.skipped += duration
			l.setClockErrors(0, 0)
		}
	}
	startWith := func(nodeError, storeError time.Duration) func(*timeline) {
		return func(l *timeline) { l.restartAllNodes(func() { l.setClockErrors(nodeError, storeError) }) }
	}
	// The wall and monotonic clocks of every node lose lossPerCommit between two commits.
	slew := func(lossPerCommit time.Duration) func(*timeline) {
		return func(l *timeline) {
			for range 30 {
				l.skipped += lossPerCommit
				l.SetStoreClockOffset(l.skipped)
				l.commitRows(1)
			}
		}
	}
	for label, fault := range map[string]struct {
		nodeCount int
		inject    func(*timeline)
		problem   string
	}{
		"single node is suspended": {1, suspend(5 * time.Second), ""},
		"all nodes are suspended":  {3, suspend(time.Minute), ""},
		"single node is paused": {1, func(l *timeline) {
			l.skipped += 20 * time.Second
			l.SetStoreClockOffset(l.skipped)
		}, "commit times are uncertain"},
		"all nodes are paused":        {3, func(l *timeline) { l.pauseMachines(20 * time.Second) }, "commit times are uncertain"},
		"single node runs slow":       {1, slew(300 * time.Millisecond), "commit times are uncertain"},
		"all nodes run fast":          {3, slew(-300 * time.Millisecond), "commit times are uncertain"},
		"node and store step forward": {1, func(l *timeline) { l.setClockErrors(step, step) }, ""},
		"node and store step back":    {1, func(l *timeline) { l.setClockErrors(-step, -step) }, "a clock was ahead"},
		"every machine steps forward": {3, func(l *timeline) { l.setClockErrors(step, step) }, ""},
		"store is ahead at a start":   {3, startWith(0, step), "commit times are uncertain"},
		"node is behind at a start":   {1, startWith(-time.Minute, 0), "commit times are uncertain"},
		"store is behind at a start": {1, func(l *timeline) {
			l.restartAllNodes(func() {
				time.Sleep(time.Minute)
				l.setClockErrors(0, -20*time.Second)
			})
		}, "commit times are uncertain"},
		"nodes are ahead at a start": {3, startWith(step, 0), "commit times are uncertain"},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, fault.nodeCount, func(l *timeline) {
				l.commitRows(2)
				time.Sleep(step + time.Minute)
				l.commitRows(1)
				fault.inject(l)
				l.commitRows(5)
				l.countInexactSamples()
				require.Contains(l.t, l.describeProblems(), fault.problem)

				l.setClockErrors(0, 0)
				l.commitRows(3)
				l.countInexactSamples()
				time.Sleep(step + time.Minute)
				l.commitRows(2)
				require.NotZero(l.t, l.countInexactSamples())
				require.True(l.t, l.checkSample(l.samples[0]), "a timestamp long before the fault")
				require.True(l.t, l.checkSample(l.samples[len(l.samples)-2]), "a timestamp after the fault")
				require.Empty(l.t, l.describeProblems())
			})
		})
	}
}

func TestFaultThatOtherClocksRefuteLeavesEveryTimestampExact(t *testing.T) {
	for label, errors := range map[string]struct{ node, store time.Duration }{
		"no fault":            {},
		"small store skew":    {store: 900 * time.Millisecond},
		"all nodes step":      {node: 10 * time.Minute},
		"store steps forward": {store: 10 * time.Minute},
		"store steps back":    {store: -10 * time.Minute},
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(1)
				l.setClockErrors(errors.node, errors.store)
				l.commitRows(15)
				l.setClockErrors(0, 0)
				l.commitRows(2)
				l.restartAllNodes(func() {})
				l.commitRows(2)
				require.Zero(l.t, l.countInexactSamples())
				ranges := l.readManifest().UncertainTimes
				if errors.store > clock.Resolution {
					// Until the store's clock returned, every node may have been paused.
					ranges = slices.DeleteFunc(ranges, func(r clock.UncertainRange) bool { return r.Until == r.First })
				}
				require.Empty(l.t, ranges)
			})
		})
	}
}

func TestCommitTimesFromTheFutureAreUncertainAfterARestart(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.restartAllNodes(func() { l.setClockErrors(time.Hour, time.Hour) })
		l.commitRows(3)
		l.restartAllNodes(func() { l.setClockErrors(0, 0) })
		l.commitRows(2)
		require.Equal(l.t, 5, l.countInexactSamples())
	})
}

func TestTimesOfATenantCreatedDuringAStepAreUncertainAndNotExpired(t *testing.T) {
	runScenario(t, func(f *fixture) {
		l := &timeline{fixture: f}
		time.Sleep(time.Minute)
		longBefore := chain.Now().Add(-time.Hour)
		l.setClockErrors(time.Hour, time.Hour)
		time.Sleep(3 * time.Minute)
		l.createTenant(1)
		l.setClockErrors(0, 0)
		l.commitRows(3)
		require.Equal(t, 3, l.countInexactSamples())
		_, err := l.restorePoint(chain.AtTime(longBefore))
		l.requireCode(failure.PointExpired, err)
	})
}

func TestCommitsOfAnIdleTenantAfterAStepBackAreUncertain(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		// The store confirms the clock some seconds after the last closed time, at which commit times then stand.
		l.insertRows(1)
		time.Sleep(4 * time.Second)
		l.requireSuccess(l.admin.VerifyTenant(l.ctx, name))
		l.setClockErrors(-time.Hour, -time.Hour)
		l.requireSuccess(l.admin.VerifyTenant(l.ctx, name))
		l.commitRows(3)
		l.setClockErrors(0, 0)
		l.commitRows(3)
		require.GreaterOrEqual(t, l.countInexactSamples(), 2)
	})
}

func TestCommitsAfterAStepBackThatACrashOutlastsAreUncertain(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(1)
		l.setClockErrors(-time.Minute, -time.Minute)
		l.requireSuccess(l.admin.VerifyTenant(l.ctx, name))
		l.commitRows(3)
		l.restartAllNodes(func() { l.setClockErrors(0, 0) })
		l.commitRows(2)
		require.NotZero(t, l.countInexactSamples())
		require.True(t, l.checkSample(l.samples[len(l.samples)-2]), "a timestamp after the fault")
	})
}

func TestStepOfEveryClockExpiresNothing(t *testing.T) {
	stepClocks := func(l *timeline) { l.setClockErrors(beyondRetention, beyondRetention) }
	for label, fault := range map[string]struct {
		nodeCount int
		inject    func(*timeline)
	}{
		"running":  {3, stepClocks},
		"starting": {1, func(l *timeline) { l.restartAllNodes(func() { stepClocks(l) }) }},
	} {
		for state, isDeleted := range map[string]bool{"live": false, "deleted": true} {
			t.Run(label+" "+state, func(t *testing.T) {
				runTimeline(t, fault.nodeCount, func(l *timeline) {
					l.commitRows(2)
					l.requireSuccess(l.admin.SnapshotTenant(l.ctx, name))
					if isDeleted {
						l.requireSuccess(l.admin.DeleteTenant(l.ctx, name))
					}
					fault.inject(l)
					time.Sleep(stepDuration)
					l.restartAllNodes(func() {}) // Every due time is evaluated again.
					time.Sleep(stepDuration)
					require.NoError(l.t, l.checkEveryTxid())
				})
			})
		}
	}
}
