package snapshot

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxRangeSize is the most stored bytes that one request reads. They take less time than a further round trip.
	maxRangeSize     = 2 << 20
	rangeConcurrency = 64
)

// VisitFunc receives the verified pages of one block. Calls are concurrent.
type VisitFunc func(blockIndex int, pages []byte)

// OpenIndex reads the block index of a snapshot that IsIndexed, in one round trip. A snapshot
// without a chunk list is small, so it is read whole instead, and visit may keep its blocks.
func OpenIndex(
	ctx context.Context, store objectstore.Store, location Location, throttle parallel.Throttle, visit VisitFunc,
) (*Index, error) {
	x := &Index{Location: location}
	var decoded [][]byte
	var invalidErr error
	if list := location.Snapshot.ChunkList; list != nil {
		data, err := objectstore.GetVerified(ctx, store, *list)
		if err != nil {
			return nil, err
		}
		invalidErr = x.decodeList(data)
	} else if invalidErr = x.setChunks(listDirectChunks(location.Snapshot)); invalidErr == nil {
		var err error
		if decoded, err = x.readChunks(ctx, store, throttle); err != nil {
			return nil, err
		}
	}
	if invalidErr == nil {
		invalidErr = x.checkSums()
	}
	if invalidErr != nil {
		return nil, failure.NewCorrupt(x.GetKey(), invalidErr)
	}
	for blockIndex, pages := range decoded {
		visit(blockIndex, pages)
	}
	return x, nil
}

// readChunks derives the entries of each chunk from its content, and returns the pages of every block.
func (x *Index) readChunks(ctx context.Context, store objectstore.Store, throttle parallel.Throttle) ([][]byte, error) {
	decoded := make([][][]byte, len(x.chunks))
	group, ctx := errgroup.WithContext(ctx)
	for index := range x.chunks {
		group.Go(func() error {
			chunk, firstPage := &x.chunks[index], uint32(index)*x.Snapshot.ChunkPageCount+1
			data, err := ReadChunk(ctx, store, x.Snapshot, chunk.object, nil)
			if err != nil {
				return err
			}
			return parallel.RunThrottled(ctx, throttle, int(x.countChunkPages(index))*x.PageSize, func() error {
				chunk.blocks, decoded[index], err = splitChunk(data, x.Tenant, firstPage, x.countChunkPages(index),
					x.PageSize)
				if err != nil {
					return failure.NewCorrupt(chunk.object.Key, err)
				}
				return nil
			})
		})
	}
	err := group.Wait()
	return slices.Concat(decoded...), err
}

// splitChunk returns the entry and the pages of each block of a chunk of pageCount pages.
func splitChunk(
	chunk []byte, tenant chain.TenantID, firstPage, pageCount uint32, pageSize int,
) (entries []blockEntry, decoded [][]byte, err error) {
	for offset, page, endPage := 0, firstPage,
		firstPage+pageCount; page < endPage; page += uint32(BlockSize / pageSize) {
		encoded, err := block.Parse(chunk[offset:])
		if err != nil {
			return nil, nil, err
		}
		pages := make([]byte, min(BlockSize, int(endPage-page)*pageSize))
		if err := DecodeChunk(pages, chunk[offset:][:encoded.Size], tenant, page, pageSize); err != nil {
			return nil, nil, err
		}
		pageSum := chain.SumPages(page, pages, pageSize).Lo
		entries = append(entries, blockEntry{pageSum: pageSum, offset: uint32(offset), size: uint32(encoded.Size)})
		decoded, offset = append(decoded, pages), offset+encoded.Size
	}
	return entries, decoded, nil
}

// ReadBlocks reads the blocks at the ascending blockIndexes concurrently, and adjacent ones in one request.
func (x *Index) ReadBlocks(
	ctx context.Context, store objectstore.Store, blockIndexes []int, throttle parallel.Throttle, visit VisitFunc,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangeConcurrency)
	for len(blockIndexes) > 0 && ctx.Err() == nil {
		adjacent := blockIndexes[:x.countAdjacent(blockIndexes)]
		blockIndexes = blockIndexes[len(adjacent):]
		group.Go(func() error { return x.readAdjacent(ctx, store, adjacent, throttle, visit) })
	}
	group.Go(ctx.Err)
	return group.Wait()
}

func (x *Index) countAdjacent(blockIndexes []int) int {
	firstKey, first := x.locateBlock(blockIndexes[0])
	for count := 1; count < len(blockIndexes); count++ {
		key, entry := x.locateBlock(blockIndexes[count])
		if blockIndexes[count] != blockIndexes[0]+count || key != firstKey ||
			entry.offset-first.offset >= maxRangeSize {
			return count
		}
	}
	return len(blockIndexes)
}

func (x *Index) readAdjacent(
	ctx context.Context, store objectstore.Store, blockIndexes []int, throttle parallel.Throttle, visit VisitFunc,
) error {
	key, first := x.locateBlock(blockIndexes[0])
	_, last := x.locateBlock(blockIndexes[len(blockIndexes)-1])
	var err error
	buffer := x.Snapshot.Inline // It is one block.
	if buffer == nil {
		buffer = make([]byte, last.offset+last.size-first.offset)
		err = objectstore.ReadRangeVerified(ctx, store, key, int64(first.offset), buffer, func(data []byte) error {
			_, err := block.ParseAll(data, block.Pages, x.Tenant)
			return err
		})
	}
	for _, blockIndex := range blockIndexes {
		if err != nil {
			break
		}
		_, entry := x.locateBlock(blockIndex)
		err = parallel.RunThrottled(ctx, throttle, BlockSize, func() error {
			pages, err := x.decodeBlock(blockIndex, buffer[entry.offset-first.offset:][:entry.size])
			if err != nil {
				return failure.NewCorrupt(key, err)
			}
			visit(blockIndex, pages)
			return nil
		})
	}
	return err
}

func (x *Index) decodeBlock(blockIndex int, encoded []byte) ([]byte, error) {
	firstPage, lastPage := x.GetBlockPages(blockIndex)
	pages := make([]byte, int(lastPage-firstPage+1)*x.PageSize)
	if err := DecodeChunk(pages, encoded, x.Tenant, firstPage, x.PageSize); err != nil {
		return nil, err
	}
	_, entry := x.locateBlock(blockIndex)
	if sum := chain.SumPages(firstPage, pages, x.PageSize).Lo; sum != entry.pageSum {
		return nil, fmt.Errorf("pages %d to %d sum to %016x, expected %016x", firstPage, lastPage, sum, entry.pageSum)
	}
	return pages, nil
}
