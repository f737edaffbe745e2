package backup

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

func acceptAnyManifest(*manifest.Manifest) error { return nil }

// MarkPurged commits the tombstone of a purge, unless the tenant is live, a fork reads its objects, or check refuses
// the manifest that the tombstone replaces. A pin, a mark and an undeletion change the manifest too, so none is missed.
func (t *Tenant) MarkPurged(ctx context.Context, check func(*manifest.Manifest) error) error {
	return t.runExplicitAfter(ctx, acceptAnyManifest, nil, func(ctx context.Context) error {
		if len(t.Manifest().ListForkPins()) > 0 {
			if err := t.pins.ReleasePinsForPurge(ctx); err != nil {
				return err
			}
		}
		missing, err := catalog.FindMissingPins(ctx, t.resources.Store, t.Manifest())
		if err != nil {
			return err
		}
		return t.committer.Update(ctx, func(m *manifest.Manifest) error {
			switch pins := append(m.ListForkPins(), missing...); {
			case m.IsPurged():
				return nil
			case !m.IsDeleted() || m.PendingName != nil && m.PendingName.DeletedAt != 0:
				return failure.Errorf(failure.Conflict, "tenant %q is no longer deleted", m.Name)
			case len(pins) > 0:
				return failure.Errorf(failure.Conflict, "%d forks still read the backup of tenant %q, among them id:%s; "+
					"purge them first, or wait until a permanent fork has its own snapshot", len(pins), m.Name, pins[0].Fork)
			}
			if err := check(m); err != nil {
				return err
			}
			for _, piece := range t.service.options.Stream.Tail(m.Tenant).Pieces {
				if piece.Segment != nil {
					m.AddGarbage(manifest.NewSegmentGarbage([]segment.Ref{*piece.Segment}), t.resources.Clock.Now())
				}
			}
			m.MarkPurged(t.chain.FindHead(m).Position, t.resources.Clock.Now())
			return nil
		})
	})
}

// FinishPurge deletes the objects of a purged tenant and ends its ownership, as its next job would.
func (t *Tenant) FinishPurge(ctx context.Context) error {
	return t.runExplicitAfter(ctx, acceptAnyManifest, nil, func(ctx context.Context) error {
		err := t.committer.Reload(ctx) // Another node may have written the tombstone of an expired tenant.
		if err == nil && len(t.Manifest().Garbage) > 0 {
			err = t.collector.CollectGarbage(ctx)
		}
		if err != nil {
			return err
		}
		return t.collector.CollectGarbage(ctx)
	})
}
