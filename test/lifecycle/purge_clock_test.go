package lifecycle_test

import (
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/control/config"
)

// releasePacksInTheFuture leaves a deleted tenant whose packs have a release time that is an hour ahead.
func (f *purgeFixture) releasePacksInTheFuture() {
	clocks := timeline{fixture: f.fixture}
	clocks.setClockErrors(time.Hour, time.Hour)
	time.Sleep(time.Minute)
	f.writeMarker()
	for neighbour := range f.neighbours {
		f.requireSuccess(f.admin.CompactTenant(f.ctx, neighbour))
	}
	f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
	time.Sleep(time.Minute)
	clocks.setClockErrors(0, 0)
	time.Sleep(time.Minute)
	f.deleteTenant()
	requireAnyPart(f.t, f.findResidue(), "/packs/")
}

func TestPurgeErasesAPackThatWasCompactedWhileEveryClockWasAhead(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		f.releasePacksInTheFuture()
		f.requireCompletePurge(name, confirmedPurge)
	})
}

func TestPurgeErasesAnAbandonedStreamsPackThatWasCompactedWhileEveryClockWasAhead(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
		f.releasePacksInTheFuture()
		former := f.owner
		f.useOtherNode(former)
		restartNode := f.killNode(former)
		f.waitForFailover(former)
		restartNode()
		f.requireCompletePurge(name, confirmedPurge)
	})
}
