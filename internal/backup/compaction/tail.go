package compaction

import (
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
)

const (
	// maxBatchBytes and maxBatchPieceCount bound one level-1 segment, whatever the backlog.
	maxBatchBytes      = 32 << 20
	maxBatchPieceCount = 4096
)

// Batch is the input of one level-1 segment: the transactions above After, up to Through.
type Batch struct {
	After, Through chain.Txid
	Pieces         []stream.Piece
	// Bulk, if not nil, is a level-0 segment under the tenant's prefix with exactly those transactions.
	Bulk *segment.Ref
	// lineage is set by writeBatch, and extends the manifest's by the transactions that it has read.
	lineage *manifest.Lineage
}

// PlanBatch returns the next batch of pieces, which must be in txid order. It
// ends at or before through, which must exceed m.Compacted, and never crosses a generation's base or a gap.
func PlanBatch(m *manifest.Manifest, pieces []stream.Piece, through chain.Txid) Batch {
	batch := Batch{After: m.Compacted.Txid, Through: through}
	if next := findGenerationIndex(m) + 1; next < len(m.Generations) {
		batch.Through = min(through, m.Generations[next].Base.Txid)
	}
	if gap, ok := m.FindGap(batch.After, batch.Through); ok {
		batch.Through = gap.Parent.Txid
	}
	var byteCount int64
	for _, piece := range pieces {
		if piece.LastTxid <= batch.After || piece.FirstTxid > batch.Through {
			continue
		}
		isFull := byteCount >= maxBatchBytes || len(batch.Pieces) >= maxBatchPieceCount
		if len(batch.Pieces) > 0 && (isFull || piece.Segment != nil) {
			batch.Through = batch.Pieces[len(batch.Pieces)-1].LastTxid
			break
		}
		batch.Pieces = append(batch.Pieces, piece)
		byteCount += piece.Length
		if piece.Segment != nil {
			batch.Through = min(batch.Through, piece.LastTxid)
			if piece.FirstTxid == batch.After+1 && piece.LastTxid == batch.Through && !pack.IsStreamSegment(piece.Segment) {
				batch.Bulk = piece.Segment
			}
			break
		}
	}
	return batch
}

// findGenerationIndex returns the index of the generation to which the transaction after m.Compacted belongs.
func findGenerationIndex(m *manifest.Manifest) int {
	for index, generation := range slices.Backward(m.Generations) {
		if generation.Base.Txid <= m.Compacted.Txid {
			return index
		}
	}
	return -1
}

// commitOutput appends refs, which hold the batch or a prefix of it. If they replace Bulk, that becomes garbage.
func (b Batch) commitOutput(m *manifest.Manifest, refs []segment.Ref, now chain.Time) error {
	if b.Bulk != nil && refs[len(refs)-1].Last == b.Bulk.Last && !slices.Equal(refs[0].Objects, b.Bulk.Objects) {
		AddReplacedSegments(m, []segment.Ref{*b.Bulk}, now)
	}
	// A last transaction with a summary shows that every node reads format 5.
	if last := refs[len(refs)-1].Last.Txid; b.lineage.After < last && b.lineage.Through == last {
		m.Lineage = b.lineage
	}
	return AppendSegments(m, refs)
}

// AppendSegments is AppendSegment for each of refs.
func AppendSegments(m *manifest.Manifest, refs []segment.Ref) error {
	for _, ref := range refs {
		if err := AppendSegment(m, ref); err != nil {
			return err
		}
	}
	return nil
}

// AppendSegment adds ref to its generation and advances m.Compacted.
func AppendSegment(m *manifest.Manifest, ref segment.Ref) error {
	index := findGenerationIndex(m)
	if index < 0 || ref.FirstTxid != m.Compacted.Txid+1 {
		return fmt.Errorf("%w: segment starts at txid %d, compacted txid is %d", ErrStale, ref.FirstTxid, m.Compacted.Txid)
	}
	if later := m.Generations[index+1:]; len(later) > 0 && ref.Last.Txid > later[0].Base.Txid {
		return fmt.Errorf("%w: segment ends at txid %d, the next generation starts at txid %d", ErrStale, ref.Last.Txid, later[0].Base.Txid)
	}
	if ref.StoredBytes() >= largeSegmentBytes {
		ref.Level = TopLevel // PlanMerge would need another manifest change for this.
	}
	m.Generations[index].Segments = append(m.Generations[index].Segments, ref)
	setCompacted(m, ref.Last)
	return nil
}

// SkipToNextGeneration records damage as the cause that the transaction after
// m.Compacted is unreadable, and continues compaction at the next generation's base.
func SkipToNextGeneration(m *manifest.Manifest, damage manifest.Damage) error {
	index := findGenerationIndex(m)
	if index+1 == len(m.Generations) || damage.Range.FromTxid != m.Compacted.Txid+1 {
		return fmt.Errorf("%w: damage starts at txid %d, compacted txid is %d", ErrStale, damage.Range.FromTxid, m.Compacted.Txid)
	}
	base := m.Generations[index+1].Base
	if gap, ok := m.FindGap(m.Compacted.Txid, base.Txid); ok {
		base = gap.Parent
	}
	damage.Generation = m.Generations[index].ID
	damage.Range.FromTime, damage.Range.ToTxid, damage.Range.ToTime = m.Compacted.Time+1, base.Txid, base.Time
	m.Damaged = append(m.Damaged, damage)
	setCompacted(m, base)
	return nil
}

func setCompacted(m *manifest.Manifest, position chain.Position) {
	m.Compacted = m.SkipGaps(position)
	DropFormerOwners(m)
}

// DropFormerOwners removes the former owners whose transactions are all compacted.
func DropFormerOwners(m *manifest.Manifest) {
	owners := append(slices.Clone(m.FormerOwners), m.Owner)
	for len(owners) > 1 && owners[1].Start.Txid <= m.Compacted.Txid {
		owners = owners[1:]
	}
	m.FormerOwners = owners[:len(owners)-1]
}
