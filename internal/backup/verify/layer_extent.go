package verify

import (
	"cmp"
	"context"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// noEnd is the end of a loss that only a later snapshot ends.
const noEnd = chain.Txid(math.MaxUint64)

// layerDamage lists the damaged blocks of a layer in ascending order.
type layerDamage struct {
	opened       *segmentstore.Layer
	blockIndexes []int
}

// measureLayer is MeasureSegment for a layer. The extent spans the losses of all its damaged blocks.
func measureLayer(ctx context.Context, store objectstore.Store, ref segment.Ref) (Extent, error) {
	extent := newWholeExtent(ref)
	opened, err := segmentstore.OpenLayer(ctx, store, ref)
	if err != nil {
		return extent, Findings{}.AddDamage(err)
	}
	start, end := noEnd, chain.Txid(0)
	extent.damage = &layerDamage{opened: opened}
	for _, object := range ref.Objects {
		stored, err := objectstore.GetValidated(ctx, store, object.Key, object.CheckContent)
		if err != nil && !failure.IsDamage(objectstore.ClassifyReadError(object.Key, err)) {
			return Extent{}, err
		}
		for blockIndex := range opened.FindDamagedBlocks(object, stored.Data) {
			blockStart, blockEnd := findDependentTxids(opened.Index, blockIndex)
			extent.damage.blockIndexes = append(extent.damage.blockIndexes, blockIndex)
			start, end = min(start, blockStart), max(end, blockEnd)
		}
	}
	if start == noEnd {
		return Extent{}, nil
	}
	if start > ref.FirstTxid {
		extent.Range.FromTxid = start
		if extent.Range.FromTime, err = findEarliestTime(ctx, store, opened, start); err != nil {
			return Extent{}, err
		}
	}
	if end == noEnd {
		return extent, nil
	}
	restorable, err := opened.FindTxid(ctx, store, end)
	extent.IsSkippable, extent.Range.ToTxid, extent.Range.ToTime = true, end, restorable.Time
	return extent, err
}

// findDependentTxids returns the txids, from start and before end, whose restore reads a block.
func findDependentTxids(index *layer.Index, blockIndex int) (start, end chain.Txid) {
	if blockIndex >= len(index.Blocks) {
		entry := index.Table[blockIndex-len(index.Blocks)]
		return entry.FirstTxid, entry.Last.Txid
	}
	return index.Blocks[blockIndex].MinTxid, cmp.Or(index.FindReplacementTxid(blockIndex), noEnd)
}

// findEarliestTime returns the commit time of txid, or the time after its predecessor's if that is damaged.
func findEarliestTime(
	ctx context.Context, store objectstore.Store, opened *segmentstore.Layer, txid chain.Txid,
) (chain.Time, error) {
	position, err := opened.FindTxid(ctx, store, txid)
	if !failure.IsDamage(err) {
		return position.Time, err
	}
	position, err = opened.FindTxid(ctx, store, txid-1)
	return position.Time + 1, err
}
