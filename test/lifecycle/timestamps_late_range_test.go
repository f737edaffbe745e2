package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// moveAfterHiddenPause commits after a pause, and moves the owner's only tenant. Slow answers
// of the store hide the pause from the former owner until l.hook is cleared.
func (l *timeline) moveAfterHiddenPause() (former *cluster.Machine, inPause timeSample) {
	const pause = 3 * time.Second
	l.commitRows(1)
	former = l.owner
	l.hook.Store(new(storeHook(func(machine *cluster.Machine, _, _ string) {
		if machine == former {
			time.Sleep(pause)
		}
	})))
	time.Sleep(time.Minute)
	l.pauseMachines(pause)
	l.commitWithoutSync()
	time.Sleep(time.Minute)
	target := l.Machines[(slices.Index(l.Machines, former)+1)%len(l.Machines)]
	l.killNode(target)() // The ranges of its next process start after the commit.
	l.moveTenant(target)
	time.Sleep(3 * time.Minute) // The collector removes a detached tenant in this time.
	return former, l.samples[1]
}

func TestFormerOwnerWithoutTenantsSendsALaterRangeToTheManifest(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		_, inPause := l.moveAfterHiddenPause()
		l.hook.Store(nil)
		time.Sleep(time.Minute)
		require.False(l.t, l.checkSample(inPause))
	})
}

func TestLaterRangeThatTheManifestRefusesSelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		_, inPause := l.moveAfterHiddenPause()
		l.refuseUploads(catalog.ManifestKey(l.id))
		l.hook.Store(nil)
		time.Sleep(time.Minute)
		require.NoError(l.t, l.findWrongAnswer(inPause))
		l.refuseUploads()
		time.Sleep(3 * time.Minute)
		require.False(l.t, l.checkSample(inPause))
	})
}

func TestCrashOfAFormerOwnerBeforeItFindsARangeSelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		former, inPause := l.moveAfterHiddenPause()
		restartNode := l.killNode(former)
		l.hook.Store(nil)
		restartNode()
		time.Sleep(time.Minute)
		require.False(l.t, l.checkSample(inPause))
	})
}

func (l *timeline) moveToNextMachine() {
	target := l.Machines[(slices.Index(l.Machines, l.owner)+1)%len(l.Machines)]
	l.moveTenant(target)
	l.owner = target
}

func TestPauseThatIsHiddenFromEveryNodeSelectsNoOtherCommitAfterAMove(t *testing.T) {
	const pause = 3 * time.Second
	for label, afterMove := range map[string]func(l *timeline, former *cluster.Machine){
		"no further fault":       func(*timeline, *cluster.Machine) {},
		"the former owner stops": func(l *timeline, former *cluster.Machine) { l.killNode(former) },
		"the new owner restarts": func(l *timeline, _ *cluster.Machine) { l.killNode(l.owner)() },
		"a second move":          func(l *timeline, _ *cluster.Machine) { l.moveToNextMachine() },
	} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(1)
				l.delayStoreResponses(pause)
				time.Sleep(time.Minute)
				l.pauseMachines(pause)
				l.commitWithoutSync()
				former, inPause := l.owner, l.samples[1]
				l.moveToNextMachine()
				require.NoError(l.t, l.findWrongAnswer(inPause), "right after the move")
				afterMove(l, former)
				require.NoError(l.t, l.findWrongAnswer(inPause), "while the store is slow")
				l.refuseUploads(catalog.ManifestKey(l.id))
				l.hook.Store(nil)
				time.Sleep(time.Minute)
				require.NoError(l.t, l.findWrongAnswer(inPause), "while the manifest is unwritable")
				l.refuseUploads()
				time.Sleep(3 * time.Minute)
				require.False(l.t, l.checkSample(inPause))
				require.True(l.t, l.checkSample(l.samples[0]), "a timestamp before the pause")
			})
		})
	}
}

func TestMovesOnASlowStoreRefuseTimestampsOnlyUntilAFastAnswer(t *testing.T) {
	for label, moveCount := range map[string]int{"one move": 1, "two moves": 2, "back to the first owner": 3} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(1)
				// Each request takes latency to reach the store, so its Date is that much after the time of sending.
				const latency = 1500 * time.Millisecond
				l.delayStoreResponses(latency)
				l.SetStoreClockOffset(latency)
				time.Sleep(time.Minute)
				var afterCommits []timeSample
				for range moveCount {
					l.commitWithoutSync()
					afterCommits = append(afterCommits, timeSample{chain.Now().Add(time.Millisecond), l.waitForStatus().CommitTxid})
					l.moveToNextMachine()
				}
				_, err := l.restorePoint(chain.AtTime(afterCommits[0].trueTime))
				l.requireCode(failure.TimestampUncertain, err)
				l.SetStoreClockOffset(0)
				l.hook.Store(nil)
				time.Sleep(time.Minute)
				for _, sample := range afterCommits {
					require.True(l.t, l.checkSample(sample))
				}
			})
		})
	}
}
