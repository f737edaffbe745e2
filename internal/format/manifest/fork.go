package manifest

import (
	"cmp"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Origin is the point at which a fork was made.
type Origin struct {
	Tenant     chain.TenantID `json:"tenant"`
	TenantName string         `json:"tenant_name"`
	Txid       chain.Txid     `json:"txid"`
	// Creator is zero unless an owner token made the fork.
	Creator Creator `json:"creator,omitzero"`
	// PermanentRetention is what an expiring fork retains once it is permanent: the period that it inherited,
	// or that an operator has set since. It is zero before format 3.
	PermanentRetention Retention `json:"permanent_retention,omitzero"`
}

// Creator is the owner token that made a fork, and may manage it.
type Creator struct {
	// Tenant is the one whose manifest records the revocation of the token TokenID.
	Tenant  chain.TenantID `json:"tenant"`
	TokenID string         `json:"token_id"`
	// Share is the tenant against whose limits the fork counts.
	Share Share `json:"share"`
}

// Share identifies a tenant as a user of a node's resources.
type Share struct {
	Tenant chain.TenantID `json:"tenant"`
	Name   string         `json:"name"`
}

// FindOrigin returns false unless the tenant is known to be a fork.
func (m *Manifest) FindOrigin() (Origin, bool) {
	if m.Origin != nil {
		return *m.Origin, true
	}
	if len(m.Generations) == 0 || !m.Generations[0].IsForkBase(m.Tenant) {
		return Origin{}, false
	}
	parent := m.Generations[0].Parent
	return Origin{Tenant: parent.Tenant, TenantName: parent.TenantName, Txid: parent.Txid}, true
}

// GetCreator returns the owner token that made the fork, or the zero value.
func (m *Manifest) GetCreator() Creator {
	origin, _ := m.FindOrigin()
	return origin.Creator
}

// IsForkBase reports whether the generation starts from a point of another tenant than owner.
func (g Generation) IsForkBase(owner chain.TenantID) bool {
	return g.Parent != nil && g.Parent.Tenant != owner
}

// IsShared reports whether the tenant is a fork that stores only what it has changed.
// It has a further generation for each `cluster recover`.
func (m *Manifest) IsShared() bool {
	return len(m.Generations) > 0 && m.Generations[0].IsShared &&
		!slices.ContainsFunc(m.Generations[1:], func(g Generation) bool { return !g.IsShared })
}

// DependsOnSource reports whether the tenant is a fork whose base is shared, or whose
// own snapshot is pending, or was cancelled and has no replacement yet.
func (m *Manifest) DependsOnSource() bool {
	return slices.ContainsFunc(m.Generations, func(g Generation) bool {
		isReplacing := g.Superseded && m.Protection() != Protected
		return g.IsForkBase(m.Tenant) && (g.IsShared || g.IsPending() || isReplacing)
	})
}

// IsBaseUnderRepair reports whether the tenant is a repaired fork that still reads its source. A repair marks
// no object of the source, so only the snapshot of the base shows whether the points that need it remain.
func (m *Manifest) IsBaseUnderRepair() bool {
	return m.DependsOnSource() && slices.ContainsFunc(m.Generations, func(g Generation) bool { return g.Reason == ReasonRepair })
}

// HoldsForkBase reports whether the tenant's own forks read its source through Held.
func (m *Manifest) HoldsForkBase() bool {
	return len(m.Held) > 0 && m.Held[0].IsForkBase(m.Tenant) && !m.HasUsableSnapshot(m.Held[0])
}

// NeedsSourcePin reports whether the tenant or one of its own forks reads its source.
func (m *Manifest) NeedsSourcePin() bool { return m.DependsOnSource() || m.HoldsForkBase() }

// ListAncestors returns, nearest first, the other tenants whose objects a read of txid needs.
func (m *Manifest) ListAncestors(txid chain.Txid) []chain.TenantID {
	isStart := func(g Generation) bool { return g.Base.Txid <= txid && m.HasUsableSnapshot(g) }
	if !m.DependsOnSource() || slices.ContainsFunc(m.Generations, isStart) {
		return nil
	}
	return append([]chain.TenantID{m.Generations[0].Parent.Tenant}, m.Generations[0].Ancestors...)
}

// CanStartSharing reports whether the tenant is a deleted fork whose first snapshot is still pending.
// Without an Origin it may predate the format that has shared forks.
func (m *Manifest) CanStartSharing() bool {
	return m.IsDeleted() && m.Origin != nil && m.Protection() == Protected && len(m.Generations) == 1 &&
		m.Generations[0].IsForkBase(m.Tenant) && m.Generations[0].IsPending()
}

// StopSharing makes the snapshot of a shared base pending, after which the fork becomes independent.
// The current generation may go on sharing the snapshot of its predecessor.
func (m *Manifest) StopSharing() {
	if m.IsShared() {
		for index := range len(m.Generations) - 1 {
			m.Generations[index].IsShared = false
		}
	}
	if len(m.Generations) > 0 {
		m.Generations[0].IsShared = false
	}
}

// GetPermanentRetention returns Origin.PermanentRetention, or the zero value.
func (m *Manifest) GetPermanentRetention() Retention {
	origin, _ := m.FindOrigin()
	return origin.PermanentRetention
}

// MakePermanent ends the sharing of a fork, and removes its expiry and the short retention that came with that.
// sourcePeriod, the retention of its source, stands in for a PermanentRetention that is not recorded.
func (m *Manifest) MakePermanent(sourcePeriod time.Duration) {
	if m.StopSharing(); m.ExpiresAt != 0 {
		permanent := cmp.Or(m.GetPermanentRetention(), Retention{Period: sourcePeriod})
		permanent.Period = max(permanent.Period, m.Retention.Period) // A node's setting may have lengthened it.
		m.ExpiresAt, m.Retention = 0, permanent
	}
}
