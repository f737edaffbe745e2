package nodelog

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// unreachableRecorder is a Recorder whose store does not answer.
type unreachableRecorder struct{ *timerecord.Recorder }

func (unreachableRecorder) FlushRanges(ctx context.Context, _ ...chain.TenantID) { <-ctx.Done() }

func TestUncertainCommitInFormat1FollowsItsStoredRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = time.Minute
		store, nodeClock, log := memstore.New(), clock.NewBounded(nil), openEpoch(t, t.TempDir(), 1)
		recorder := timerecord.NewRecorder(store, nodeClock)
		log.TimeObserver, log.FormatGate = unreachableRecorder{recorder}, new(formatgate.Gate)
		tenant := newTenantModel(t, log)
		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now())
		tenant.commit(t, 1, 10) // While the clocks agree, a commit does not need the store.

		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now().Add(pause))
		record, end := buildRecord(2, 0, 10), log.End()
		record.Final = true
		_, err := tenant.log.Append(record)
		require.Equal(t, failure.Unavailable, failure.CodeOf(err), err)
		require.Equal(t, end, log.End())

		log.TimeObserver = recorder
		for range 3 {
			commitTime := tenant.commit(t, 2, 10).Time
			ranges, err := timerecord.ReadRanges(t.Context(), store, tenant.id)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(ranges, func(stored clock.UncertainRange) bool {
				return stored.Covers(clock.UncertainRange{First: commitTime, Last: chain.Now(), Offset: pause})
			}), "%+v", ranges)
			time.Sleep(time.Minute) // The stored range ends before the next commit.
		}

		log.TimeObserver = unreachableRecorder{recorder}
		log.FormatGate.Open()
		tenant.commit(t, 1, 10)
	})
}

func TestUncertainCommitInFormat1NeedsNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeClock, log := clock.NewBounded(nil), openEpoch(t, t.TempDir(), 1)
		log.TimeObserver, log.FormatGate = unreachableRecorder{timerecord.NewRecorder(memstore.New(), nodeClock)}, new(formatgate.Gate)
		tenant := newTenantModel(t, log)
		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now())
		nodeClock.ObserveStore(time.Now(), time.Now(), time.Now().Add(time.Minute))
		record := buildRecord(1, 0, 10)
		record.Final = true
		_, err := tenant.log.Append(record)
		knownbug.ExpectFailure(t, "s70", "the commit time is uncertain", err)
	})
}
