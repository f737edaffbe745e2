package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// transactionSources is where a copy has transactions of a tenant outside the segments of its manifest.
type transactionSources struct {
	store  objectstore.Store
	tenant chain.TenantID
	// pieces is ordered by first txid.
	pieces []stream.Piece
	// missing has the pieces whose packs the copy lacks.
	missing []stream.Piece
	// replaced has the layers in the manifest's garbage.
	replaced []segment.Ref
}

// run is the intact transactions after previous, through last. They are in the layer replaced, or else in pieces.
type run struct {
	previous, last chain.Position
	replaced       *segment.Ref
	pieces         []stream.Piece
}

func (r *recovery) listSources(m *manifest.Manifest, mirrored []stream.Piece) transactionSources {
	sources := transactionSources{store: r.store, tenant: m.Tenant, pieces: mirrored}
	for _, id := range r.formerStreams {
		sources.pieces = append(sources.pieces, r.remains[id].Pieces[m.Tenant]...)
		sources.missing = append(sources.missing, r.remains[id].MissingPieces[m.Tenant]...)
	}
	slices.SortStableFunc(sources.pieces, func(a, b stream.Piece) int { return cmp.Compare(a.FirstTxid, b.FirstTxid) })
	for _, garbage := range m.Garbage {
		sources.replaced = append(sources.replaced, slices.DeleteFunc(garbage.ListSegments(), func(ref segment.Ref) bool { return !ref.IsLayer() })...)
	}
	return sources
}

// findPackKey returns the key of the pack that was published with txid of m.
// If the copy has no record of that, it returns the prefix of the packs of the tenant's owner at txid.
func (s transactionSources) findPackKey(m *manifest.Manifest, txid chain.Txid) string {
	for _, piece := range slices.Concat(s.pieces, s.missing) {
		if piece.FirstTxid <= txid && txid <= piece.LastTxid && piece.Key != "" {
			return piece.Key
		}
	}
	owner := m.Owner
	for _, former := range slices.Backward(m.FormerOwners) {
		if txid <= owner.Start.Txid {
			owner = former
		}
	}
	return pack.KeyPrefix(owner.Stream)
}

// findDamageAfter returns why no run continues end, or nil if the sources have no record of a later transaction of m.
func (s transactionSources) findDamageAfter(ctx context.Context, m *manifest.Manifest, end chain.Position) (*failure.Error, error) {
	isLater := func(piece stream.Piece) bool { return piece.LastTxid > end.Txid }
	index := slices.IndexFunc(s.pieces, isLater)
	switch {
	case index < 0 && !slices.ContainsFunc(s.missing, isLater):
		return nil, nil
	case index < 0 || s.pieces[index].FirstTxid > end.Txid+1:
		return failure.NewMissing(s.findPackKey(m, end.Txid+1)), nil
	}
	reader := s.newPieceReader(run{previous: end, pieces: s.pieces[index : index+1]})
	_, err := verify.ReadToEnd(reader.ReadRecords(ctx, end.Txid, end.Txid+1))
	if failure.IsDamage(err) {
		return failure.From(err), nil
	}
	return nil, cmp.Or(err, error(failure.Errorf(failure.Unavailable, "txid %d was unreadable a moment ago, and is readable now", end.Txid+1)))
}

// findLongestRun reads the candidates that continue previous, up to limit. The result ends at previous if none is intact.
func (s transactionSources) findLongestRun(ctx context.Context, previous chain.Position, limit chain.Txid) (run, error) {
	longest := run{previous: previous, last: previous}
	for _, ref := range s.replaced {
		if ref.FirstTxid != previous.Txid+1 || ref.Last.Txid > limit || ref.Last.Txid <= longest.last.Txid {
			continue
		}
		last, err := s.readReplacedLayer(ctx, ref)
		if err == nil {
			longest.last, longest.replaced = last, &ref
		} else if !failure.IsDamage(err) {
			return run{}, err
		}
	}
	if longest.replaced != nil {
		return longest, nil
	}
	end := previous.Txid
	for _, piece := range s.pieces {
		if piece.FirstTxid <= end+1 && piece.LastTxid > end && end < limit {
			longest.pieces, end = append(longest.pieces, piece), piece.LastTxid
		}
	}
	var err error
	longest.last, err = s.newPieceReader(longest).FindLastReadable(ctx, chain.Position{Txid: min(end, limit)})
	return longest, err
}

func (s transactionSources) readReplacedLayer(ctx context.Context, ref segment.Ref) (chain.Position, error) {
	opened, err := segmentstore.OpenReplacedLayer(ctx, s.store, ref)
	if err != nil {
		return chain.Position{}, err
	}
	return verify.ReadToEnd(opened.ReadRecords(ctx, s.store, ref.FirstTxid-1, ref.Last.Txid))
}

// newPieceReader reads the pieces of source as the tail of a tenant that is compacted through its start.
func (s transactionSources) newPieceReader(source run) *restore.Reader {
	return restore.NewPieceReader(s.store, s.tenant, source.previous, source.pieces)
}

// writeRun stores source as segments, which it has read back.
func (s transactionSources) writeRun(ctx context.Context, source run, level int, lineage *manifest.Lineage) (refs []segment.Ref, err error) {
	writer := compaction.Writer{Store: s.store, Tenant: s.tenant}
	if source.replaced != nil {
		refs = make([]segment.Ref, 1)
		refs[0], err = writer.MergeSegments(ctx, level, []segment.Ref{*source.replaced})
	} else {
		records := s.newPieceReader(source).ReadRecords(ctx, source.previous.Txid, source.last.Txid)
		refs, err = writer.WriteSegments(ctx, level, lineage.Observe(records), source.last.Txid)
	}
	if err == nil && refs[0].IsLayer() && !refs[0].Layer.Continues(source.previous) {
		err = fmt.Errorf("they do not continue the database with checksum %s", source.previous.Checksum)
	}
	if err != nil {
		return nil, fmt.Errorf("compact txids %d to %d: %w", source.previous.Txid+1, source.last.Txid, err)
	}
	return refs, nil
}
