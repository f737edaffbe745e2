package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// The reasons for which a generation starts.
const (
	ReasonCreate        = "create"
	ReasonImport        = "import"
	ReasonFork          = "fork"
	ReasonRestore       = "restore"
	ReasonRepair        = "repair"
	ReasonSnapshot      = "snapshot"
	ReasonReplayCost    = "replay_cost"
	ReasonRetention     = "retention"
	ReasonFormatUpgrade = "format_upgrade"
	// ReasonRecovery marks a generation that was inserted later, at a lost point of which a node had a copy.
	// It takes over the later segments of its predecessor. No existing parent link changes.
	ReasonRecovery = "recovery"
)

// IsPending reports whether the generation still waits for its snapshot.
func (g Generation) IsPending() bool { return g.Snapshot == nil && !g.Superseded && !g.IsShared }

// End returns the position after the generation's last segment.
func (g Generation) End() chain.Position {
	if len(g.Segments) == 0 {
		return g.Base
	}
	return g.Segments[len(g.Segments)-1].Last
}

// FindReleasableTxid returns the txid through which both the compacted segments and the snapshots of
// their generations are committed. It does not say that those objects are still intact.
func (m *Manifest) FindReleasableTxid() chain.Txid {
	txid := m.Compacted.Txid
	for _, generation := range m.Generations {
		switch {
		case generation.IsPending():
			return min(txid, generation.Base.Txid)
		case generation.Superseded:
			txid = min(txid, generation.Base.Txid)
		default:
			txid = m.Compacted.Txid
		}
	}
	return txid
}

// CurrentGeneration returns the newest generation, or nil if the tenant has expired.
func (m *Manifest) CurrentGeneration() *Generation {
	if len(m.Generations) == 0 {
		return nil
	}
	return &m.Generations[len(m.Generations)-1]
}

// FindGeneration returns the unarchived generation with id, or nil.
func (m *Manifest) FindGeneration(id string) *Generation {
	index := slices.IndexFunc(m.Generations, func(g Generation) bool { return g.ID == id })
	if index < 0 {
		return nil
	}
	return &m.Generations[index]
}

// NewParent returns the link to position in the generation generationID of m.
func (m *Manifest) NewParent(generationID string, position chain.Position) Parent {
	return Parent{
		Tenant: m.Tenant, TenantName: m.Name, Generation: generationID, Txid: position.Txid, Checksum: position.Checksum,
	}
}

// IsSnapshotPending reports whether generationID exists and waits for its snapshot.
func (m *Manifest) IsSnapshotPending(generationID string) bool {
	generation := m.FindGeneration(generationID)
	return generation != nil && generation.IsPending()
}

// OldestBase returns the base of the oldest retained generation.
func (m *Manifest) OldestBase() chain.Position {
	switch {
	case len(m.Archives) > 0:
		return m.Archives[0].Base
	case len(m.Generations) > 0:
		return m.Generations[0].Base
	}
	return m.Compacted
}
