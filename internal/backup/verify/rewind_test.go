package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
)

// newRewoundManifest has snapshots at txids 0, 10 and 50, and a segment for each of the other txids through 60.
// Txid 21 rewinds to 5, 31 to 15, and 41 to 25.
func newRewoundManifest() *manifest.Manifest {
	m := new(manifest.Manifest)
	targets := map[chain.Txid]chain.Txid{21: 5, 31: 15, 41: 25}
	for txid := range chain.Txid(61) {
		position := chain.Position{Txid: txid, Time: chain.Time(txid + 1)}
		if target, isRewind := targets[txid]; isRewind {
			m.AddRewind(manifest.Parent{Txid: target}, 0, position.Time-1, position.Time.String(), 0)
			m.CurrentGeneration().Superseded = true
		} else if txid > 0 {
			current := m.CurrentGeneration()
			current.Segments, m.Compacted = append(current.Segments, segment.Ref{FirstTxid: txid, Last: position}), position
		}
		if slices.Contains([]chain.Txid{0, 10, 50}, txid) {
			m.Generations = append(m.Generations, manifest.Generation{ID: position.Time.String(), Base: position, Snapshot: new(manifest.Snapshot)})
		}
	}
	return m
}

func TestLossFollowsTheTargetsOfRewinds(t *testing.T) {
	for damagedTxid, expected := range map[chain.Txid][][2]chain.Txid{
		3:  {{3, 9}, {21, 30}, {41, 49}},
		7:  {{7, 9}},
		12: {{12, 20}, {31, 40}},
		18: {{18, 20}},
		23: {{23, 30}, {41, 49}},
		33: {{33, 40}},
	} {
		m := newRewoundManifest()
		m.Damaged = []manifest.Damage{{Kind: manifest.KindSegment, Range: chain.Range{FromTxid: damagedTxid, ToTxid: damagedTxid}}}
		require.NoError(t, UpdateLostRanges(t.Context(), nil, m, m.Compacted))
		var actual [][2]chain.Txid
		for _, lost := range m.Lost {
			actual = append(actual, [2]chain.Txid{lost.FromTxid, lost.ToTxid})
		}
		require.Equal(t, expected, actual, "damage to txid %d", damagedTxid)
	}
}

func TestPathsAndHeldObjectsFollowTheTargetsOfRewinds(t *testing.T) {
	for txid, expectedBases := range map[chain.Txid][]chain.Txid{20: {10}, 22: {0, 21}, 35: {10, 31}, 45: {0, 21, 41}} {
		m := newRewoundManifest()
		start, err := FindPathStart(t.Context(), nil, m, txid)
		require.NoError(t, err)
		require.Equal(t, expectedBases[0], start.Base.Txid)

		batch, err := ReadBatch(t.Context(), nil, m, manifest.HistoryPosition{Txid: txid}, txid)
		require.NoError(t, err)
		require.Equal(t, expectedBases[0], batch.start.Base.Txid)

		latest := *m
		latest.Generations = slices.DeleteFunc(slices.Clone(m.Generations), func(g manifest.Generation) bool { return g.Base.Txid > txid })
		require.Equal(t, expectedBases[0], latest.Generations[latest.FindLatestPathIndex()].Base.Txid)

		expired := m.Generations[:len(m.Generations)-1]
		m.Generations, m.Pins = m.Generations[len(expired):], []manifest.Pin{{Txid: txid, IsShared: true}}
		m.HoldPinnedObjects(expired)
		var heldBases []chain.Txid
		for _, held := range m.Held {
			heldBases = append(heldBases, held.Base.Txid)
		}
		require.Equal(t, expectedBases, heldBases)
		require.True(t, m.HasHeldPath(txid))
	}
}
