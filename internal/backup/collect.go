package backup

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/retention"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxOrphanCount bounds what one sweep adds to the manifest.
const maxOrphanCount = 10_000

func (t *Tenant) findCollectionTime(m *manifest.Manifest, _ chain.Time) chain.Time {
	grace := t.service.options.GCGrace
	if len(m.Garbage) == 0 {
		return scheduleIf(m.IsExpired(), m.ExpiredAt.Add(grace))
	}
	// Waiting up to half a grace period longer lets later entries share the requests.
	return min(m.Garbage[0].RemovedAt.Add(grace/2), m.Garbage[len(m.Garbage)-1].RemovedAt).Add(grace)
}

// collectGarbage deletes the committed garbage whose grace period has ended.
func (t *Tenant) collectGarbage(ctx context.Context) error {
	if err := t.confirmOwnership(ctx); err != nil {
		return err
	}
	m, deadline := t.Manifest(), t.service.options.Clock.Now().Add(-t.service.options.GCGrace)
	if m.IsExpired() && len(m.Garbage) == 0 {
		return t.finishExpiry(ctx)
	}
	due := slices.DeleteFunc(slices.Clone(m.Garbage), func(garbage manifest.Garbage) bool { return garbage.RemovedAt > deadline })
	if len(due) == 0 {
		return nil
	}
	if err := retention.DeleteGarbage(ctx, t.service.store, due); err != nil {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		m.Garbage = slices.DeleteFunc(m.Garbage, func(garbage manifest.Garbage) bool { return garbage.RemovedAt <= due[len(due)-1].RemovedAt })
		return nil
	})
}

func (t *Tenant) finishExpiry(ctx context.Context) error {
	if err := retention.DeleteListedData(ctx, t.service.store, t.id); err != nil {
		return err
	}
	t.cancelJobs()
	go t.source.OnExpired()
	return nil
}

func (t *Tenant) findSweepTime(_ *manifest.Manifest, lastRun chain.Time) chain.Time {
	return scheduler.FindNextRun(t.id, t.service.options.getSweepPeriod(), lastRun)
}

// sweepOrphans adds abandoned uploads to the garbage list. Its commit also
// fences earlier incarnations, whose uploads are among them. The caller holds rewriteLock.
func (t *Tenant) sweepOrphans(ctx context.Context) error {
	// An unresolved swap could still commit an object that looks abandoned.
	if err := t.resolveSwap(ctx); err != nil {
		return err
	}
	compactedTxid := t.Manifest().Compacted.Txid
	keys, err := retention.ListDataKeys(ctx, t.service.store, t.id)
	if err != nil {
		return err
	}
	pieces, err := t.listPieces(ctx, t.Manifest())
	if err != nil {
		return err
	}
	inspected, orphans := t.Manifest(), map[string]bool{}
	for _, key := range keys {
		if !retention.MayGainReference(inspected, compactedTxid, key) {
			orphans[key] = true
		}
	}
	for _, piece := range pieces {
		if piece.Segment != nil {
			for _, object := range piece.Segment.Objects {
				delete(orphans, object.Key)
			}
		}
	}
	if err := t.removeReferencedKeys(ctx, inspected, orphans); err != nil || len(orphans) == 0 {
		return err
	}
	return t.Update(ctx, func(m *manifest.Manifest) error { return t.addOrphans(ctx, m, inspected, orphans) })
}

// addOrphans checks orphans against the references that m gained since inspected, and makes the rest garbage.
func (t *Tenant) addOrphans(ctx context.Context, m, inspected *manifest.Manifest, orphans map[string]bool) error {
	if !slices.Equal(m.Archives, inspected.Archives) {
		return retention.ErrStale
	}
	unarchived := *m
	unarchived.Archives = nil
	if err := t.removeReferencedKeys(ctx, &unarchived, orphans); err != nil || len(orphans) == 0 {
		return err
	}
	keys := slices.Sorted(maps.Keys(orphans))
	m.AddGarbage(manifest.Garbage{Keys: keys[:min(len(keys), maxOrphanCount)]}, t.service.options.Clock.Now())
	return nil
}

// removeReferencedKeys removes from keys what m references or already lists as
// garbage. If damage hides references that restore might use, it removes everything.
func (t *Tenant) removeReferencedKeys(ctx context.Context, m *manifest.Manifest, keys map[string]bool) error {
	for object, err := range verify.ListObjects(ctx, t.service.options.Store, m) {
		if err != nil {
			return err
		}
		if object.IsUnreadableList && !m.IsSnapshotDamaged(object.Generation) {
			clear(keys)
		}
		delete(keys, object.Key)
	}
	for _, garbage := range m.Garbage {
		for _, key := range garbage.Keys {
			delete(keys, key)
		}
	}
	return nil
}
