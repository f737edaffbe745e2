package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func TestRestorableRangesHaveNoTimeInsideALostRange(t *testing.T) {
	afterLoss := chain.Range{FromTxid: 8, FromTime: 80, ToTxid: 9, ToTime: 95}
	for horizonTime, expected := range map[chain.Time][]chain.Range{
		49: {{FromTxid: 2, FromTime: 49, ToTxid: 4, ToTime: 49}, afterLoss},
		50: {afterLoss},
		79: {afterLoss},
	} {
		m := &manifest.Manifest{
			Generations: []manifest.Generation{{Base: chain.Position{Time: 1}}},
			Horizon:     manifest.Horizon{Txid: 2, Time: horizonTime},
		}
		lost := []manifest.LostRange{{Range: chain.Range{FromTxid: 5, FromTime: 50, ToTxid: 7, ToTime: 79}}}
		require.Equal(t, expected, ListRestorableRanges(m, lost, 9, 95), "horizon time %d", horizonTime)
	}
}
