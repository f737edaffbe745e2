package segmentstore

import (
	"context"
	"fmt"
	"iter"
	"sort"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadTransactions yields the layer's transactions after txid after, up to through, without their patches.
func (l *Layer) ReadTransactions(
	ctx context.Context, store objectstore.Store, after, through chain.Txid,
) iter.Seq2[layer.Transaction, error] {
	var indexes []int
	for index, entry := range l.Index.Table {
		if entry.Last.Txid > after && entry.FirstTxid <= through {
			indexes = append(indexes, len(l.Index.Blocks)+index)
		}
	}
	blocks := readLayerBlocks(ctx, store, l, indexes, ReadOptions{}, l.decodeTransactions)
	return func(yield func(layer.Transaction, error) bool) {
		for transaction, err := range parallel.Flatten(blocks) {
			isInRange := after < transaction.Txid && transaction.Txid <= through
			if (err != nil || isInRange) && !yield(transaction, err) {
				return
			}
		}
	}
}

// FindTxid returns the position of txid, which must be in the layer.
func (l *Layer) FindTxid(ctx context.Context, store objectstore.Store, txid chain.Txid) (chain.Position, error) {
	for _, entry := range l.Index.Table {
		if entry.Last.Txid == txid {
			return entry.Last, nil
		}
	}
	for transaction, err := range l.ReadTransactions(ctx, store, txid-1, txid) {
		return transaction.Position, err
	}
	return chain.Position{}, fmt.Errorf("txid %d is outside the layer of txids %d to %d",
		txid, l.Ref.FirstTxid, l.Ref.Last.Txid)
}

// FindTime returns the layer's last commit at or before limit. ok is false if its first commit is later.
func (l *Layer) FindTime(
	ctx context.Context, store objectstore.Store, limit chain.Time,
) (last chain.Position, ok bool, err error) {
	table := l.Index.Table
	index := sort.Search(len(table), func(index int) bool { return table[index].Last.Time > limit })
	if index > 0 {
		last = table[index-1].Last
	}
	if index < len(table) {
		entry := table[index]
		for transaction, err := range l.ReadTransactions(ctx, store, entry.FirstTxid-1, entry.Last.Txid-1) {
			if err != nil {
				return chain.Position{}, false, err
			}
			if transaction.Time <= limit {
				last = transaction.Position
			}
		}
	}
	return last, last.Txid != 0, nil
}
