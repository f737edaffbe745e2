package manifest

import (
	"path"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Snapshot references a committed snapshot of a generation's base.
type Snapshot struct {
	// StoredBytes is the compressed size of all chunks.
	StoredBytes int64 `json:"stored_bytes"`
	// ChunkPageCount is the number of pages in every chunk but the last.
	ChunkPageCount uint32 `json:"chunk_page_count,omitempty"`
	// Chunks lists the chunks of a small snapshot in page order.
	Chunks []chain.ObjectRef `json:"chunks,omitempty"`
	// ChunkList references the object that lists the chunks of a large snapshot.
	ChunkList *chain.ObjectRef `json:"chunk_list,omitempty"`
	// Inline is the only chunk of the snapshot of an empty database, which has no object. It needs format 5.
	Inline []byte `json:"inline,omitempty"`
}

// GetSnapshotDirectory returns the directory of all keys of the snapshot of g, or "" if it has none.
func (g Generation) GetSnapshotDirectory() string {
	switch stored := g.Snapshot; {
	case stored != nil && stored.ChunkList != nil:
		return path.Dir(stored.ChunkList.Key)
	case stored != nil && len(stored.Chunks) > 0:
		return path.Dir(stored.Chunks[0].Key)
	}
	return ""
}
