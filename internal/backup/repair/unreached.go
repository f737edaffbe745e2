package repair

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// listUnreachedSources returns the transactions that the recovery with the stream id has kept behind an unusable object.
func (r *Repairer) listUnreachedSources(ctx context.Context, id chain.StreamID) ([]recordSource, error) {
	former, err := catalog.ReadUnreachedBranch(ctx, r.Tenant.DataStore, r.Committer.Manifest(), id)
	if former == nil {
		return nil, err
	}
	sources := r.listSegmentSources(ctx, former.SkippedData.Segments)
	for _, generation := range former.Generations {
		sources = append(sources, r.listSegmentSources(ctx, generation.Segments)...)
	}
	for _, piece := range former.Mirror.Unreached.Pieces {
		if piece.Segment != nil {
			sources = append(sources, r.listSegmentSources(ctx, []segment.Ref{*piece.Segment})...)
			continue
		}
		read := func(after, through chain.Txid) chain.Records {
			start, pieces := chain.Position{Txid: piece.FirstTxid - 1}, []stream.Piece{restore.ConvertMirroredPiece(piece)}
			return restore.NewPieceReader(r.Tenant.DataStore, r.Tenant.ID, start, pieces).ReadRecords(ctx, after, through)
		}
		sources = append(sources, recordSource{firstTxid: piece.FirstTxid, lastTxid: piece.LastTxid, read: read})
	}
	return sources, nil
}
