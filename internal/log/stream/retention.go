package stream

import (
	"slices"

	"bilberry.dev/bilberry/internal/format/pack"
)

// A pack is the store's only copy of its transactions until compaction has written and read back their
// segment. The log's replicas keep those frames for that long, so that RepairPieces can replace a lost pack.

// packStart is the log offset below which the pack at sequence has no entry.
type packStart struct {
	sequence, offset uint64
}

// findRetainedOffset returns the log offset below which no uncompacted piece of stored has an entry.
func (w *Writer) findRetainedOffset(stored *pack.Index) uint64 {
	firstSequence := stored.Mark + 1
	for _, tenant := range stored.Tenants {
		// A tenant's commits in a former attachment were compacted before it left.
		if index := slices.IndexFunc(tenant.Pieces, func(piece pack.Piece) bool { return piece.Pack.Epoch == w.epoch }); index >= 0 {
			firstSequence = min(firstSequence, tenant.Pieces[index].Pack.Sequence)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.packStarts = slices.DeleteFunc(w.packStarts, func(start packStart) bool { return start.sequence < firstSequence })
	if len(w.packStarts) == 0 {
		return stored.ShippedOffset
	}
	return min(stored.ShippedOffset, w.packStarts[0].offset)
}
