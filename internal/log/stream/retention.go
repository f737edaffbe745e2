package stream

import (
	"cmp"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
)

// A pack is the store's only copy of its transactions until compaction has written and read back their
// segment. The log's replicas keep those frames for that long, so that RepairPieces can replace a lost pack.

// packStart is the log offset below which the pack at sequence has no entry.
type packStart struct {
	sequence, offset uint64
	// segmentKeys has the first key of each of the pack's pieces with objects of their own, which do not name their pack.
	segmentKeys []string
}

func newPackStart(directory *pack.Pack, offset uint64) packStart {
	start := packStart{sequence: directory.Sequence, offset: offset}
	for _, event := range directory.Events {
		if event.Segment != nil {
			start.segmentKeys = append(start.segmentKeys, event.Segment.Objects[0].Key)
		}
	}
	return start
}

// findRetainedOffset returns the log offset below which no uncompacted piece of stored has an entry.
func (w *Writer) findRetainedOffset(stored *pack.Index) uint64 {
	firstSequence, segmentKeys := stored.Mark+1, map[string]bool{}
	for _, tenant := range stored.Tenants {
		// A tenant's commits in a former attachment were compacted before it left.
		for _, piece := range tenant.Pieces {
			if piece.Segment != nil {
				segmentKeys[piece.Segment.Objects[0].Key] = true
			} else if piece.Pack.Epoch == w.epoch {
				firstSequence = min(firstSequence, piece.Pack.Sequence)
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.packStarts = slices.DeleteFunc(w.packStarts, func(start packStart) bool {
		return start.sequence < firstSequence && !slices.ContainsFunc(start.segmentKeys, func(key string) bool { return segmentKeys[key] })
	})
	if len(w.packStarts) == 0 {
		return stored.ShippedOffset
	}
	return min(stored.ShippedOffset, w.packStarts[0].offset)
}

// TailExtent is what a tenant's uncompacted pieces keep in the store and on the log's replicas.
type TailExtent struct {
	PieceCount int
	// PackCount and LogBytes cover all tenants, from the first piece on. They are unbounded if that is of an earlier
	// epoch or has objects of its own.
	PackCount, LogBytes uint64
}

// MeasureTailExtent does no I/O.
func (w *Writer) MeasureTailExtent(tenant chain.TenantID) TailExtent {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pieces := w.index.Tenants[tenant].Pieces
	if len(pieces) == 0 {
		return TailExtent{}
	}
	first := pieces[0].Pack
	index, isFound := slices.BinarySearchFunc(w.packStarts, first.Sequence, func(start packStart, sequence uint64) int {
		return cmp.Compare(start.sequence, sequence)
	})
	if first.Epoch != w.epoch || !isFound {
		return TailExtent{PieceCount: len(pieces), PackCount: math.MaxUint64, LogBytes: math.MaxUint64}
	}
	return TailExtent{
		PieceCount: len(pieces), PackCount: w.index.Mark - first.Sequence,
		LogBytes: w.index.ScannedOffset - w.packStarts[index].offset,
	}
}
