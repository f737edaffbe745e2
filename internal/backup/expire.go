package backup

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

func (t *Tenant) findArchiveTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	return scheduleIf(retention.CountArchivable(m) > 0, immediately)
}

func (t *Tenant) archiveGenerations(ctx context.Context) error {
	m := t.Manifest()
	count := retention.CountArchivable(m)
	if count == 0 {
		return nil
	}
	change, err := retention.ArchiveGenerations(ctx, t.service.store, m, count, t.service.options.Clock)
	if err != nil {
		return err
	}
	return t.Update(ctx, change)
}

// findHistoryExpiryTime schedules nothing for a tenant with one generation and no commit after its horizon.
func (t *Tenant) findHistoryExpiryTime(m *manifest.Manifest, lastRun chain.Time) chain.Time {
	options := t.service.options
	head, _ := t.getStoredHead(m)
	hasHistory := head.Txid > max(m.Horizon.Txid, m.OldestBase().Txid) || len(m.Archives)+len(m.Generations) > 1
	previous := max(lastRun, m.CreatedAt.Add(options.Retention))
	return scheduleIf(hasHistory && m.Hold == nil, scheduler.FindNextRun(t.id, options.getHorizonStep(), previous))
}

// expireHistory advances the horizon and removes the generations before it.
func (t *Tenant) expireHistory(ctx context.Context) error {
	m, cutoff := t.Manifest(), t.service.options.Clock.Now().Add(-t.service.options.Retention)
	horizon, err := t.resolveHorizon(ctx, m, cutoff)
	if err != nil {
		return err
	}
	expiry, err := retention.PlanExpiry(ctx, t.service.store, m, cutoff)
	if err != nil {
		return err
	}
	advanceHorizon := func(m *manifest.Manifest) error {
		retention.AdvanceHorizon(m, horizon)
		if expiry == nil {
			return nil
		}
		return expiry.ApplyTo(m, cutoff, t.service.options.Clock.Now())
	}
	if expiry == nil {
		return t.Update(ctx, advanceHorizon)
	}
	if err := t.scrubSnapshot(ctx, expiry.Oldest); err != nil {
		return err
	}
	return t.runLocked(ctx, rewriteLock, func() error {
		if err := expiry.WriteRemainder(ctx, t.service.store, t.id); err != nil {
			return err
		}
		return t.Update(ctx, advanceHorizon)
	})
}

// scrubSnapshot reads a snapshot before the removal of its parents makes it the only path to its generation.
func (t *Tenant) scrubSnapshot(ctx context.Context, generation manifest.Generation) error {
	generation.Segments = nil
	findings, snapshotOnly := verify.Findings{}, &manifest.Manifest{Generations: []manifest.Generation{generation}}
	if err := findings.ScrubObjects(ctx, t.service.store, verify.ListObjects(ctx, t.service.store, snapshotOnly)); err != nil {
		return err
	}
	for _, damage := range findings {
		return damage
	}
	return nil
}

// findIdleHorizon returns the horizon at cutoff if no stored commit follows it.
func (t *Tenant) findIdleHorizon(m *manifest.Manifest, cutoff chain.Time) (manifest.Horizon, bool) {
	head, closed := t.getStoredHead(m)
	// The horizon stays at or before the closed time, so that one timestamp is always restorable.
	return manifest.Horizon{Txid: head.Txid, Time: min(cutoff, max(closed, head.Time))}, max(head.Time, m.CreatedAt) <= cutoff && m.Hold == nil
}

func (t *Tenant) resolveHorizon(ctx context.Context, m *manifest.Manifest, cutoff chain.Time) (manifest.Horizon, error) {
	if horizon, isIdle := t.findIdleHorizon(m, cutoff); isIdle {
		return horizon, nil
	}
	position, err := t.NewReader().Resolve(ctx, chain.AtTime(cutoff))
	switch failure.CodeOf(err) {
	case failure.PointExpired, failure.NotBackedUp:
		return m.Horizon, nil
	case failure.ObjectMissing, failure.ObjectCorrupt:
		// A lost range must not stop retention. Any earlier txid is a valid horizon.
		return manifest.Horizon{Time: cutoff}, nil
	default:
		return manifest.Horizon{Time: cutoff, Txid: position.Txid}, err
	}
}

func (t *Tenant) findTenantExpiryTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	expiresAt, ok := retention.FindTenantExpiryTime(m, t.service.options.Retention)
	return scheduleIf(ok, expiresAt)
}

func (t *Tenant) expireTenant(ctx context.Context) error {
	return t.Update(ctx, func(m *manifest.Manifest) error {
		head, _ := t.getStoredHead(m)
		return retention.ExpireTenant(m, t.service.options.Retention, head, t.service.options.Clock.Now())
	})
}
