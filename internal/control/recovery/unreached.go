package recovery

import (
	"cmp"
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// unreachedHistory is what follows a tenant's last state that restores, behind an unusable object.
//
// The recovery keeps it in two forms. The former manifest becomes a branch, which retains the objects. The mirror index
// of the recovery's stream locates the transactions, from which the owner fills the gap once the object is back.
type unreachedHistory struct {
	cause *failure.Error
	// pieces is ordered by first txid.
	pieces []mirrorindex.Piece
	// lastTxid is the last one that the store has a record of.
	lastTxid chain.Txid
	// lastGapTxid is the base of the last gap in the former manifest, or zero.
	lastGapTxid chain.Txid
}

// findUnreachedHistory returns nil unless an unusable object ends the walk. It precedes the truncation of the manifest.
func (p *chainPlan) findUnreachedHistory() *unreachedHistory {
	m := p.manifest
	if count := len(m.Damaged); p.obstacle == nil && count > 0 && p.last.Txid < m.CurrentGeneration().Base.Txid {
		// A rewind or a gap starts from a point behind an earlier damage.
		mark := m.Damaged[count-1]
		p.obstacle = failure.From(manifest.LostRange{Range: mark.Range, Generation: mark.Generation, Key: mark.Key, Code: mark.Code}.Err())
	}
	if p.obstacle == nil {
		return nil
	}
	history := &unreachedHistory{cause: p.obstacle, lastTxid: max(p.last.Txid, m.Compacted.Txid, m.CurrentGeneration().Base.Txid)}
	for _, gap := range m.Gaps {
		history.lastGapTxid = gap.Base.Txid
	}
	addPiece := func(piece mirrorindex.Piece) {
		if piece.LastTxid > p.last.Txid {
			history.pieces, history.lastTxid = append(history.pieces, piece), max(history.lastTxid, piece.LastTxid)
		}
	}
	for _, generation := range m.Generations {
		for _, ref := range generation.Segments {
			if len(ref.Objects) > 0 {
				addPiece(mirrorindex.Piece{FirstTxid: ref.FirstTxid, LastTxid: ref.Last.Txid, LastTime: ref.Last.Time, Segment: &ref})
			}
		}
	}
	for _, piece := range slices.Concat(p.sources.pieces, p.sources.missing) {
		addPiece(mirrorindex.Piece{
			FirstTxid: piece.FirstTxid, LastTxid: piece.LastTxid, LastTime: piece.LastTime,
			Key: piece.Key, Offset: piece.Offset, Length: piece.Length, Segment: piece.Segment,
		})
	}
	slices.SortStableFunc(history.pieces, func(a, b mirrorindex.Piece) int { return cmp.Compare(a.FirstTxid, b.FirstTxid) })
	history.pieces = slices.Compact(history.pieces)
	return history
}

// getUnreachedHistory returns nil unless the plan shortens t.
func (t *tenant) getUnreachedHistory() *unreachedHistory {
	if t.chain == nil {
		return nil
	}
	return t.chain.unreached
}

// getLastKnownTxid returns the last txid of t, which has a state, that restores or may restore later.
func (t *tenant) getLastKnownTxid() chain.Txid {
	if history := t.getUnreachedHistory(); history != nil {
		return history.lastTxid
	}
	return t.next.Compacted.Txid
}

// storeUnreachedHistories precedes the manifests that refer to it. It keeps what an earlier attempt has stored.
func (r *recovery) storeUnreachedHistories(ctx context.Context) error {
	shortened := slices.DeleteFunc(r.listTenants(), func(t *tenant) bool { return t.getUnreachedHistory() == nil })
	if len(shortened) == 0 {
		return nil
	}
	if err := parallel.ForEach(ctx, shortened, concurrency, r.storeBranch); err != nil {
		return err
	}
	key := catalog.MirrorIndexKey(r.stream)
	stored, err := register.IgnoreLoss(register.Heal(ctx, r.store, key))
	if err != nil {
		return err
	}
	index, err := catalog.DecodeMirrorIndex(stored)
	if err != nil {
		return err
	}
	for _, t := range shortened {
		index.Tenants[t.id] = &mirrorindex.Tenant{Runs: []*mirrorindex.Run{{Pieces: t.chain.unreached.pieces}}}
	}
	data, err := index.Encode()
	if err == nil {
		_, err = register.Overwrite(ctx, r.store, key, stored, 0, data)
	}
	return err
}

// storeBranch stores the manifest of t as it was read. That of a copy loses its tail, since the recovery replaces its streams.
func (r *recovery) storeBranch(ctx context.Context, t *tenant) (err error) {
	former, value := t.original.Manifest.Clone(), t.original.Value
	if former.Mirror == nil {
		former.EndHistoryAt(former.Compacted, former.Compacted.Time-1)
		former.Mirror = &manifest.MirrorState{}
	}
	former.Branches, former.Mirror.Branches = nil, nil
	if value.Data, err = manifest.Encode(former); err == nil {
		_, err = r.store.Put(ctx, catalog.BranchKey(t.id, value.Revision), value.EncodeCopy(), objectstore.PutOptions{})
	}
	return err
}
