package compaction

import (
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Log is a copy of a tenant's recent transactions outside the store.
type Log interface {
	// ReadRecords returns false if the log lacks any transaction above after, up to through.
	// It does no I/O until the records are iterated.
	ReadRecords(after, through chain.Txid) (chain.Records, bool)
}

// HoldsTxid reports whether log has the transaction txid.
func HoldsTxid(log Log, txid chain.Txid) bool {
	if txid == 0 {
		return false
	}
	_, ok := log.ReadRecords(txid-1, txid)
	return ok
}

// ConcatRecords yields the records of each of parts in turn, and stops after an error.
func ConcatRecords(parts []chain.Records) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for _, part := range parts {
			for record, err := range part {
				if !yield(record, err) || err != nil {
					return
				}
			}
		}
	}
}

// FindLogEnd returns the highest txid, up to through, for which log has every transaction above after.
func FindLogEnd(log Log, after, through chain.Txid) chain.Txid {
	return after + chain.Txid(sort.Search(int(through-after), func(index int) bool {
		_, ok := log.ReadRecords(after, after+chain.Txid(index)+1)
		return !ok
	}))
}
