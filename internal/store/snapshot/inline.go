package snapshot

import (
	"bytes"
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// EncodeInline returns the snapshot of source, a database of one page, with its chunk in the manifest.
func EncodeInline(ctx context.Context, tenant chain.TenantID, source chain.PageSource) (manifest.Snapshot, error) {
	position := source.Position()
	chunk, pageSum, err := new(chunkEncoder).encodeChunk(ctx, &upload{tenant: tenant, source: source}, 1, 1)
	if err == nil && pageSum != position.Checksum {
		err = fmt.Errorf("%w: page 1 at txid %d sums to %s, expected %s", ErrSourceDamaged, position.Txid, pageSum, position.Checksum)
	}
	chunkPageCount := chooseChunkPageCount(position.PageCount, source.PageSize(), 0)
	return manifest.Snapshot{StoredBytes: int64(len(chunk)), ChunkPageCount: chunkPageCount, Inline: bytes.Clone(chunk)}, err
}

// listDirectChunks returns the chunks of a snapshot without a chunk list. An inline chunk has no key.
func listDirectChunks(snapshot manifest.Snapshot) []chain.ObjectRef {
	if snapshot.Inline != nil {
		return []chain.ObjectRef{chain.NewObjectRef("", snapshot.Inline)}
	}
	return snapshot.Chunks
}

// ReadChunk is FetchChunk for any result of ListChunks of snapshot.
func ReadChunk(
	ctx context.Context, store objectstore.Store, snapshot manifest.Snapshot, chunk chain.ObjectRef, buffer []byte,
) ([]byte, error) {
	if snapshot.Inline != nil {
		return append(buffer[:0], snapshot.Inline...), nil
	}
	return FetchChunk(ctx, store, chunk, buffer)
}
