package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func runWithRetention(t *testing.T, retention time.Duration, scenario func(*timeline)) {
	settings := config.Default()
	settings.Retention, settings.GCGrace = retention, 5*time.Second
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 3}, func(f *fixture) {
		f.createTenant(1)
		scenario(&timeline{fixture: f})
	})
}

// stepEveryClock returns once the nodes have followed the step.
func (l *timeline) stepEveryClock(offset time.Duration) {
	l.setClockErrors(offset, offset)
	time.Sleep(20 * time.Second)
}

// replaceHead commits a row, and returns the point that was the latest before.
func (l *timeline) replaceHead() chain.Point {
	replaced := chain.AtTxid(l.waitForStatus().CommitTxid)
	l.insertRows(1)
	return replaced
}

// requireRetainedFor requires that point restores for duration from now, and has expired after timeout more.
func (l *timeline) requireRetainedFor(point chain.Point, duration, timeout time.Duration) {
	l.t.Helper()
	time.Sleep(duration)
	l.requireSuccess(l.restorePoint(point))
	time.Sleep(timeout)
	_, err := l.restorePoint(point)
	l.requireCode(failure.PointExpired, err)
}

func TestRestartDuringASharedStepExpiresNothingEarly(t *testing.T) {
	runWithRetention(t, 10*time.Minute, func(l *timeline) {
		replaced := l.replaceHead()
		l.restartAllNodes(func() { l.setClockErrors(time.Hour, time.Hour) })
		l.requireRetainedFor(replaced, 8*time.Minute, 4*time.Minute)
	})
}

func TestClusterOnEmptyDisksExpiresNothingEarlyDuringASharedStep(t *testing.T) {
	runWithRetention(t, 10*time.Minute, func(l *timeline) {
		replaced := l.replaceHead()
		l.restartCluster(func() {
			for _, machine := range l.Machines {
				machine.Disk.Erase()
			}
			l.setClockErrors(time.Hour, time.Hour)
		})
		l.requireRetainedFor(replaced, 8*time.Minute, 4*time.Minute)
	})
}

func TestNodeWithANewDiskExpiresNothingEarlyDuringASharedStep(t *testing.T) {
	runWithRetention(t, 10*time.Minute, func(l *timeline) {
		replaced, erased := l.replaceHead(), l.owner
		l.stepEveryClock(time.Hour)
		restartNode := l.killNode(erased)
		l.waitForFailover(erased)
		time.Sleep(10 * time.Second) // The new owner's index closes the stepped time.
		erased.Disk.Erase()
		restartNode()
		l.moveTenant(erased)
		l.requireRetainedFor(replaced, 8*time.Minute, 4*time.Minute)
	})
}

func TestCorrectedClockJustifiesNoLaterStepForward(t *testing.T) {
	runWithRetention(t, 10*time.Minute, func(l *timeline) {
		l.restartAllNodes(func() { l.setClockErrors(12*time.Minute, 12*time.Minute) })
		l.stepEveryClock(0)
		time.Sleep(13 * time.Minute) // True time passes the closed time.
		replaced := l.replaceHead()
		l.stepEveryClock(24 * time.Hour)
		l.stepEveryClock(0)
		l.requireRetainedFor(replaced, 8*time.Minute, 4*time.Minute)
	})
}

func TestForkMadeWhileTheClocksAreBehindOutlivesTheCatchUp(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.setClockErrors(-2*time.Minute, -2*time.Minute)
		time.Sleep(10 * time.Minute)
		l.createFork(name, "copy", "40m")
		l.stepEveryClock(0)
		time.Sleep(39 * time.Minute)
		l.requireSuccess(l.admin.ExecuteSQL(l.ctx, "copy", "SELECT 1"))
		time.Sleep(time.Minute)
		_, err := l.admin.ExecuteSQL(l.ctx, "copy", "SELECT 1")
		l.requireCode(failure.TenantNotFound, err)
	})
}

func TestChainOfForksIsReleasedOnTimeAfterASharedStep(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(offset.Hours()), func(t *testing.T) {
			runWithRetention(t, time.Minute, func(l *timeline) {
				l.stepEveryClock(offset)
				l.insertRows(1)
				child := l.createFork(name, "child", "48h")
				grandchild := l.createFork("child", "grandchild", "30s")
				l.requireSuccess(l.admin.DeleteTenant(l.ctx, name))
				l.stepEveryClock(0)
				l.requireSuccess(l.admin.DeleteTenant(l.ctx, "child"))
				time.Sleep(6 * time.Minute)
				for _, id := range []chain.TenantID{l.id, child.ID, grandchild.ID} {
					require.Empty(l.t, l.listKeysWithPrefix(id.KeyPrefix()+"s"))
				}
			})
		})
	}
}

func TestBackgroundJobsContinueAfterAStepIsReverted(t *testing.T) {
	runWithRetention(t, time.Hour, func(l *timeline) {
		l.stepEveryClock(48 * time.Hour)
		l.insertRows(1)
		l.requireSuccess(l.admin.SnapshotTenant(l.ctx, name))
		l.requireSuccess(l.admin.CompactTenant(l.ctx, name))
		l.stepEveryClock(0)
		l.insertRows(1)
		time.Sleep(10 * time.Minute)
		require.Equal(l.t, l.waitForStatus().CommitTxid, l.readManifest().Compacted.Txid)
	})
}

func TestRestartOfABusyNodeDelaysExpiryOnlyByItsDowntime(t *testing.T) {
	runTimeline(t, 1, func(l *timeline) {
		fork := l.createFork(name, "copy", "10m")
		time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(2*time.Minute - 10*time.Second)))
		l.insertRows(1)
		time.Sleep(2 * time.Second)
		stoppedAt := time.Now()
		l.restartAllNodes(func() {})
		time.Sleep(time.Until(*fork.ExpiresAt) + time.Since(stoppedAt) + 5*time.Second)
		_, err := l.admin.ExecuteSQL(l.ctx, "copy", "SELECT 1")
		l.requireCode(failure.TenantNotFound, err)
	})
}
