package backup

import (
	"context"
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// bindTimeout is longer than any create takes from its manifest to its name binding.
const bindTimeout = 10 * time.Minute

func (t *Tenant) findAuditTime(_ *manifest.Manifest, lastRun chain.Time) chain.Time {
	return scheduler.FindNextRun(t.id, t.service.options.getAuditPeriod(), lastRun)
}

// auditObjects checks that every referenced object exists. It writes nothing unless one is damaged.
func (t *Tenant) auditObjects(ctx context.Context) error {
	healed := verify.Findings{}
	if err := runChecks(ctx, healed, t.healManifest, t.healName); err != nil {
		return err
	}
	t.countDamage(healed)
	findings, store := verify.Findings{}, t.service.store
	if err := findings.AuditObjects(ctx, store, t.id, verify.ListUnmarkedObjects(ctx, store, t.Manifest())); err != nil {
		return err
	}
	if len(findings) > 0 {
		t.RequestVerification()
	}
	return nil
}

// healManifest rewrites the damaged copies of the manifest and adds them to healed.
func (t *Tenant) healManifest(ctx context.Context, healed verify.Findings) error {
	store, revision := t.service.options.Store, t.current.Load().Revision
	stored, err := catalog.ReadManifest(ctx, store, t.id)
	if err == nil {
		err = t.addDegradedCopies(ctx, stored.Value, healed)
	}
	if err := healed.AddDamage(err); err != nil {
		return err
	}
	if len(healed) > 0 || len(stored.Degraded) > 0 || stored.Revision != revision {
		return t.confirmOwnership(ctx)
	}
	return nil
}

func (t *Tenant) healName(ctx context.Context, healed verify.Findings) error {
	store, m := t.service.options.Store, t.Manifest()
	key := catalog.NameKey(m.Name)
	binding, err := register.Read(ctx, store, key)
	switch {
	case errors.Is(err, objectstore.ErrNotFound):
		return t.rebindName(ctx, m, failure.NewMissing(register.CopyKeys(key)[0]), healed)
	case failure.IsDamage(err):
		return t.rebindName(ctx, m, failure.From(err), healed)
	case err != nil || len(binding.Degraded) == 0:
		return err
	case !binding.MayBeUnfinishedCreation(): // Unlike its manifest, a tenant's name is bound after Adopt.
		if err := t.addDegradedCopies(ctx, binding, healed); err != nil {
			return err
		}
	}
	_, err = register.Heal(ctx, store, key)
	return err
}

// rebindName recreates a binding that lost both copies. Only a live tenant is
// certain to be the newest of its name, and a recent one may not be bound yet.
func (t *Tenant) rebindName(ctx context.Context, m *manifest.Manifest, damage *failure.Error, healed verify.Findings) error {
	if m.IsDeleted() || t.service.options.Clock.Now() < m.CreatedAt.Add(bindTimeout) {
		return nil
	}
	// A former owner may not know that the tenant was deleted.
	if err := t.confirmOwnership(ctx); err != nil {
		return err
	}
	store := t.service.options.Store
	if healed[damage.Key] = damage; damage.Code == failure.ObjectCorrupt {
		if err := store.Delete(ctx, register.CopyKeys(catalog.NameKey(m.Name))...); err != nil {
			return err
		}
	}
	return catalog.BindName(ctx, store, m.Name, t.id)
}

// healIndex rewrites the damaged copies of the stream index and adds them to healed.
func (t *Tenant) healIndex(ctx context.Context, healed verify.Findings) error {
	index, err := register.Read(ctx, t.service.options.Store, pack.IndexKey(t.stream))
	if errors.Is(err, objectstore.ErrNotFound) {
		return t.service.options.Stream.HealIndex(ctx)
	}
	if err := errors.Join(healed.AddDamage(err), t.addDegradedCopies(ctx, index, healed)); err != nil || len(healed) == 0 {
		return err
	}
	return t.service.options.Stream.HealIndex(ctx)
}

func (t *Tenant) addDegradedCopies(ctx context.Context, value register.Value, findings verify.Findings) error {
	for _, key := range value.Degraded {
		switch _, err := t.service.options.Store.Head(ctx, key); {
		case errors.Is(err, objectstore.ErrNotFound):
			findings[key] = failure.NewMissing(key)
		case err != nil:
			return err
		default:
			findings[key] = failure.NewCorrupt(key, errors.New("the copy is invalid or outdated"))
		}
	}
	return nil
}

func (t *Tenant) countDamage(findings verify.Findings) {
	if len(findings) == 0 {
		return
	}
	for key, damage := range findings {
		t.newLogger().Error("verification found a damaged object", "key", t.service.options.Store.BucketKey(key), "error", damage)
	}
	t.service.updateStats(func(stats *Stats) {
		stats.RepairCount++
		stats.DamagedObjectCount += int64(len(findings))
	})
}
