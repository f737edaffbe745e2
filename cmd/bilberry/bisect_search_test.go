package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestFindChangeFindsEverySingleChange(t *testing.T) {
	for count := 1; count < 100; count++ {
		for expected := -1; expected < count-1; expected++ {
			found, err := findChange(count, func(index int) (bool, error) { return index <= expected, nil })
			require.NoError(t, err)
			require.Equal(t, expected, found)
		}
	}
}

func TestChangeInsideALostRangeIsReportedAsARange(t *testing.T) {
	ranges := txidRanges{{ToTxid: 5}, {FromTxid: 1e12, ToTxid: 1e12 + 9}}.clipRanges(2, 1e12+3)
	require.Equal(t, 8, ranges.countTxids())
	index, err := findChange(8, func(index int) (bool, error) { return ranges.getTxid(index) < 100, nil })
	require.NoError(t, err)
	require.Contains(t, formatBisectReport(bisectReport{
		Before: &answeredPoint{Receipt: adminapi.Receipt{Txid: ranges.getTxid(index)}},
		After:  &answeredPoint{Receipt: adminapi.Receipt{Txid: ranges.getTxid(index + 1)}},
	}), "one of txids 6 to 1000000000000")
}
