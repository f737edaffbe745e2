package pack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

func newSampleTimes() *Times {
	return &Times{
		Tenants:        TenantRanges{{1}: {{First: 100, Last: 200, Offset: time.Minute}}},
		Writer:         []clock.UncertainRange{{First: 90, Last: 300, Offset: -time.Minute, Until: 300, Since: 80}},
		UncheckedAfter: 150,
	}
}

func TestTimesRoundTripInVersionsThatFormat4Refuses(t *testing.T) {
	seal := newSampleSeal()
	seal.Times, seal.SealedIndex.Times = newSampleTimes(), newSampleTimes()
	encoded := encodeSample(seal)
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, seal, decoded)
	require.ErrorIs(t, packFormat.CheckHeader(encoded), chain.ErrUnsupportedVersion)
	require.ErrorIs(t, removalIndexFormat.CheckHeader(seal.SealedIndex.Encode()), chain.ErrUnsupportedVersion)
}

func TestIndexKeepsTheRangesOfEveryPackUntilTheyAreStored(t *testing.T) {
	var index Index
	index.OpenEpoch(1, nil)
	index.Apply(&Pack{ID: ID{1, 1}, Times: newSampleTimes()})
	earlier := index.Clone()
	later := TenantRanges{{2}: {{First: 5, Last: 6, Offset: time.Hour, Until: 7}}}
	index.Apply(&Pack{ID: ID{1, 2}, Times: &Times{Tenants: later}})
	index.OpenEpoch(2, nil)
	require.Equal(t, &Times{Tenants: newSampleTimes().Tenants.Merge(later)}, index.Times)
	require.Equal(t, later, index.Times.Tenants.OmitCovered(newSampleTimes().Tenants))
	require.Equal(t, newSampleTimes(), earlier.Times)
}
