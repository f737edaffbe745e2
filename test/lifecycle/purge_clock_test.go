package lifecycle_test

import (
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestPurgeErasesAPackThatWasCompactedWhileEveryClockWasAhead(t *testing.T) {
	runWithNeighbours(t, config.Default(), func(f *purgeFixture) {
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
		_, err := f.admin.PurgeTenant(f.ctx, name, confirmedPurge)
		knownbug.ExpectFailure(t, "t240", "packs/.* holds its data", err)
	})
}
