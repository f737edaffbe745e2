package repair

import (
	"context"
	"errors"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// NameChecker decides whether a tenant's name must be bound to it again.
type NameChecker interface {
	// CheckName receives the tenant to which the name is bound, or zero if both copies of the binding are damaged.
	CheckName(ctx context.Context, bound chain.TenantID) (isRepaired bool, err error)
}

// IndexWriter is the writer of this node's stream.
type IndexWriter interface {
	FlushIndex(context.Context) error
	HealIndex(context.Context) error
}

// RecordHealer rewrites the damaged copies of the mutable records that a tenant
// depends on. Each of its methods adds the copies that it rewrites to healed.
type RecordHealer struct {
	Tenant     *resources.Tenant
	Committer  *commit.Committer
	Names      NameChecker
	Index      IndexWriter
	FormatGate *formatgate.Gate

	lacksTimeRecord atomic.Bool
}

func (h *RecordHealer) healManifest(ctx context.Context, healed verify.Findings) error {
	revision := h.Committer.Current().Revision
	stored, err := catalog.ReadManifest(ctx, h.Tenant.Store, h.Tenant.ID)
	if err == nil && stored.Manifest.GetState() == manifest.Fence {
		err = failure.NewMissing(register.CopyKeys(catalog.ManifestKey(h.Tenant.ID))[0])
	} else if err == nil {
		err = h.addDegradedCopies(ctx, stored.Value, healed)
	}
	if err := healed.AddDamage(err); err != nil {
		return err
	}
	if len(healed) > 0 || len(stored.Degraded) > 0 || stored.Revision != revision || stored.LacksWitness() {
		return h.reloadManifest(ctx)
	}
	return nil
}

// reloadManifest also heals the stream index if it has to: that is the proof of ownership for a lost manifest.
func (h *RecordHealer) reloadManifest(ctx context.Context) error {
	if err := h.Committer.Reload(ctx); !stream.IsIndexLost(err) {
		return err
	}
	if err := h.Index.HealIndex(ctx); err != nil {
		return err
	}
	return h.Committer.Reload(ctx)
}

func (h *RecordHealer) healName(ctx context.Context, healed verify.Findings) error {
	key := catalog.NameKey(h.Tenant.Name)
	damage := failure.NewMissing(register.CopyKeys(key)[0])
	binding, err := h.healBindingCopy(ctx, key, healed)
	if failure.IsDamage(err) {
		damage = failure.From(err)
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	isRepaired, err := h.Names.CheckName(ctx, binding.Tenant)
	if isRepaired {
		healed[damage.Key] = damage
	}
	return err
}

// healBindingCopy returns the binding at key, after it has rewritten a damaged copy from the other.
func (h *RecordHealer) healBindingCopy(ctx context.Context, key string, healed verify.Findings) (manifest.Binding, error) {
	value, err := register.Read(ctx, h.Tenant.Store, key)
	if err == nil && len(value.Degraded) > 0 {
		// Unlike its manifest, a tenant's name is bound after Adopt.
		if !value.MayBeUnfinishedCreation() && h.Committer.Manifest().PendingName == nil {
			err = h.addDegradedCopies(ctx, value, healed)
		}
		if err == nil {
			value, err = register.Heal(ctx, h.Tenant.Store, key)
		}
	}
	if err != nil {
		return manifest.Binding{}, err
	}
	binding, err := manifest.DecodeBinding(value.Data)
	if err != nil {
		return manifest.Binding{}, failure.NewCorrupt(register.CopyKeys(key)[0], err)
	}
	return binding, nil
}

func (h *RecordHealer) healIndex(ctx context.Context, healed verify.Findings) error {
	index, err := register.Read(ctx, h.Tenant.Store, pack.IndexKey(h.Committer.Manifest().Owner.Stream))
	if errors.Is(err, objectstore.ErrNotFound) {
		return h.Index.HealIndex(ctx)
	}
	if err := errors.Join(healed.AddDamage(err), h.addDegradedCopies(ctx, index, healed)); err != nil || len(healed) == 0 {
		return err
	}
	return h.Index.HealIndex(ctx)
}

func (h *RecordHealer) addDegradedCopies(ctx context.Context, value register.Value, findings verify.Findings) error {
	for _, key := range value.Degraded {
		_, err := h.Tenant.Store.Head(ctx, key)
		if err == nil {
			err = failure.NewCorrupt(key, errors.New("the copy is invalid or outdated"))
		}
		if err := findings.AddDamage(objectstore.ClassifyReadError(key, err)); err != nil {
			return err
		}
	}
	return nil
}
