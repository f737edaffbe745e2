package repair

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// listUnreachedSources returns the transactions that `cluster recover` has found
// behind an unusable object, and has listed in the mirror index of its stream id.
func (r *Repairer) listUnreachedSources(ctx context.Context, id chain.StreamID) (sources []recordSource, _ error) {
	index, err := catalog.ReadMirrorIndex(ctx, r.Tenant.DataStore, id)
	if err != nil || index.Tenants[r.Tenant.ID] == nil {
		return nil, err
	}
	for _, run := range index.Tenants[r.Tenant.ID].Runs {
		for _, piece := range run.Pieces {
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
	}
	return sources, nil
}
