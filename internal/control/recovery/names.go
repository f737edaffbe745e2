package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/register"
)

// hasHeldName is false for a creation that has not got its name, which its new owner finishes or refuses.
// A deletion before format 4 set no HasHeldName, but only the holder of a name can commit.
func hasHeldName(m *manifest.Manifest) bool {
	origin, _ := m.FindOrigin()
	hasCommitted := m.Compacted.Txid > origin.Txid && len(m.Gaps) == 0
	return m.HasHeldName || hasCommitted || !m.IsDeleted() && (m.PendingName == nil || m.PendingName.DeletedAt != 0)
}

// recordHeldName sets HasHeldName if only the copy's binding shows it, as for an import or a fork that was deleted
// before format 4 without a commit. The manifest keeps that for an attempt that follows the rewrite of the binding.
func (r *recovery) recordHeldName(ctx context.Context, t *tenant) error {
	if t.next == nil || !t.next.IsDeleted() || hasHeldName(t.next) {
		return nil
	}
	bound, err := catalog.ResolveName(ctx, r.store, t.name)
	if failure.IsDamage(err) || failure.CodeOf(err) == failure.TenantNotFound {
		return nil
	}
	t.next.HasHeldName = err == nil && bound == t.id
	return err
}

// isPreferredHolder prefers a live tenant even to a newer one, since CreatedAt depends on the clock of one node.
func isPreferredHolder(m, other *manifest.Manifest) bool {
	if m.IsDeleted() != other.IsDeleted() {
		return other.IsDeleted()
	}
	return m.CreatedAt > other.CreatedAt
}

// planNames derives the bindings from the manifests, since a copy has each object as of another time.
// Of two live tenants of one name the older was deleted, although its manifest does not show that yet.
func (r *recovery) planNames(ctx context.Context) error {
	if err := parallel.ForEach(ctx, r.listTenants(), concurrency, r.recordHeldName); err != nil {
		return err
	}
	if err := r.applyNameDecisions(); err != nil {
		return err
	}
	r.holders = map[string]*tenant{}
	for _, t := range r.tenants {
		if t.next == nil || !hasHeldName(t.next) {
			continue
		}
		if other := r.holders[t.name]; other == nil || isPreferredHolder(t.next, other.next) {
			r.holders[t.name] = t
		}
	}
	for _, t := range r.tenants {
		if t.next != nil && hasHeldName(t.next) && !t.next.IsDeleted() && r.holders[t.name] != t {
			t.next.DeletedAt, t.next.HasHeldName, t.next.PendingName = r.now, true, nil
		}
	}
	if err := r.checkHoldersKnown(); err != nil {
		return err
	}
	return r.findTenantsWithoutManifest(ctx)
}

// findTenantsWithoutManifest adds the tenants of which the copy has only a binding, which would block their names.
func (r *recovery) findTenantsWithoutManifest(ctx context.Context) error {
	var names []string
	for object, err := range r.store.List(ctx, layout.NameBinding.FormatKey(), "") {
		if err != nil {
			return fmt.Errorf("list tenant names: %w", err)
		}
		name := strings.Split(object.Key, "/")[1]
		if layout.NameBinding.Matches(object.Key) && r.holders[name] == nil && catalog.ValidateName(name) == nil {
			names = append(names, name)
		}
	}
	var mutex sync.Mutex
	return parallel.ForEach(ctx, slices.Compact(names), concurrency, func(ctx context.Context, name string) error {
		id, err := catalog.ResolveName(ctx, r.store, name)
		if failure.IsDamage(err) || failure.CodeOf(err) == failure.TenantNotFound {
			return nil
		} else if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if r.tenants[id] == nil {
			r.tenants[id] = &tenant{id: id, manifestDamage: failure.NewMissing(getManifestKey(id))}
		}
		r.tenants[id].name = name
		return nil
	})
}

// bindName writes the binding even if it is right: that voids the name's markers, and a swap of a paused mirror process.
func (r *recovery) bindName(ctx context.Context, t *tenant) error {
	key := catalog.NameKey(t.name)
	stored, err := register.IgnoreLoss(register.Read(ctx, r.store, key))
	if err == nil {
		_, err = register.Overwrite(ctx, r.store, key, stored, 0, manifest.EncodeBinding(manifest.Binding{Name: t.name, Tenant: t.id}))
	}
	if err == nil {
		err = catalog.RecordHolder(ctx, r.store, t.name, t.id)
	}
	if err != nil {
		return fmt.Errorf("bind the name %q: %w", t.name, err)
	}
	return nil
}

// recordFormerTenant lists t under its name, if that is bound to a newer tenant.
func (r *recovery) recordFormerTenant(ctx context.Context, t *tenant) error {
	if t.next == nil || !hasHeldName(t.next) || t.next.IsTombstone() || r.holders[t.name] == t {
		return nil
	}
	_, err := catalog.RepairDeletedName(ctx, r.store, t.next, true, func() (bool, error) { return true, nil })
	return err
}
