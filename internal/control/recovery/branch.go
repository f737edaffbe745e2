package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// storeBranch stores the former manifest of t with its unreached history, and adds that branch to t.next. The readable
// pieces become segments of the tenant, so that a mirror and a move copy them, and a purge deletes them.
func (r *recovery) storeBranch(ctx context.Context, t *tenant) error {
	former, value := t.original.Manifest.Clone(), t.original.Value
	key, options := catalog.BranchKey(t.id, value.Revision), objectstore.PutOptions{IfAbsent: true}
	// A concurrent attempt deletes the pieces after it has written the branch, whose segments must therefore stay.
	if stored, err := r.store.Get(ctx, key); err == nil {
		options = objectstore.PutOptions{IfMatch: stored.ETag}
		if earlier, err := catalog.DecodeManifestCopy(t.id, stored.Data); err == nil {
			former.SkippedData.Segments = earlier.Manifest.SkippedData.Segments
		}
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	if err := t.chain.compactUnreachedPieces(ctx, former, r.stream); err != nil {
		return err
	}
	t.next.Branches[len(t.next.Branches)-1].Last = former.Compacted
	var err error
	if value.Data, err = manifest.Encode(former); err == nil {
		_, err = r.store.Put(ctx, key, value.EncodeCopy(), options)
	}
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return fmt.Errorf("write %s: %w", key, register.ErrConflict)
	}
	return err
}

// compactUnreachedPieces makes former a branch that names streams only if the recovery could not read their index.
func (p *chainPlan) compactUnreachedPieces(ctx context.Context, former *manifest.Manifest, recovery chain.StreamID) error {
	unreached, compacted := &manifest.Unreached{Recovery: recovery}, former.Compacted.Txid
	// Only the pieces of a mirror come with the records that give their commit times a meaning.
	hasTail := former.Mirror != nil && !former.MayLackPeriods()
	if former.Mirror == nil {
		former.EndHistoryAt(former.Compacted, former.Compacted.Time-1)
		former.Mirror = &manifest.MirrorState{}
	}
	former.Branches, former.Mirror.Branches, former.Mirror.Unreached = nil, nil, unreached
	if p.mirrored.Damage == nil {
		former.Mirror.Streams = nil
	}
	// No segment spans former.Compacted, so that the later ones can continue former.
	replacements, err := p.compactPieces(ctx, p.last.Txid, compacted, unreached)
	if err != nil {
		return err
	}
	tail, err := p.compactPieces(ctx, compacted, math.MaxUint64, unreached)
	if err != nil {
		return err
	}
	former.SkippedData.Segments = slices.Concat(former.SkippedData.Segments, replacements, tail)
	for _, ref := range tail {
		if hasTail && ref.FirstTxid == former.Compacted.Txid+1 {
			former.CurrentGeneration().Segments = append(former.CurrentGeneration().Segments, ref)
			former.EndHistoryAt(ref.Last, ref.Last.Time-1)
			former.AddUncertainTimes(p.mirrored.UncertainTimes)
		}
	}
	return nil
}

// compactPieces stores the readable transactions above after, up to limit, as segments. It adds the other pieces to unreached.
func (p *chainPlan) compactPieces(
	ctx context.Context, after, limit chain.Txid, unreached *manifest.Unreached,
) (segments []segment.Ref, _ error) {
	sources, writer := p.sources, compaction.Writer{Store: p.store, Tenant: p.sources.tenant}
	sources.replaced = nil
	for _, piece := range p.unreached.pieces {
		start, end := max(after, piece.FirstTxid-1), min(piece.LastTxid, limit)
		if end <= start {
			continue
		}
		readable, err := sources.findLongestRun(ctx, chain.Position{Txid: start}, limit)
		if err != nil {
			return nil, err
		}
		if last := readable.last.Txid; last > start {
			refs, err := writer.WriteSegments(ctx, 1, sources.newPieceReader(readable).ReadRecords(ctx, start, last), last)
			if err != nil {
				return nil, fmt.Errorf("compact txids %d to %d: %w", start+1, last, err)
			}
			segments, after = append(segments, refs...), last
		}
		if after < end {
			unreached.Pieces = append(unreached.Pieces, mirrorindex.Piece{
				FirstTxid: piece.FirstTxid, LastTxid: piece.LastTxid, LastTime: piece.LastTime,
				Key: piece.Key, Offset: piece.Offset, Length: piece.Length, Segment: piece.Segment,
			})
		}
	}
	return segments, nil
}
