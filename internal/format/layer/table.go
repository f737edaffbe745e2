package layer

import (
	"encoding/binary"
	"fmt"
	"iter"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

const (
	// transactionSize is the usual encoded size of a Transaction in bytes.
	transactionSize = 21
	// maxSummaryBytes ends a table block early, so that large summaries do not exceed block.MaxRawSize.
	maxSummaryBytes = 2 << 20
)

// Transaction is one row of a layer's transaction table.
type Transaction struct {
	chain.Position
	// PreviousChecksum is the database checksum before the transaction.
	PreviousChecksum uint64
	// TruncatedHash is the sum of the hashes of the pages that the transaction removed.
	TruncatedHash uint64
	Summary       chain.Summary
}

// getHashChange returns the change of the hashes of the patched pages.
func (t Transaction) getHashChange() uint64 {
	return t.Checksum.Lo - t.PreviousChecksum + t.TruncatedHash
}

// GroupTransactions yields the transactions of each table block of blockSize bytes.
func GroupTransactions(transactions iter.Seq2[Transaction, error], blockSize int) iter.Seq2[[]Transaction, error] {
	return func(yield func([]Transaction, error) bool) {
		var group []Transaction
		summaryBytes := 0
		for transaction, err := range transactions {
			if err != nil {
				yield(nil, err)
				return
			}
			group, summaryBytes = append(group, transaction), summaryBytes+len(transaction.Summary.Changes)
			if len(group)*transactionSize >= blockSize || summaryBytes >= maxSummaryBytes {
				if !yield(group, nil) {
					return
				}
				group, summaryBytes = make([]Transaction, 0, len(group)), 0
			}
		}
		if len(group) > 0 {
			yield(group, nil)
		}
	}
}

// EncodeTransactions returns the table block of one or more consecutive transactions.
func EncodeTransactions(tenant chain.TenantID, transactions []Transaction) []byte {
	var times, changes []byte
	var previous chain.Position
	var summaries commitlog.ColumnBuilder
	checksums := binary.BigEndian.AppendUint64(nil, transactions[0].PreviousChecksum)
	for _, transaction := range transactions {
		times = binary.AppendUvarint(times, uint64(transaction.Time-previous.Time))
		changes = binary.AppendVarint(changes, int64(transaction.PageCount)-int64(previous.PageCount))
		changes = binary.AppendUvarint(changes, transaction.TruncatedHash)
		checksums, previous = transaction.Checksum.Append(checksums), transaction.Position
		summaries.Add(transaction.Summary)
	}
	header := block.Header{
		Kind: block.Transactions, Tenant: tenant, First: uint64(transactions[0].Txid), Last: uint64(previous.Txid),
	}
	if summaries.IsEmpty() {
		return block.AppendColumns(nil, header, times, changes, checksums)
	}
	return block.AppendColumnsWithSummaries(nil, header, times, changes, checksums, summaries.Encode())
}

// DecodeTransactions returns the transactions of a table block.
func DecodeTransactions(encoded block.Block) ([]Transaction, error) {
	columnCount := 3
	if encoded.HasSummaries() {
		columnCount++
	}
	columns, err := encoded.DecodeColumns(columnCount)
	if err != nil {
		return nil, err
	}
	times, changes, checksums := columns[0], columns[1], columns[2]
	previous := chain.Position{Txid: chain.Txid(encoded.First) - 1}
	previous.Checksum.Lo = checksums.ReadUint64()
	transactions := make([]Transaction, checksums.Len()/chain.ChecksumSize)
	for index := range transactions {
		position := chain.Position{
			Txid: previous.Txid + 1, Time: previous.Time + times.ReadTime(),
			PageCount: previous.PageCount + uint32(changes.ReadVarint()), Checksum: checksums.ReadChecksum(),
		}
		transactions[index] = Transaction{
			Position: position, PreviousChecksum: previous.Checksum.Lo, TruncatedHash: changes.ReadUvarint(),
		}
		previous = position
	}
	isComplete := times.IsComplete() && changes.IsComplete() && checksums.IsComplete()
	if encoded.HasSummaries() {
		summaries := commitlog.NewColumnReader(columns[3])
		for index := range transactions {
			transactions[index].Summary = summaries.ReadSummary()
		}
		isComplete = isComplete && columns[3].IsComplete()
	}
	if !isComplete || len(transactions) == 0 || uint64(previous.Txid) != encoded.Last {
		return nil, fmt.Errorf("table of txids %d to %d: %w", encoded.First, encoded.Last, chain.ErrMalformed)
	}
	return transactions, nil
}
