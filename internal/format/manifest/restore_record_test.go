package manifest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestDiscardedCommitCountEqualsTheDifferenceOfTwoCommitSets(t *testing.T) {
	for seed := range uint64(200) {
		random, m := rand.New(rand.NewPCG(seed, 0)), &Manifest{}
		txids, commitsByTxid := []chain.Txid{0}, map[chain.Txid][]chain.Txid{}
		for range 40 {
			head := txids[len(txids)-1]
			next, earlier := head+1, txids[random.IntN(len(txids))]
			switch random.IntN(12) {
			case 0:
				m.AddRestoreRecord(RestoreRecord{Txid: next, ParentTxid: earlier})
				commitsByTxid[next] = commitsByTxid[earlier]
			case 1:
				m.Rewinds = append(m.Rewinds, Rewind{TargetTxid: earlier, Base: chain.Position{Txid: next}})
				commitsByTxid[next] = commitsByTxid[earlier]
			case 2:
				next = head + chain.Txid(random.IntN(3)) + GapTxidCount
				m.Gaps = append(m.Gaps, Gap{Parent: chain.Position{Txid: head}, Base: chain.Position{Txid: next}})
				commitsByTxid[next] = commitsByTxid[head]
			case 3:
				m.AddRestoreRecord(RestoreRecord{Txid: next, ParentTxid: earlier, IsPending: true})
				fallthrough
			default:
				commitsByTxid[next] = append(slices.Clone(commitsByTxid[head]), next)
			}
			txids = append(txids, next)
			for _, target := range txids {
				expected := slices.DeleteFunc(slices.Clone(commitsByTxid[next]), func(txid chain.Txid) bool {
					return slices.Contains(commitsByTxid[target], txid)
				})
				require.EqualValues(t, len(expected), m.CountDiscardedCommits(next, target), "seed %d: %d to %d", seed, next, target)
			}
		}
	}
}

func TestDiscardedCommitCountOmitsGapsThatHaveExpired(t *testing.T) {
	require.EqualValues(t, 5, new(Manifest).CountDiscardedCommits(RecoveryGapTxidCount+GapTxidCount+8, 3))
}

func TestDiscardedCommitCountOutlastsTheRestoreRecords(t *testing.T) {
	m := &Manifest{}
	const restoreCount = MaxRestoreRecordCount + 1
	for index := range chain.Txid(restoreCount) { // Each odd txid is a commit, which the next txid discards.
		m.AddRestoreRecord(RestoreRecord{Txid: 2*index + 2, ParentTxid: 2 * index})
	}
	var violation error
	if count := m.CountDiscardedCommits(2*restoreCount, 0); count != 0 {
		violation = fmt.Errorf("%d commits are discarded, expected 0", count)
	}
	knownbug.ExpectFailure(t, "t174", "^2 commits are discarded", violation)
}

func TestManifestKeepsTheLatestRestoreRecords(t *testing.T) {
	m := &Manifest{}
	for txid := range chain.Txid(MaxRestoreRecordCount + 2) {
		m.AddRestoreRecord(RestoreRecord{Txid: txid})
	}
	require.Len(t, m.Restores, MaxRestoreRecordCount)
	require.EqualValues(t, 2, m.Restores[0].Txid)
}
