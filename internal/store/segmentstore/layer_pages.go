package segmentstore

import (
	"context"
	"iter"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// listPagesConcurrency is high because nearly every block of a merged layer spans a range in its middle.
const listPagesConcurrency = 24

// ReadBlocks yields the runs of each of the blocks at indexes, after it has compared the block with the index.
func (l *Layer) ReadBlocks(
	ctx context.Context, store objectstore.Store, indexes []int, options ReadOptions,
) iter.Seq2[[]layer.Run, error] {
	return readLayerBlocks(ctx, store, l, indexes, options, l.decodeRuns)
}

// selectBlocksByTxid returns the run blocks that can hold a patch after txid after, up to through.
func (l *Layer) selectBlocksByTxid(after, through chain.Txid) (selected []int) {
	for index := range l.Index.Blocks {
		if entry := &l.Index.Blocks[index]; entry.MaxTxid > after && entry.MinTxid <= through {
			selected = append(selected, index)
		}
	}
	return selected
}

// ListPages returns the pages that are patched after txid after, up to through, in ascending
// order. It reads only the blocks that have patches both inside and outside that range.
func (l *Layer) ListPages(
	ctx context.Context, store objectstore.Store, after, through chain.Txid,
) (pages []uint32, _ error) {
	var partial []int
	for _, index := range l.selectBlocksByTxid(after, through) {
		entry := &l.Index.Blocks[index]
		if entry.MinTxid <= after || entry.MaxTxid > through {
			partial = append(partial, index)
			continue
		}
		for page := range entry.ListPages(1, math.MaxUint32) {
			pages = append(pages, page)
		}
	}
	isInRange := func(change layer.Patch) bool { return after < change.Txid && change.Txid <= through }
	options := ReadOptions{Concurrency: listPagesConcurrency}
	for run, err := range parallel.Flatten(l.ReadBlocks(ctx, store, partial, options)) {
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(run.Patches, isInRange) {
			pages = append(pages, run.Page)
		}
	}
	slices.Sort(pages)
	return slices.Compact(pages), nil
}
