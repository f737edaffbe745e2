package segmentstore

import (
	"context"
	"iter"

	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadTableBlocks yields the transactions of each block at the ascending indexes of Index.Table.
func (l *Layer) ReadTableBlocks(
	ctx context.Context, store objectstore.Store, tableIndexes []int, options ReadOptions,
) iter.Seq2[[]layer.Transaction, error] {
	blockIndexes := make([]int, len(tableIndexes))
	for index, tableIndex := range tableIndexes {
		blockIndexes[index] = len(l.Index.Blocks) + tableIndex
	}
	return readLayerBlocks(ctx, store, l, blockIndexes, options, l.decodeTransactions)
}
