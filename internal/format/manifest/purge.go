package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// IsPurged reports whether m is the tombstone of a purge, which allows the deletion of every copy of the tenant's data.
func (m *Manifest) IsPurged() bool {
	return m.PurgedAt != 0 && m.GetState() == Expired && len(m.Pins) == 0
}

// MarkPurged replaces m, a deleted or expired tenant whose last transaction is head, with the tombstone of its purge.
// Every object that m references becomes garbage, so that its deletion depends on no listing.
func (m *Manifest) MarkPurged(head chain.Position, now chain.Time) {
	purged := Manifest{
		Tenant: m.Tenant, Name: m.Name, PageSize: m.PageSize, CreatedAt: m.CreatedAt, DeletedAt: m.DeletedAt, ExpiredAt: now, PurgedAt: now,
		Owner: m.Owner, Writer: m.Writer, IsWitnessed: m.IsWitnessed, Compacted: head, Tokens: m.Tokens, Retention: m.Retention,
		Garbage: m.Garbage, HasHeldName: m.HasHeldName, IsCreationAborted: m.IsCreationAborted,
	}
	if generations := slices.Concat(m.Held, m.Recovered, m.Generations); len(generations) > 0 {
		purged.AddGarbage(Garbage{Generations: generations, Archives: m.Archives}, now)
	}
	if origin, isFork := m.FindOrigin(); isFork {
		purged.Origin = &origin
	}
	*m = purged
}
