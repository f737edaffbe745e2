package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ReasonRewind is the reason of a generation whose base is an earlier state under the next txid.
// Its Parent is that state. No segment has the transaction of its base.
const ReasonRewind = "rewind"

// Rewind repeats the link of a generation with ReasonRewind, which may be in an archive.
type Rewind struct {
	TargetTxid chain.Txid     `json:"target_txid"`
	Base       chain.Position `json:"base"`
}

// AddRewind continues the chain with the state of target, in a new generation and ownership epoch.
// Every transaction is compacted, and none is after closedTime. The caller recomputes m.Lost.
func (m *Manifest) AddRewind(target Parent, pageCount uint32, closedTime chain.Time, generationID string, now chain.Time) {
	// A generation that has started since the caller resolved target may have a base at or before it.
	for _, generation := range m.Generations {
		if generation.Base.Txid <= target.Txid {
			target.Generation = generation.ID
		}
	}
	base := chain.Position{Txid: m.Compacted.Txid + 1, Time: closedTime + 1, PageCount: pageCount, Checksum: target.Checksum}
	m.Rewinds = append(m.Rewinds, Rewind{TargetTxid: target.Txid, Base: base})
	m.Generations = append(m.Generations, Generation{
		ID: generationID, Parent: &target, Reason: ReasonRewind, CreatedAt: now, Base: base,
	})
	m.Lineage = m.GetLineage()
	m.Lineage.AdvanceTo(m.Compacted.Txid, m.Gaps)
	m.Lineage.addLink(Link{Txid: base.Txid, ParentTxid: target.Txid})
	m.Compacted, m.FormerOwners = base, nil
	m.Owner = Ownership{Stream: m.Owner.Stream, Epoch: m.Owner.Epoch + 1, Start: base, ClosedTime: base.Time}
	if m.Protection() != Protected {
		m.MarkRepairing(m.Hold.Txid, m.Hold.Time, generationID)
	}
}

// FindRewind returns the first rewind whose txid is above after and at or below through.
func (m *Manifest) FindRewind(after, through chain.Txid) (Rewind, bool) {
	for _, rewind := range m.Rewinds {
		if after < rewind.Base.Txid && rewind.Base.Txid <= through {
			return rewind, true
		}
	}
	return Rewind{}, false
}

// ListBypassingRewinds returns the rewinds after txid that start from a state before it.
// A snapshot at txid does not replace the older generations for them.
func (m *Manifest) ListBypassingRewinds(txid chain.Txid) []Rewind {
	return slices.DeleteFunc(slices.Clone(m.Rewinds), func(rewind Rewind) bool {
		return txid <= rewind.TargetTxid || rewind.Base.Txid <= txid
	})
}

// IsGenerationOf reports whether g is the generation of rewind.
func (g Generation) IsGenerationOf(rewind Rewind) bool {
	return g.Reason == ReasonRewind && g.Base == rewind.Base
}

// LimitPath returns through, the last txid that a path needs of g and earlier generations, without g.
// Only a rewind lowers it, so that the generations since its target are not on the path.
func (g Generation) LimitPath(through chain.Txid) chain.Txid {
	if g.Reason == ReasonRewind && g.Base.Txid <= through {
		return g.Parent.Txid
	}
	return through
}
