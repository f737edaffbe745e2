package recovery

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

// unreachedHistory is what follows a tenant's last state that restores, behind an unusable object.
//
// The former manifest becomes a branch, from which the owner fills the gap once the object is back.
type unreachedHistory struct {
	cause *failure.Error
	// pieces has the uncompacted transactions, ordered by first txid.
	pieces []stream.Piece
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
	for _, generation := range m.Generations {
		for _, ref := range generation.Segments {
			history.lastTxid = max(history.lastTxid, ref.Last.Txid)
		}
	}
	for _, piece := range slices.Concat(p.sources.pieces, p.sources.missing) {
		history.pieces, history.lastTxid = append(history.pieces, piece), max(history.lastTxid, piece.LastTxid)
	}
	slices.SortStableFunc(history.pieces, func(a, b stream.Piece) int { return cmp.Compare(a.FirstTxid, b.FirstTxid) })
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
