package segmentstore

import (
	"context"
	"fmt"
	"iter"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// mergeReadAheadBytes bounds the stored bytes that a merge holds of all its inputs together.
const mergeReadAheadBytes = 32 << 20

// MergeLayers stores one layer with the transactions and tags of inputs, which must be consecutive.
// It streams, and checks its output as Upload does.
func MergeLayers(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, inputs []*Layer, options UploadOptions,
) (segment.Ref, error) {
	readOptions := ReadOptions{
		Concurrency: 2, RequestSize: min(mergeReadAheadBytes/2/len(inputs), maxSpanSize), Throttle: options.Throttle,
	}
	var digest layer.Digest
	blocks := make([]iter.Seq2[[]layer.Run, error], len(inputs))
	for index, input := range inputs {
		if first := input.Index.Table[0]; index > 0 && !first.Continues(inputs[index-1].Index.GetLast()) {
			return segment.Ref{}, fmt.Errorf("txid %d does not continue the previous layer", first.FirstTxid)
		}
		all := input.selectBlocksByTxid(0, input.Ref.Last.Txid)
		blocks[index] = addToDigest(&digest, input.ReadBlocks(ctx, store, all, readOptions))
	}
	transactions := func(yield func(layer.Transaction, error) bool) {
		for _, input := range inputs {
			for transaction, err := range input.ReadTransactions(ctx, store, 0, input.Ref.Last.Txid) {
				if digest.AddTransaction(transaction); !yield(transaction, err) || err != nil {
					return
				}
			}
		}
	}
	writer := &layerWriter{store: store, tenant: tenant, options: options}
	ref, err := writer.writeLayer(ctx, layerInput{
		firstTxid: inputs[0].Ref.FirstTxid, runs: layer.MergeRuns(blocks), transactions: transactions, isMerge: true,
	})
	if err != nil {
		return segment.Ref{}, err
	}
	return ref, writer.checkDigest(digest)
}

// addToDigest yields blocks, and adds their runs to digest.
func addToDigest(digest *layer.Digest, blocks iter.Seq2[[]layer.Run, error]) iter.Seq2[[]layer.Run, error] {
	return func(yield func([]layer.Run, error) bool) {
		for runs, err := range blocks {
			for _, run := range runs {
				digest.AddRun(run)
			}
			if !yield(runs, err) {
				return
			}
		}
	}
}
