package retention

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

func TestSweepKeepsASegmentThatMayExtendIntoThePublishedTxidsOfAGap(t *testing.T) {
	for headTxid, expectedKept := range map[chain.Txid]bool{10: false, 17: true} {
		gap := manifest.NewGap(chain.Position{Txid: 10}, manifest.Head{Position: chain.Position{Txid: headTxid}}, 0, "")
		m := &manifest.Manifest{Gaps: []manifest.Gap{gap}, Lost: []manifest.LostRange{gap.ToLostRange()}}
		require.Equal(t, expectedKept, isInLostRange(m, segment.NewKey(m.Tenant, 5)))
		require.False(t, isInLostRange(m, segment.NewKey(m.Tenant, gap.Base.Txid+1)))
	}
}

func TestSweepKeepsASegmentThatMayExtendIntoALostTail(t *testing.T) {
	m := &manifest.Manifest{Compacted: chain.Position{Txid: 10}}
	require.False(t, isInLostRange(m, segment.NewKey(m.Tenant, 5)))
	m.Damaged = []manifest.Damage{{Kind: manifest.KindPack, Range: chain.Range{FromTxid: 11, ToTxid: 17}}}
	require.True(t, isInLostRange(m, segment.NewKey(m.Tenant, 5)))
}
