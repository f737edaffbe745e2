package snapshot

import (
	"context"
	"path"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Describe returns the snapshot of pageCount pages that objects, the listing of one generation's directory, would be.
// It is for a caller that has lost the reference, and who must verify the content. ok is false if a chunk is absent.
func Describe(
	ctx context.Context, store objectstore.Store, objects []objectstore.ObjectInfo, pageCount uint32, pageSize int,
) (described manifest.Snapshot, ok bool, err error) {
	described.ChunkPageCount = chooseChunkPageCount(pageCount, pageSize, 0)
	chunks := make([]chain.ObjectRef, CountChunks(pageCount, described.ChunkPageCount))
	for _, object := range objects {
		name, ref := path.Base(object.Key), chain.ObjectRef{Key: object.Key, Size: object.Size}
		separator := strings.LastIndexByte(name, '-')
		if separator < 0 || ref.Checksum.UnmarshalText([]byte(name[separator+1:])) != nil {
			continue
		}
		if index, err := strconv.ParseUint(name[:separator], 10, 32); err != nil {
			described.ChunkList = &ref
		} else if index < uint64(len(chunks)) {
			chunks[index] = ref
		}
	}
	if described.ChunkList == nil {
		described.Chunks = chunks
	} else if chunks, err = ListChunks(ctx, store, described); err != nil {
		return manifest.Snapshot{}, false, err
	}
	for _, chunk := range chunks {
		if described.StoredBytes += chunk.Size; chunk.Key == "" {
			return manifest.Snapshot{}, false, nil
		}
	}
	return described, len(chunks) == CountChunks(pageCount, described.ChunkPageCount), nil
}
