package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestFullListStillCoversEveryRange(t *testing.T) {
	var all []UncertainRange
	for index := range chain.Time(maxRangeCount + 10) {
		offset := time.Duration(index%3*2-3) * time.Second
		all = append(all, UncertainRange{First: index * 10, Last: index*10 + 5, Offset: offset, Until: index*10 + 6})
	}
	merged := MergeRanges(nil, all)
	require.Len(t, merged, maxRangeCount)
	require.Empty(t, OmitCovered(all, merged))
}

func TestFinalRangeReplacesItsProvisionalVersion(t *testing.T) {
	provisional := []UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}
	final := []UncertainRange{{First: 100, Last: 150, Offset: time.Minute, Until: 150}}
	require.Equal(t, final, MergeRanges(provisional, final))
	require.Len(t, MergeRanges(final, provisional), 2, "a later dispute may start at the same time")
	require.True(t, provisional[0].IsProvisional(), "the argument is unchanged")
}
