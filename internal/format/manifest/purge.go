package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// IsPurged reports whether m is the tombstone of a purge, which allows the deletion of every copy of the tenant's data.
func (m *Manifest) IsPurged() bool {
	return m.PurgedAt != 0 && m.GetState() == Expired && len(m.Pins) == 0
}

// MarkPurged replaces m, a deleted or expired tenant whose last transaction is head, with the tombstone of its purge.
// That lists no garbage, since everything under the tenant's prefix goes with it.
func (m *Manifest) MarkPurged(head chain.Position, now chain.Time) {
	purged := Manifest{
		Tenant: m.Tenant, Name: m.Name, PageSize: m.PageSize, CreatedAt: m.CreatedAt, DeletedAt: m.DeletedAt, ExpiredAt: now, PurgedAt: now,
		Owner: m.Owner, Writer: m.Writer, IsWitnessed: m.IsWitnessed, Compacted: head, Tokens: m.Tokens, Retention: m.Retention,
	}
	if origin, isFork := m.FindOrigin(); isFork {
		purged.Origin = &origin
	}
	*m = purged
}
