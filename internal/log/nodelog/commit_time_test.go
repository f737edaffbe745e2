package nodelog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

func TestUncertainCommitLogsItsErrorBoundAndNeedsNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = time.Minute
		nodeClock, log := clock.NewBounded(nil), openEpoch(t, t.TempDir(), 1)
		log.TimeObserver = timerecord.NewRecorder(nil, nodeClock) // Any use of the store would panic.
		tenant := newTenantModel(t, log)
		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now())
		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now().Add(pause))
		tenant.commit(t, 1, 10)
		var loggedLag time.Duration
		for entry, err := range log.ReadEntries(0, log.End()) {
			require.NoError(t, err)
			if entry.Record.Final {
				loggedLag = entry.TimeError.Behind
			}
		}
		require.GreaterOrEqual(t, loggedLag, pause)
	})
}
