package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanThatLosesAnExtentReadsAheadAgainWithHalfItsWindow(t *testing.T) {
	const pageSize, windowExtentCount = 4096, 64
	predictor := &readahead{pageSize: pageSize, pageCount: 1 << 20, limitBytes: windowExtentCount * extentBytes}
	leaf, number := make([]byte, pageSize), uint32(2)
	for ; number <= 20*extentBytes/pageSize; number++ {
		predictor.predictReads(number, leaf)
	}
	predictor.recordMiss(number)
	extents, _ := predictor.predictReads(number, leaf)
	require.Equal(t, predictor.findExtent(number), extents[0])
	require.InDelta(t, windowExtentCount/2, len(extents), 1)

	predictor.recordMiss(number + 1)
	extents, _ = predictor.predictReads(number+1, leaf)
	require.Empty(t, extents, "an unreadable extent is tried only once more")
}
