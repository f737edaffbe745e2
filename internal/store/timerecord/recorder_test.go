package timerecord

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

type fakeClock struct {
	Clock
	ranges *[]clock.UncertainRange
}

func (c fakeClock) ListUncertainRanges() []clock.UncertainRange { return *c.ranges }

func TestOnlyTenantsThatCommittedInARangeGetOneWrite(t *testing.T) {
	var nodeRanges []clock.UncertainRange
	store, idle, busy := memstore.New(), chain.TenantID{1}, chain.TenantID{2}
	recorder := NewRecorder(store, fakeClock{clock.NewBounded(nil), &nodeRanges})
	requireRecord := func(expectedRevision uint64) {
		t.Helper()
		recorder.FlushRanges(t.Context())
		value, err := register.Read(t.Context(), store, GetKey(busy))
		require.NoError(t, err)
		require.Equal(t, expectedRevision, value.Revision)
		for tenant, expected := range map[chain.TenantID][]clock.UncertainRange{idle: nil, busy: nodeRanges} {
			ranges, err := ReadRanges(t.Context(), store, tenant)
			require.NoError(t, err)
			require.Equal(t, expected, ranges)
		}
	}
	recorder.ObserveCommit(idle, 10, 10)
	recorder.ObserveCommit(busy, 110, 110)
	recorder.FlushRanges(t.Context())

	nodeRanges = []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
	requireRecord(1)
	recorder.ObserveCommit(busy, 120, 120)
	requireRecord(1)
	nodeRanges = []clock.UncertainRange{{First: 100, Last: 150, Offset: time.Minute, Until: 150}}
	requireRecord(2)
}

func TestFullRecordStillCoversEveryRange(t *testing.T) {
	var all []clock.UncertainRange
	for index := range chain.Time(maxRangeCount + 10) {
		offset := time.Duration(index%3*2-3) * time.Second
		all = append(all, clock.UncertainRange{First: index * 10, Last: index*10 + 5, Offset: offset, Until: index*10 + 6})
	}
	merged := mergeRanges(nil, all)
	require.Len(t, merged, maxRangeCount)
	for _, expected := range all {
		require.True(t, isCovered(merged, expected), "%+v", expected)
	}
}
