package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListChunks returns the chunks of snapshot in page order.
func ListChunks(ctx context.Context, store objectstore.Store, snapshot manifest.Snapshot) ([]chain.ObjectRef, error) {
	if snapshot.ChunkList == nil {
		return listDirectChunks(snapshot), nil
	}
	data, err := objectstore.GetVerified(ctx, store, *snapshot.ChunkList)
	if err != nil {
		return nil, err
	}
	chunks, err := DecodeChunkList(data)
	if err != nil {
		return nil, failure.NewCorrupt(snapshot.ChunkList.Key, err)
	}
	return chunks, nil
}

// ListObjects returns every object of snapshot: its chunks, then its chunk list if it has one.
func ListObjects(ctx context.Context, store objectstore.Store, snapshot manifest.Snapshot) ([]chain.ObjectRef, error) {
	chunks, err := ListChunks(ctx, store, snapshot)
	if err != nil || snapshot.Inline != nil {
		return nil, err
	}
	objects := append([]chain.ObjectRef(nil), chunks...)
	if snapshot.ChunkList != nil {
		objects = append(objects, *snapshot.ChunkList)
	}
	return objects, nil
}

func encodeChunkList(tenant chain.TenantID, pageCount uint32, chunks []chain.ObjectRef) []byte {
	raw := binary.AppendUvarint(nil, uint64(len(chunks)))
	for _, chunk := range chunks {
		raw = appendObjectRef(raw, chunk)
	}
	return block.Append(nil, block.Header{Kind: block.ChunkList, Tenant: tenant, First: 1, Last: uint64(pageCount)}, raw)
}

// DecodeChunkList decodes the object that manifest.Snapshot.ChunkList references.
func DecodeChunkList(data []byte) ([]chain.ObjectRef, error) {
	encoded, err := block.Parse(data)
	if err != nil {
		return nil, err
	}
	raw, err := encoded.AppendPayload(nil)
	if err != nil {
		return nil, err
	}
	decoder := chain.NewDecoder(raw)
	chunks := make([]chain.ObjectRef, decoder.ReadCount(2+chain.ChecksumSize))
	for index := range chunks {
		chunks[index] = readObjectRef(decoder)
	}
	if encoded.Kind != block.ChunkList || !decoder.IsComplete() {
		return nil, fmt.Errorf("chunk list: %w", chain.ErrMalformed)
	}
	return chunks, nil
}

func appendObjectRef(dst []byte, ref chain.ObjectRef) []byte {
	dst = chain.AppendString(dst, ref.Key)
	return ref.Checksum.Append(binary.AppendUvarint(dst, uint64(ref.Size)))
}

func readObjectRef(decoder *chain.Decoder) chain.ObjectRef {
	return chain.ObjectRef{
		Key:      decoder.ReadString(),
		Size:     int64(decoder.ReadUvarint32()),
		Checksum: decoder.ReadChecksum(),
	}
}
