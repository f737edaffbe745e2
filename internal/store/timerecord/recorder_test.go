package timerecord

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

type fakeClock struct {
	Clock
	ranges *[]clock.UncertainRange
}

func (c fakeClock) ListUncertainRanges() []clock.UncertainRange { return *c.ranges }

func TestOnlyTenantsThatCommittedInARangeGetItOnce(t *testing.T) {
	var nodeRanges []clock.UncertainRange
	idle, busy := chain.TenantID{1}, chain.TenantID{2}
	recorder := NewRecorder(nil, fakeClock{clock.NewBounded(nil), &nodeRanges})
	recorder.ObserveCommit(idle, 10, 10)
	recorder.ObserveCommit(busy, 110, 110)
	require.Empty(t, recorder.ListUnstored())

	nodeRanges = []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
	for range 2 {
		require.Equal(t, pack.TenantRanges{busy: nodeRanges}, recorder.ListUnstored())
	}
	ranges, isComplete := recorder.ListUnstoredOf(busy)
	require.True(t, isComplete)
	require.Equal(t, nodeRanges, ranges)
	recorder.MarkStored(recorder.ListUnstored())
	recorder.ObserveCommit(busy, 120, 120)
	require.Empty(t, recorder.ListUnstored())

	nodeRanges = []clock.UncertainRange{{First: 100, Last: 150, Offset: time.Minute, Until: 150}}
	require.Equal(t, pack.TenantRanges{busy: nodeRanges}, recorder.ListUnstored())
}

func TestComparableTimeLeavesOutAJumpUntilItsRangesAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var jump time.Duration
		var nodeRanges []clock.UncertainRange
		recorder := NewRecorder(nil, jumpingClock{fakeClock{clock.NewBounded(nil), &nodeRanges}, &jump})
		require.Zero(t, recorder.GetComparableTime())
		recorder.ListUnstored()
		recorder.ObserveCommit(chain.TenantID{1}, chain.Now(), chain.Now())
		jump, nodeRanges = time.Minute, []clock.UncertainRange{{First: 1, Last: chain.Now(), Offset: time.Minute}}
		time.Sleep(time.Second)
		unstored := recorder.ListUnstored()
		require.Equal(t, chain.Now(), recorder.GetComparableTime())
		recorder.MarkStored(unstored)
		recorder.ListUnstored()
		require.Equal(t, chain.Now().Add(jump), recorder.GetComparableTime())
	})
}

type jumpingClock struct {
	fakeClock
	jump *time.Duration
}

func (c jumpingClock) Now() chain.Time { return chain.Now().Add(*c.jump) }

func TestReaderMergesTheThreeCopiesOfAFormat4Record(t *testing.T) {
	store, tenant := memstore.New(), chain.TenantID{1}
	expected := []clock.UncertainRange{
		{First: 1, Last: 2, Offset: time.Minute}, {First: 3, Last: 4, Offset: time.Minute}, {First: 5, Last: 6, Offset: time.Minute},
	}
	require.NoError(t, AddRanges(t.Context(), store, tenant, expected[:1]))
	_, err := store.Put(t.Context(), GetWitnessKey(tenant), encodeRanges(expected[1:2]), objectstore.PutOptions{})
	require.NoError(t, err)
	_, err = register.Swap(t.Context(), store, GetWitnessKey(tenant), register.Value{}, encodeRanges(expected[2:]))
	require.NoError(t, err)
	ranges, err := ReadRanges(t.Context(), store, tenant)
	require.NoError(t, err)
	require.Equal(t, expected, ranges)
}

func TestFinalRangeInARecordOrOutsideItReplacesItsProvisionalVersion(t *testing.T) {
	provisional := []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
	final := []clock.UncertainRange{{First: 100, Last: 150, Offset: time.Minute, Until: 150}}
	require.Equal(t, final, MergeRecorded(provisional, final))
	require.Equal(t, final, MergeRecorded(final, provisional))
}
