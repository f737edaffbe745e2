package restore

import (
	"context"
	"sort"
	"unsafe"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// blockReader reads the blocks of layers and snapshots through a cache.
type blockReader struct {
	store    objectstore.Store
	cache    *blockcache.Cache
	throttle parallel.Throttle
	// consumed is pages that are read only once. The cache does not keep a block that lies within them.
	consumed pageInterval
}

func (r blockReader) getRetainedSize(firstPage, lastPage uint32, sizeBytes int) int64 {
	if r.consumed.contains(firstPage, lastPage) {
		return blockcache.NotRetained
	}
	return int64(sizeBytes)
}

// readRunBlocks returns the runs of each of the ascending blockIndexes.
func (r blockReader) readRunBlocks(ctx context.Context, h pageHistory, blockIndexes []int) ([][]layer.Run, error) {
	options := segmentstore.ReadOptions{Throttle: r.throttle}
	load := func(missing []int, store blockcache.StoreFunc[[]layer.Run]) error {
		for runs, err := range h.layer.ReadBlocks(ctx, r.store, selectElements(blockIndexes, missing), options) {
			if err != nil {
				return err
			}
			entry := &h.layer.Index.Blocks[blockIndexes[missing[0]]]
			store(missing[0], runs, r.getRetainedSize(entry.FirstPage, entry.LastPage, measureRuns(runs)))
			missing = missing[1:]
		}
		return nil
	}
	blocks, err := blockcache.LoadAll(ctx, r.cache, listBlockKeys(h.segment.Objects[0].Key, blockIndexes), load)
	return blocks, h.wrapError(err)
}

// readPageBlocks returns the pages of each of the ascending blockIndexes.
func (r blockReader) readPageBlocks(ctx context.Context, index *snapshot.Index, blockIndexes []int) ([][]byte, error) {
	load := func(missing []int, store blockcache.StoreFunc[[]byte]) error {
		selected := selectElements(blockIndexes, missing)
		return index.ReadBlocks(ctx, r.store, selected, r.throttle, func(blockIndex int, pages []byte) {
			firstPage, lastPage := index.GetBlockPages(blockIndex)
			store(sort.SearchInts(blockIndexes, blockIndex), pages, r.getRetainedSize(firstPage, lastPage, len(pages)))
		})
	}
	return blockcache.LoadAll(ctx, r.cache, listBlockKeys(index.GetKey(), blockIndexes), load)
}

// findPosition returns the position of txid, which must be in opened.
func (r blockReader) findPosition(
	ctx context.Context, opened *segmentstore.Layer, txid chain.Txid,
) (chain.Position, error) {
	key := blockcache.Key{Kind: blockcache.Index, Object: opened.Ref.Objects[0].Key, Part: int64(txid)}
	return blockcache.Load(ctx, r.cache, key, func() (chain.Position, int64, error) {
		position, err := opened.FindTxid(ctx, r.store, txid)
		return position, 0, err
	})
}

func listBlockKeys(object string, blockIndexes []int) []blockcache.Key {
	keys := make([]blockcache.Key, len(blockIndexes))
	for index, blockIndex := range blockIndexes {
		keys[index] = blockcache.Key{Kind: blockcache.Block, Object: object, Part: int64(blockIndex)}
	}
	return keys
}

func selectElements(elements, indexes []int) []int {
	selected := make([]int, 0, len(indexes))
	for _, index := range indexes {
		selected = append(selected, elements[index])
	}
	return selected
}

// measureRuns returns the memory of runs in bytes.
func measureRuns(runs []layer.Run) int {
	size := len(runs) * int(unsafe.Sizeof(layer.Run{}))
	for _, run := range runs {
		for _, change := range run.Patches {
			size += int(unsafe.Sizeof(change)) + len(change.Data)
		}
	}
	return size
}
