package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// suspendMachines adds a sample near the end of the suspension.
func (l *timeline) suspendMachines(duration time.Duration) {
	txid := l.waitForStatus().CommitTxid
	l.skipped += duration
	l.samples = append(l.samples, timeSample{chain.Now().Add(l.skipped - sampleDistance), txid})
	l.setClockErrors(0, 0)
}

func (l *timeline) commitWithoutSync() {
	l.requireSuccess(l.admin.ExecuteSQL(l.ctx, name, "INSERT INTO items VALUES (1)"))
}

// commitBeforeCrash commits after fault, and kills every node before the store answers again.
func (l *timeline) commitBeforeCrash(fault func()) {
	l.commitRows(3)
	outage := emulator.Rule{Fault: emulator.FaultTimeout, DelayMilliseconds: 20_000}
	require.NoError(l.t, l.Store.SetFaults(1, outage))
	time.Sleep(time.Second)
	fault()
	l.commitWithoutSync()
	l.restartAllNodes(l.endStoreFaults)
	l.commitRows(2)
}

func TestCommitAfterASuspensionStaysUncertainAfterACrash(t *testing.T) {
	for label, nodeCount := range map[string]int{"single node": 1, "cluster": 3} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, nodeCount, func(l *timeline) {
				l.commitBeforeCrash(func() { l.suspendMachines(20 * time.Second) })
				require.Equal(l.t, 1, l.countInexactSamples())
			})
		})
	}
}

func TestSuspensionWithAForwardStepStaysUncertainAfterACrash(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(3)
		l.suspendMachines(20 * time.Second)
		l.setClockErrors(10*time.Minute, 0)
		l.commitWithoutSync()
		l.restartAllNodes(func() { l.setClockErrors(0, 0) })
		l.commitRows(2)
		require.Equal(l.t, 1, l.countInexactSamples())
	})
}

// pauseMachines is suspendMachines that also stops the wall clock of every node.
func (l *timeline) pauseMachines(duration time.Duration) {
	l.samples = append(l.samples, timeSample{chain.Now().Add(l.skipped + duration/2), l.waitForStatus().CommitTxid})
	l.skipped += duration
	l.SetStoreClockOffset(l.skipped)
}

func TestCommitAfterAPauseOfTheWallClocksStaysUncertainAfterACrash(t *testing.T) {
	const pause = 20 * time.Second
	for label, scenario := range map[string]func(*timeline){
		"before the store answers": func(l *timeline) { l.commitBeforeCrash(func() { l.pauseMachines(pause) }) },
		"after the upload of its pack": func(l *timeline) {
			l.commitRows(3)
			outage := emulator.Rule{Fault: emulator.FaultTimeout, DelayMilliseconds: 20_000, KeyContains: catalog.ManifestKey(l.id)}
			require.NoError(l.t, l.Store.SetFaults(1, outage))
			l.pauseMachines(pause)
			l.commitWithoutSync()
			time.Sleep(10 * time.Second) // An index write is due in this time.
			l.restartAllNodes(l.endStoreFaults)
		},
		"before the clocks are corrected": func(l *timeline) {
			l.commitRows(3)
			l.pauseMachines(pause)
			l.commitRows(1)
			l.restartAllNodes(func() { l.setClockErrors(0, 0) })
		},
	} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/nodes=%d", label, nodeCount), func(t *testing.T) {
				runTimeline(t, nodeCount, func(l *timeline) {
					scenario(l)
					l.setClockErrors(0, 0)
					l.commitRows(2)
					require.NotZero(l.t, l.countInexactSamples())
					require.True(l.t, l.checkSample(l.samples[0]), "a timestamp long before the pause")
				})
			})
		}
	}
}

func TestRecoveryRefutesAClockStepBeforeACrash(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		l.commitRows(3)
		l.setClockErrors(10*time.Minute, 0)
		l.commitWithoutSync()
		l.restartAllNodes(func() { l.setClockErrors(0, 0) })
		time.Sleep(sampleDistance) // Until the recovery, the step may have hidden a suspension.
		l.samples = append(l.samples, timeSample{chain.Now(), l.waitForStatus().CommitTxid})
		time.Sleep(time.Minute)
		require.Zero(l.t, l.countInexactSamples())
	})
}

func TestStepOfAllNodesDuringASuspensionIsUncertain(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(3)
		l.suspendMachines(time.Minute)
		l.setClockErrors(-20*time.Second, 0)
		time.Sleep(time.Minute)
		l.commitRows(8)
		require.NotZero(l.t, l.countInexactSamples())
	})
}

func TestTimesOfAnIdleForkMadeDuringAStepAreUncertainAndNotExpired(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.setClockErrors(time.Hour, time.Hour)
		time.Sleep(3 * time.Minute)
		l.requireSuccess(l.admin.ForkTenant(l.ctx, name, "idle-fork", chain.Point{}))
		time.Sleep(sampleDistance)
		afterFork := chain.AtTime(chain.Now())
		l.setClockErrors(0, 0)
		time.Sleep(3 * time.Minute)
		_, err := l.admin.ResolvePoint(l.ctx, "idle-fork", afterFork)
		l.requireCode(failure.TimestampUncertain, err)
		_, err = l.admin.ExecuteSQL(l.ctx, "idle-fork@"+afterFork.Time.String(), "SELECT 1")
		l.requireCode(failure.TimestampUncertain, err)
	})
}

func TestChangeThatIsTimedEarlyExpiresNothingEarly(t *testing.T) {
	for label, change := range map[string]func(*timeline){
		"commit":   func(l *timeline) { l.insertRows(1) },
		"deletion": func(l *timeline) { l.requireSuccess(l.admin.DeleteTenant(l.ctx, name)) },
	} {
		t.Run(label, func(t *testing.T) {
			settings := config.Default()
			settings.LogReplicas, settings.Retention = 0, 10*time.Minute
			runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 1}, func(f *fixture) {
				l := &timeline{fixture: f}
				l.setClockErrors(-10*time.Minute, -10*time.Minute)
				time.Sleep(3 * time.Hour)
				l.createTenant(1)
				replaced := chain.AtTxid(l.waitForStatus().CommitTxid)
				l.restartAllNodes(func() { l.setClockErrors(-10*time.Minute, 0) })
				change(l)
				time.Sleep(10 * time.Second)
				l.restartAllNodes(func() { l.setClockErrors(0, 0) })
				time.Sleep(8 * time.Minute)
				l.requireSuccess(l.restorePoint(replaced))
				time.Sleep(time.Hour)
				_, err := l.restorePoint(replaced)
				require.Error(l.t, err, "the point expires after its retention")
			})
		})
	}
}
