package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// IsDormant reports whether m is a deleted tenant without an owner. Its Owner names no stream.
func (m *Manifest) IsDormant() bool { return m.DormantAt != 0 }

// NeedsOwner is false if m is deleted, and no fork, snapshot, repair or garbage collection waits for its owner.
func (m *Manifest) NeedsOwner() bool {
	if m.GetState() != Deleted || m.Retention.Period == 0 || m.PendingName != nil || m.CheckNoUnknownFields() != nil {
		return true
	}
	for index := range m.Generations {
		if m.Generations[index].IsPending() {
			return true
		}
	}
	return m.Protection() != Protected || m.PendingDamage != nil ||
		len(m.Damaged)+len(m.ListForkPins())+len(m.Held)+len(m.Garbage) > 0
}

// MarkDormant starts an ownership epoch without a stream. m.Compacted must be
// the tenant's head, and no commit may follow it at or before closedTime.
func (m *Manifest) MarkDormant(closedTime chain.Time) {
	m.Owner = Ownership{Epoch: m.Owner.Epoch + 1, Start: m.Compacted, ClosedTime: closedTime}
	m.DormantAt, m.FormerOwners, m.Standby, m.PlacedUntil = closedTime, nil, "", 0
}
