package retention

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// A fork that was made before format 2 has no Manifest.Origin, so only its first generation names its source.

// keepOrigin precedes each change that may remove the first generation from m.
func (e *Expirer) keepOrigin(m *manifest.Manifest) {
	if origin, isFork := m.FindOrigin(); isFork {
		m.Origin = &origin
	}
}

// mayArchiveHaveOrigin relies on the base of a fork keeping the commit time of its source.
func (e *Expirer) mayArchiveHaveOrigin(m *manifest.Manifest) bool {
	return m.Origin == nil && len(m.Archives) > 0 && m.Archives[0].Base.Time <= m.CreatedAt && !e.hasSearchedArchive.Load()
}

// findOriginTime is the due time of recordOrigin.
func (e *Expirer) findOriginTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduler.ScheduleIf(e.mayArchiveHaveOrigin(m), scheduler.Immediately)
}

// recordOrigin stores the origin of a fork whose first generation was archived without keepOrigin.
func (e *Expirer) recordOrigin(ctx context.Context) error {
	current := e.Committer.Manifest()
	if !e.mayArchiveHaveOrigin(current) {
		return nil
	}
	archived, err := catalog.ReadUnlessLost(ctx, e.Tenant.DataStore, current, current.Archives[0])
	if err != nil {
		return err
	}
	if origin, isFork := (&manifest.Manifest{Tenant: current.Tenant, Generations: archived}).FindOrigin(); isFork {
		err = e.Committer.Update(ctx, func(m *manifest.Manifest) error {
			m.Origin = &origin
			return nil
		})
	}
	e.hasSearchedArchive.Store(err == nil)
	return err
}
