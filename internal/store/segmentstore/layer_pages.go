package segmentstore

import (
	"context"
	"iter"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// BlockReader returns the runs of each of the blocks at indexes of one layer. Callers do not modify them.
type BlockReader = func(ctx context.Context, indexes []int) ([][]layer.Run, error)

// ReadBlocks yields the runs of each of the blocks at indexes, after it has compared the block with the index.
func (l *Layer) ReadBlocks(
	ctx context.Context, store objectstore.Store, indexes []int, options ReadOptions,
) iter.Seq2[[]layer.Run, error] {
	return readLayerBlocks(ctx, store, l, indexes, options, l.decodeRuns)
}

// NewBlockReader returns a BlockReader without a cache.
func (l *Layer) NewBlockReader(store objectstore.Store) BlockReader {
	return func(ctx context.Context, indexes []int) (blocks [][]layer.Run, _ error) {
		for runs, err := range l.ReadBlocks(ctx, store, indexes, ReadOptions{}) {
			if err != nil {
				return nil, err
			}
			blocks = append(blocks, runs)
		}
		return blocks, nil
	}
}

// ReadRuns returns the runs with which layer.Replay advances each of firstPage to lastPage to txid through.
func (l *Layer) ReadRuns(
	ctx context.Context, read BlockReader, firstPage, lastPage uint32, through chain.Txid,
) (selected []layer.Run, err error) {
	lastStart := chain.Txid(math.MaxUint64)
	blocks, err := read(ctx, l.Index.SelectReplayBlocks(firstPage, lastPage, through))
	if failure.IsDamage(err) && through < l.Ref.Last.Txid {
		// The runs after through only add a check, so damage to them must not fail the read.
		blocks, err = read(ctx, l.Index.SelectBlocks(firstPage, lastPage, through))
		lastStart = through
	}
	for _, runs := range blocks {
		for _, run := range runs {
			if firstPage <= run.Page && run.Page <= lastPage && run.GetFirstTxid() <= lastStart {
				selected = append(selected, run)
			}
		}
	}
	return selected, err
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
	for run, err := range parallel.Flatten(l.ReadBlocks(ctx, store, partial, ReadOptions{})) {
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
