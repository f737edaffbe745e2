package manifest

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// MaxRestoreRecordCount is the number of idempotency keys that a manifest remembers.
const MaxRestoreRecordCount = 64

// RestoreRecord describes an in-place restore or a reset with an idempotency key. It needs format 5.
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
