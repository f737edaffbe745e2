package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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
	l.takeDown(target)() // The ranges of its next process start after the commit.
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
		knownbug.ExpectFailure(l.t, "j20", `selects txid \d+, expected`, l.findWrongAnswer(inPause))
		l.refuseUploads()
		time.Sleep(3 * time.Minute)
		require.False(l.t, l.checkSample(inPause))
	})
}

func TestCrashOfAFormerOwnerBeforeItFindsARangeSelectsNoOtherCommit(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		former, inPause := l.moveAfterHiddenPause()
		bringBack := l.takeDown(former)
		l.hook.Store(nil)
		bringBack()
		time.Sleep(time.Minute)
		require.False(l.t, l.checkSample(inPause))
	})
}
