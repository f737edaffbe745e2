package manifest

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/segment"
)

// Garbage lists objects whose references were removed at RemovedAt: those at
// Keys, and everything that Generations and Archives reference.
type Garbage struct {
	RemovedAt   chain.Time   `json:"removed_at"`
	Keys        []string     `json:"keys,omitempty"`
	Generations []Generation `json:"generations,omitempty"`
	Archives    []Archive    `json:"archives,omitempty"`
	// Segments, if not empty, describes the objects at Keys in the same order.
	Segments []ReplacedSegment `json:"segments,omitempty"`
}

// ReplacedSegment locates the history of a segment in the garbage, from which a repair can rewrite
// its replacement. A whole segment.Ref would be several times as large, in every write of the manifest.
type ReplacedSegment struct {
	LastTxid      chain.Txid `json:"last"`
	ObjectSizes   []int64    `json:"sizes"`
	HistorySize   int64      `json:"history"`
	DirectorySize int64      `json:"directory"`
	// Layer locates and proves the index of a layer.
	Layer layer.Summary `json:"layer,omitzero"`
}

// NewSegmentGarbage returns the garbage for the objects of replaced.
func NewSegmentGarbage(replaced []segment.Ref) (garbage Garbage) {
	for _, ref := range replaced {
		entry := ReplacedSegment{
			LastTxid: ref.Last.Txid, HistorySize: ref.History.Size, DirectorySize: ref.History.DirectorySize,
			Layer: layer.Summary{IndexSize: ref.Layer.IndexSize, IndexChecksum: ref.Layer.IndexChecksum},
		}
		for _, object := range ref.Objects {
			garbage.Keys, entry.ObjectSizes = append(garbage.Keys, object.Key), append(entry.ObjectSizes, object.Size)
		}
		garbage.Segments = append(garbage.Segments, entry)
	}
	return garbage
}

// ListSegments returns references to Segments that suffice to read their history blocks, which have their own checksums.
func (g Garbage) ListSegments() (refs []segment.Ref) {
	keys := g.Keys
	for _, entry := range g.Segments {
		if len(entry.ObjectSizes) == 0 || len(entry.ObjectSizes) > len(keys) {
			break
		}
		ref := segment.Ref{
			Last:    chain.Position{Txid: entry.LastTxid},
			Layer:   entry.Layer,
			History: segment.Section{Size: entry.HistorySize, DirectorySize: entry.DirectorySize},
		}
		ref.FirstTxid, _ = segment.ParseKey(keys[0])
		for index, size := range entry.ObjectSizes {
			ref.Objects = append(ref.Objects, chain.ObjectRef{Key: keys[index], Size: size})
		}
		refs, keys = append(refs, ref), keys[len(entry.ObjectSizes):]
	}
	return refs
}

// AddGarbage appends garbage with a RemovedAt of now, or later if that is
// needed to keep the times strictly ascending.
func (m *Manifest) AddGarbage(garbage Garbage, now chain.Time) {
	garbage.RemovedAt = now
	if count := len(m.Garbage); count > 0 {
		garbage.RemovedAt = max(garbage.RemovedAt, m.Garbage[count-1].RemovedAt+1)
	}
	m.Garbage = append(m.Garbage, garbage)
}
