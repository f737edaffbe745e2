package snapshot

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// BlockSize is the uncompressed size of a block of pages in bytes.
const BlockSize = 128 << 10

// chunkEncoder reads and compresses chunks. It reuses its buffers.
type chunkEncoder struct {
	pages, decoded, chunk []byte
	// blocks describes the latest chunk, in memory that is not reused.
	blocks []blockEntry
}

// encodeChunk returns the chunk of pageCount pages from firstPage, valid until
// the next call, and the checksum of the pages that decoding it gives.
func (e *chunkEncoder) encodeChunk(ctx context.Context, u *upload, firstPage, pageCount uint32) ([]byte, chain.Checksum, error) {
	pageSize := u.source.PageSize()
	chunkSize := int(pageCount) * pageSize
	e.pages = slices.Grow(e.pages[:0], min(chunkSize, BlockSize))
	e.chunk, e.blocks = e.chunk[:0], nil
	var checksum chain.Checksum
	for offset := 0; offset < chunkSize; offset += BlockSize {
		pages, page := e.pages[:min(BlockSize, chunkSize-offset)], firstPage+uint32(offset/pageSize)
		err := parallel.RunThrottled(ctx, u.options.Throttle, len(pages), func() error {
			if err := u.source.ReadPages(ctx, page, pages); err != nil {
				return fmt.Errorf("read source pages from %d: %w", page, err)
			}
			lastPage := uint64(page) + uint64(len(pages)/pageSize) - 1
			header := block.Header{Kind: block.Pages, Tenant: u.tenant, First: uint64(page), Last: lastPage}
			start := len(e.chunk)
			if err := e.appendBlock(header, pages); err != nil {
				return err
			}
			pageSum := chain.SumPages(page, e.decoded, pageSize)
			entry := blockEntry{pageSum: pageSum.Lo, offset: uint32(start), size: uint32(len(e.chunk) - start)}
			checksum, e.blocks = checksum.Add(pageSum), append(e.blocks, entry)
			return nil
		})
		if err != nil {
			return nil, checksum, err
		}
		if offset == 0 {
			e.chunk = slices.Grow(e.chunk, len(e.chunk)*(chunkSize/BlockSize))
		}
	}
	return e.chunk, checksum, nil
}

// appendBlock appends a block of pages to e.chunk and decodes it into e.decoded.
func (e *chunkEncoder) appendBlock(header block.Header, pages []byte) error {
	start := len(e.chunk)
	e.chunk = block.Append(e.chunk, header, pages)
	encoded, err := block.Parse(e.chunk[start:])
	if err == nil {
		e.decoded, err = encoded.AppendPayload(e.decoded[:0])
	}
	return err
}

// FetchChunk returns the verified content of chunk, in buffer if it fits.
func FetchChunk(ctx context.Context, store objectstore.Store, chunk chain.ObjectRef, buffer []byte) ([]byte, error) {
	if int64(cap(buffer)) < chunk.Size {
		buffer = make([]byte, chunk.Size+chunk.Size/16)
	}
	buffer = buffer[:chunk.Size]
	return buffer, objectstore.ReadRangeVerified(ctx, store, chunk.Key, 0, buffer, chunk.CheckContent)
}

// DecodeChunk fills pages from chunk, which must hold exactly those pages, starting at firstPage.
func DecodeChunk(pages, chunk []byte, tenant chain.TenantID, firstPage uint32, pageSize int) error {
	blocks, err := block.ParseAll(chunk, block.Pages, tenant)
	if err != nil {
		return err
	}
	decoded := pages[:0:len(pages)]
	for _, encoded := range blocks {
		expectedPage := uint64(firstPage) + uint64(len(decoded)/pageSize)
		if encoded.First != expectedPage || encoded.RawSize%pageSize != 0 || encoded.RawSize > len(pages)-len(decoded) {
			return fmt.Errorf("chunk block has %d bytes from page %d, expected at most %d bytes from page %d",
				encoded.RawSize, encoded.First, len(pages)-len(decoded), expectedPage)
		}
		if decoded, err = encoded.AppendPayload(decoded); err != nil {
			return err
		}
	}
	if len(decoded) != len(pages) {
		return fmt.Errorf("chunk has %d bytes of pages, expected %d", len(decoded), len(pages))
	}
	return nil
}
