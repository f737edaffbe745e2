package manifest

import (
	"cmp"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxRestoreRecordCount is the number of in-place restores that a manifest remembers.
const MaxRestoreRecordCount = 64

// RestoreRecord describes an in-place restore or a reset. It needs format 5.
type RestoreRecord struct {
	// Txid is that of the restore's transaction.
	Txid chain.Txid `json:"txid"`
	// ParentTxid is the last of the tenant's own txids that the restore kept. For a reset it is the fork's origin.
	ParentTxid chain.Txid `json:"parent_txid"`
	// Target is the restored point, which for a reset belongs to the source.
	Target         chain.Position `json:"target"`
	IdempotencyKey string         `json:"idempotency_key,omitempty"`
	// IsPending is set if the record precedes the transaction. That was committed if Txid has the checksum of Target.
	IsPending bool `json:"pending,omitempty"`
}

// AddRestoreRecord replaces any record with the txid or the key of record, and forgets the oldest beyond the limit.
func (m *Manifest) AddRestoreRecord(record RestoreRecord) {
	records := append(slices.DeleteFunc(slices.Clone(m.Restores), func(other RestoreRecord) bool {
		return other.Txid == record.Txid || record.IdempotencyKey != "" && other.IdempotencyKey == record.IdempotencyKey
	}), record)
	slices.SortFunc(records, func(a, b RestoreRecord) int { return cmp.Compare(a.Txid, b.Txid) })
	m.Restores = records[max(0, len(records)-MaxRestoreRecordCount):]
}

// CountDiscardedCommits returns how many commits have led to the state at head, but not to that at target.
// A restore is not a commit, and the commits that it discarded do not count again. One without a record counts
// as an ordinary commit.
func (m *Manifest) CountDiscardedCommits(head, target chain.Txid) uint64 {
	parents := map[chain.Txid]chain.Txid{}
	for _, rewind := range m.Rewinds {
		parents[rewind.Base.Txid] = rewind.TargetTxid
	}
	for _, record := range m.Restores {
		if !record.IsPending {
			parents[record.Txid] = record.ParentTxid
		}
	}
	for _, gap := range m.Gaps {
		parents[gap.Base.Txid] = gap.Parent.Txid
	}
	var count chain.Txid
	kept := listLineage(parents, target)
	for _, commits := range listLineage(parents, head) {
		count += commits.through - commits.after
		for _, other := range kept {
			if after, through := max(commits.after, other.after), min(commits.through, other.through); after < through {
				count -= through - after
			}
		}
	}
	// A mark or an origin may precede a gap that has expired. Every gap adds a multiple of GapTxidCount.
	return uint64(count % GapTxidCount)
}

// txidInterval has the txids above after, up to through.
type txidInterval struct{ after, through chain.Txid }

// listLineage returns the commits that lead to txid. parents maps each txid that is not a commit to its earlier state.
func listLineage(parents map[chain.Txid]chain.Txid, txid chain.Txid) (lineage []txidInterval) {
	for _, link := range slices.Backward(slices.Sorted(maps.Keys(parents))) {
		if link <= txid {
			lineage, txid = append(lineage, txidInterval{link, txid}), parents[link]
		}
	}
	return append(lineage, txidInterval{0, txid})
}
