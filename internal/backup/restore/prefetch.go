package restore

import (
	"context"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// maxPrefetchedLayerBytes is the stored size up to which all layers of a plan are read when it opens.
const maxPrefetchedLayerBytes = 2 << 20

// PrefetchPoint loads into the cache what OpenPages and the first statements at point will need, so
// that those round trips overlap the caller's own. It ignores errors, which OpenPages meets again.
func (r *Reader) PrefetchPoint(ctx context.Context, point chain.Point, options PageOptions) {
	ctx, current := objectstore.WithUrgentReads(ctx), r.view.Load()
	point, err := current.manifest.ResolveMark(point)
	if err != nil || checkPoint(current.manifest, point, true) != nil {
		return
	}
	if point.Txid != nil {
		current.prefetchTxid(ctx, *point.Txid, options)
		return
	}
	var estimate sync.WaitGroup
	defer estimate.Wait()
	estimate.Go(func() { current.prefetchTxid(ctx, current.estimateTxid(point), options) })
	if position, err := current.resolveRetainedPoint(ctx, point); err == nil {
		current.prefetchTxid(ctx, position.Txid, options)
	}
}

// estimateTxid returns, without I/O, a txid that most likely has the snapshot and the layers of point.
func (v *view) estimateTxid(point chain.Point) chain.Txid {
	txid := max(v.manifest.Compacted.Txid, v.manifest.CurrentGeneration().Base.Txid)
	if point.Time != nil {
		return min(txid, v.findLastTxid(*point.Time)+1)
	}
	return txid
}

func (v *view) prefetchTxid(ctx context.Context, txid chain.Txid, options PageOptions) {
	path, err := (&planner{damage: &damageSet{}}).planPages(ctx, v, txid, options)
	if err != nil {
		return
	}
	if indexes, err := path.loadIndexes(ctx); err == nil {
		var end sync.WaitGroup
		end.Go(func() { _, _ = path.findEnd(ctx, indexes.histories) })
		path.prefetchTopPages(ctx, indexes)
		end.Wait()
	}
}

// prefetchTopPages loads page 1 and the top of each b-tree. Small layers cost one request each, so they are read whole.
func (p *pagePlan) prefetchTopPages(ctx context.Context, indexes pageIndexes) {
	blocks := p.selectBlocks(indexes, listIntervals(append([]uint32{1}, indexes.base.TopPages...)))
	var layerBytes int64
	for _, history := range indexes.histories {
		if history.layer != nil {
			layerBytes += history.segment.StoredBytes()
		}
	}
	for historyIndex, history := range indexes.histories {
		if history.layer != nil && layerBytes <= maxPrefetchedLayerBytes {
			for blockIndex, entry := range history.layer.Index.Blocks {
				blocks.addBlock(historyIndex, blockIndex, int(entry.RawSize))
			}
		}
	}
	p.prefetchBlocks(objectstore.WithUrgentReads(ctx), indexes, blocks)
}

func listIntervals(pages []uint32) (intervals []pageInterval) {
	for _, page := range pages {
		intervals = append(intervals, pageInterval{page, page})
	}
	return intervals
}

// prefetchPages loads the blocks of intervals, the most urgent first.
func (p *pagePlan) prefetchPages(ctx context.Context, intervals []pageInterval) {
	if indexes, err := p.loadIndexes(ctx); err == nil {
		p.prefetchBlocks(ctx, indexes, p.selectBlocks(indexes, intervals))
	}
}

// blockSelection is a set of blocks for each history, and for the snapshot at fromBase.
type blockSelection struct {
	blocks               map[int]map[int]bool
	rawBytes, limitBytes int64
}

// addBlock ignores a block beyond the limit.
func (s *blockSelection) addBlock(historyIndex, blockIndex, rawBytes int) {
	if s.blocks[historyIndex][blockIndex] || s.rawBytes+int64(rawBytes) > s.limitBytes {
		return
	}
	if s.blocks[historyIndex] == nil {
		s.blocks[historyIndex] = map[int]bool{}
	}
	s.blocks[historyIndex][blockIndex], s.rawBytes = true, s.rawBytes+int64(rawBytes)
}

func (p *pagePlan) selectBlocks(indexes pageIndexes, intervals []pageInterval) *blockSelection {
	selection := &blockSelection{blocks: map[int]map[int]bool{}, limitBytes: p.cache.GetBlockCapacity() / 2}
	for _, interval := range intervals {
		replay := newRangeReplay(p.blockReader, indexes.histories, interval, true)
		for _, blockIndex := range replay.listBaseBlocks(indexes.base) {
			selection.addBlock(fromBase, blockIndex, snapshot.BlockSize)
		}
		for batch := range replay.listBatches {
			for _, blockIndex := range batch.blockIndexes {
				selection.addBlock(batch.historyIndex, blockIndex, batch.rawBytes/len(batch.blockIndexes))
			}
		}
	}
	return selection
}

// prefetchBlocks ignores errors: a read that needs one of the blocks meets its error again.
func (p *pagePlan) prefetchBlocks(ctx context.Context, indexes pageIndexes, selection *blockSelection) {
	release, err := p.cache.ReservePrefetch(ctx, selection.rawBytes)
	if err != nil {
		return
	}
	defer release()
	var reads sync.WaitGroup
	for historyIndex, blocks := range selection.blocks {
		reads.Go(func() {
			if blockIndexes := slices.Sorted(maps.Keys(blocks)); historyIndex == fromBase {
				_, _ = p.readPageBlocks(ctx, indexes.base, blockIndexes)
			} else {
				_, _ = p.readRunBlocks(ctx, indexes.histories[historyIndex], blockIndexes)
			}
		})
	}
	reads.Wait()
}
