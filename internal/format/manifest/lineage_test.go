package manifest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

var ordinaryChanges = commitlog.Changes{HasRowCounts: true}.Encode()

func addTransaction(lineage *Lineage, txid chain.Txid, changes string) {
	lineage.AddRecord(chain.Record{Position: chain.Position{Txid: txid}, Final: true, Summary: chain.Summary{Changes: changes}})
}

// Odd seeds also have commits and restores without a summary, and txids that are never read.
func TestDiscardedCommitCountIsTheDifferenceOfTwoCommitSetsOrUnknown(t *testing.T) {
	countsByKnowledge := map[bool]int{}
	for seed := range uint64(200) {
		random, lineage, hasOmissions := rand.New(rand.NewPCG(seed, 0)), new(Manifest).GetLineage(), seed%2 == 1
		txids, commitsByTxid := []chain.Txid{0}, map[chain.Txid][]chain.Txid{}
		for range 40 {
			head := txids[len(txids)-1]
			next, earlier, changes := head+1, txids[random.IntN(len(txids))], ordinaryChanges
			var gaps []Gap
			switch random.IntN(10) {
			case 0, 1:
				changes, commitsByTxid[next] = commitlog.EncodeRestore(earlier), commitsByTxid[earlier]
			case 2: // The accepted loss may take txids that the lineage has already.
				txids = txids[:max(1, len(txids)-random.IntN(3))]
				parent := txids[len(txids)-1]
				next = head + chain.Txid(random.IntN(3)) + GapTxidCount
				gaps, commitsByTxid[next] = []Gap{{Parent: chain.Position{Txid: parent}, Base: chain.Position{Txid: next}}}, commitsByTxid[parent]
			default:
				commitsByTxid[next] = append(slices.Clone(commitsByTxid[head]), next)
			}
			switch isOmitted := hasOmissions && random.IntN(15) == 0; {
			case isOmitted && gaps == nil && random.IntN(2) == 0:
				addTransaction(lineage, next, []string{"", "\x04"}[random.IntN(2)])
			case isOmitted:
				lineage.AdvanceTo(next, nil)
			case gaps != nil:
				lineage.AdvanceTo(next, gaps)
			default:
				addTransaction(lineage, next, changes)
			}
			txids = append(txids, next)
			for _, target := range txids {
				expected := slices.DeleteFunc(slices.Clone(commitsByTxid[next]), func(txid chain.Txid) bool {
					return slices.Contains(commitsByTxid[target], txid)
				})
				count, isKnown := lineage.CountDiscardedCommits(next, target)
				if countsByKnowledge[isKnown]++; isKnown || !hasOmissions {
					require.Equal(t, []any{uint64(len(expected)), true}, []any{count, isKnown}, "seed %d: %d to %d", seed, next, target)
				}
			}
		}
	}
	require.Positive(t, countsByKnowledge[false])
}

func TestDiscardedCommitCountIsUnknownOnlyIfItNeedsAForgottenLink(t *testing.T) {
	restores, resets := new(Manifest).GetLineage(), new(Manifest).GetLineage()
	for index := range chain.Txid(2 * MaxLinkCount) { // Each odd txid is a commit, which the next txid discards.
		addTransaction(restores, 2*index+1, ordinaryChanges)
		addTransaction(restores, 2*index+2, commitlog.EncodeRestore(2*index))
		count, isKnown := restores.CountDiscardedCommits(2*index+2, 0)
		require.Zero(t, count)
		require.Equal(t, index < MaxLinkCount, isKnown)

		addTransaction(resets, 2*index+1, ordinaryChanges)
		count, isKnown = resets.CountDiscardedCommits(2*index+1, 0)
		require.True(t, isKnown)
		require.EqualValues(t, 1, count)
		addTransaction(resets, 2*index+2, commitlog.EncodeRestore(0))
	}
	require.Len(t, restores.Links, MaxLinkCount)
}

func TestDiscardedCommitCountIsUnknownForATxidThatWasNotRead(t *testing.T) {
	lineage := new(Manifest).GetLineage()
	addTransaction(lineage, 1, ordinaryChanges)
	lineage.AdvanceTo(GapTxidCount+5, []Gap{{Parent: chain.Position{Txid: 1}, Base: chain.Position{Txid: GapTxidCount + 5}}})
	for _, txids := range [][2]chain.Txid{{GapTxidCount + 5, 3}, {GapTxidCount + 6, 1}} {
		_, isKnown := lineage.CountDiscardedCommits(txids[0], txids[1])
		require.False(t, isKnown, txids)
	}
}

func TestDiscardedCommitCountOmitsAGapThatHasExpired(t *testing.T) {
	base := chain.Position{Txid: GapTxidCount + 9} // The txids 6 to 9 are lost.
	m := &Manifest{Compacted: base, Lineage: &Lineage{Through: 5}, Gaps: []Gap{{Parent: chain.Position{Txid: 5}, Base: base}}}
	m.ExpireGaps(base.Txid)
	require.Empty(t, m.Gaps)
	count, isKnown := m.GetLineage().CountDiscardedCommits(base.Txid, 3)
	require.True(t, isKnown)
	require.EqualValues(t, 2, count)
}

func TestEndOfTheHistoryEndsTheLineage(t *testing.T) {
	m := &Manifest{Lineage: &Lineage{Through: 9, Links: []Link{{Txid: 4, ParentTxid: 1}, {Txid: 8, ParentTxid: 2}}}}
	m.EndHistoryAt(chain.Position{Txid: 6}, 0)
	require.Equal(t, &Lineage{Through: 6, Links: []Link{{Txid: 4, ParentTxid: 1}}}, m.Lineage)
}
