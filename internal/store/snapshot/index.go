package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// indexedListName starts the name of a chunk list that a block index follows.
	indexedListName = "list-blocks"
	// chunksPerIndexBlock keeps each block of an index far below block.MaxRawSize.
	chunksPerIndexBlock = 4096
	maxTopPageCount     = 192
	sumSize             = 8
)

// blockEntry describes one block of a chunk.
type blockEntry struct {
	// pageSum is the low half of the block's share of the database checksum.
	pageSum      uint64
	offset, size uint32
}

// Index locates and verifies each block of a snapshot. It is immutable.
type Index struct {
	// TopPages are the pages that most statements read, the most useful first.
	TopPages []uint32

	Location
	chunks []confirmedChunk
}

// Location identifies a stored snapshot and the state that it must hold.
type Location struct {
	Tenant   chain.TenantID
	Snapshot manifest.Snapshot
	Base     chain.Position
	PageSize int
}

// GetKey returns the key of an object that belongs only to this snapshot.
func (l Location) GetKey() string {
	switch {
	case l.Snapshot.ChunkList != nil:
		return l.Snapshot.ChunkList.Key
	case len(l.Snapshot.Chunks) > 0:
		return l.Snapshot.Chunks[0].Key
	}
	return KeyPrefix(l.Tenant)
}

// IsIndexed reports whether OpenIndex works on snapshot. A large one of an earlier release has no block index.
func IsIndexed(snapshot manifest.Snapshot) bool {
	return snapshot.ChunkList == nil || strings.HasPrefix(path.Base(snapshot.ChunkList.Key), indexedListName)
}

// MemorySize returns the approximate size of the Index in bytes.
func (x *Index) MemorySize() int64 {
	return int64(len(x.chunks)) * int64(256+16*x.countBlocksPerChunk())
}

func (x *Index) countPagesPerBlock() uint32 { return uint32(BlockSize / x.PageSize) }

func (x *Index) countBlocksPerChunk() int {
	return CountChunks(x.Snapshot.ChunkPageCount, x.countPagesPerBlock())
}

// FindBlock returns the index of the block that holds page. Consecutive blocks hold consecutive pages.
func (x *Index) FindBlock(page uint32) int {
	chunkIndex, pageIndex := (page-1)/x.Snapshot.ChunkPageCount, (page-1)%x.Snapshot.ChunkPageCount
	return int(chunkIndex)*x.countBlocksPerChunk() + int(pageIndex/x.countPagesPerBlock())
}

// GetBlockPages returns the pages of the block at blockIndex.
func (x *Index) GetBlockPages(blockIndex int) (firstPage, lastPage uint32) {
	chunkStart := uint32(blockIndex/x.countBlocksPerChunk()) * x.Snapshot.ChunkPageCount
	start := chunkStart + uint32(blockIndex%x.countBlocksPerChunk())*x.countPagesPerBlock()
	return start + 1, min(start+x.countPagesPerBlock(), chunkStart+x.Snapshot.ChunkPageCount, x.Base.PageCount)
}

func (x *Index) locateBlock(blockIndex int) (key string, entry blockEntry) {
	chunk := &x.chunks[blockIndex/x.countBlocksPerChunk()]
	return chunk.object.Key, chunk.blocks[blockIndex%x.countBlocksPerChunk()]
}

func (x *Index) countChunkPages(chunkIndex int) uint32 {
	return min(x.Snapshot.ChunkPageCount, x.Base.PageCount-uint32(chunkIndex)*x.Snapshot.ChunkPageCount)
}

func (x *Index) setChunks(objects []chain.ObjectRef) error {
	for _, object := range objects {
		x.chunks = append(x.chunks, confirmedChunk{object: object})
	}
	return CheckChunkCount(len(objects), x.Snapshot.ChunkPageCount, x.Base.PageCount)
}

// CheckChunkCount returns an error unless a snapshot of pageCount pages has chunkCount chunks.
func CheckChunkCount(chunkCount int, chunkPageCount, pageCount uint32) error {
	if chunkPageCount == 0 || chunkCount != CountChunks(pageCount, chunkPageCount) {
		return fmt.Errorf("%d chunks of %d pages cannot hold %d pages", chunkCount, chunkPageCount, pageCount)
	}
	return nil
}

// checkSums ties every block to the database checksum.
func (x *Index) checkSums() error {
	var sum uint64
	for _, chunk := range x.chunks {
		for _, entry := range chunk.blocks {
			sum += entry.pageSum
		}
	}
	if sum != x.Base.Checksum.Lo {
		return fmt.Errorf("the snapshot's blocks sum to %016x, expected %016x", sum, x.Base.Checksum.Lo)
	}
	return nil
}

// appendIndex appends a block of top pages, and then the entries of chunks.
func appendIndex(dst []byte, tenant chain.TenantID, topPages []uint32, chunks []confirmedChunk) []byte {
	raw := binary.AppendUvarint(nil, uint64(len(topPages)))
	for _, page := range topPages {
		raw = binary.AppendUvarint(raw, uint64(page))
	}
	header := block.Header{Kind: block.PageIndex, Tenant: tenant}
	dst = block.Append(dst, header, raw)
	for group := range slices.Chunk(chunks, chunksPerIndexBlock) {
		raw = raw[:0]
		for _, chunk := range group {
			for _, entry := range chunk.blocks {
				raw = binary.BigEndian.AppendUint64(binary.AppendUvarint(raw, uint64(entry.size)), entry.pageSum)
			}
		}
		dst = block.Append(dst, header, raw)
	}
	return dst
}

// decodeList fills x from a chunk list and the result of appendIndex after it.
func (x *Index) decodeList(data []byte) error {
	objects, err := DecodeChunkList(data)
	if err != nil {
		return err
	}
	list, _ := block.Parse(data) // DecodeChunkList has parsed it.
	blocks, err := block.ParseAll(data[list.Size:], block.PageIndex, x.Tenant)
	if err = errors.Join(err, x.setChunks(objects)); err != nil {
		return err
	}
	raw := make([]byte, 0, len(data))
	for _, encoded := range blocks {
		if raw, err = encoded.AppendPayload(raw); err != nil {
			return err
		}
	}
	decoder := chain.NewDecoder(raw)
	for range decoder.ReadCount(1) {
		x.TopPages = append(x.TopPages, decoder.ReadUvarint32())
	}
	for index := range x.chunks {
		x.chunks[index].blocks = readEntries(decoder, CountChunks(x.countChunkPages(index), x.countPagesPerBlock()))
	}
	if !decoder.IsComplete() {
		return fmt.Errorf("block index: %w", chain.ErrMalformed)
	}
	return nil
}

func readEntries(decoder *chain.Decoder, count int) []blockEntry {
	entries, offset := make([]blockEntry, count), uint32(0)
	for index := range entries {
		size, sum := decoder.ReadUvarint32(), decoder.ReadBytes(sumSize)
		if decoder.Err() != nil {
			return nil
		}
		entries[index], offset = blockEntry{pageSum: binary.BigEndian.Uint64(sum), offset: offset, size: size},
			offset+size
	}
	return entries
}

func listTopPages(ctx context.Context, source chain.PageSource) []uint32 {
	page := make([]byte, source.PageSize())
	return btree.ListTopPages(maxTopPageCount, func(number uint32) []byte {
		// The result is only a hint, and every page has already been read once.
		if number == 0 || number > source.Position().PageCount || source.ReadPages(ctx, number, page) != nil {
			return nil
		}
		return page
	})
}
