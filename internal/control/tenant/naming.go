package tenant

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// holderTimeout bounds a stall of the write of a name's holder, which the next audit repeats if it fails.
const holderTimeout = 5 * time.Second

type bindFunc func(context.Context, objectstore.Store, string, chain.TenantID) error

// nameBinder binds and releases the name of an executor's loaded tenant.
type nameBinder struct{ executor *executor }

// bindName reports the result of bind as an event.
func (n nameBinder) bindName(ctx context.Context, bind bindFunc) (lifecycle.Event, error) {
	tenant := n.executor.getTenant()
	switch err := bind(ctx, tenant.host.Store, tenant.name, tenant.id); {
	case failure.CodeOf(err) == failure.TenantExists:
		if tenant.getBackup().Manifest().PendingName == nil {
			slog.Error("another tenant has taken the name of a live tenant, which keeps its backup but is not served",
				"tenant", tenant.name, "tenant_id", tenant.id)
		}
		return lifecycle.Event{Kind: lifecycle.NameTaken}, err
	case failure.IsDamage(err):
		slog.Error("the name of a tenant refers to a tenant whose manifest is damaged", "tenant_id", tenant.id, "error", err)
		return lifecycle.Event{Kind: lifecycle.BackupDamaged}, action.MarkOutcomeUnknown(err)
	default:
		return action.ClassifyError(err)
	}
}

// recordName makes the binding a recorded fact, in the manifest and in the name's holder.
func (n nameBinder) recordName(ctx context.Context) error {
	tenant := n.executor.getTenant()
	pending := tenant.getBackup().Manifest().PendingName
	if pending == nil {
		// An earlier release may have bound the name, and written no holder.
		tenant.host.tasks.Go(func(ctx context.Context) { _ = recordHolder(ctx, tenant) })
		return nil
	}
	defer tenant.startInheritance()
	if pending.DeletedAt == 0 && n.executor.GetState().Name != lifecycle.NamePending {
		// The tenant has committed, so it is served whether or not its source can be reached.
		tenant.startCompletion(*pending, "")
		return nil
	}
	_, err := clearPendingName(ctx, tenant, *pending)
	return err
}

// clearPendingName ends the creation or undeletion that pending records, and records the name's holder meanwhile.
func clearPendingName(ctx context.Context, tenant *Tenant, pending manifest.PendingName) (holderErr, _ error) {
	sourcePeriod, err := tenant.readSourceRetention(ctx, pending)
	if err != nil {
		return nil, action.MarkPartialEffect(err)
	}
	var recording errgroup.Group
	recording.Go(func() error { return recordHolder(context.WithoutCancel(ctx), tenant) })
	err = action.MarkPartialEffect(tenant.commitChange(newPendingNameRemoval(pending, sourcePeriod)))
	tenant.host.SaveVersions()
	// The store has decided the name, so unreachable directory nodes refuse nothing.
	tenant.host.Membership.Directory.WaitUntilRegistered(ctx, tenant.id)
	return recording.Wait(), err
}

// newPendingNameRemoval returns the change that ends pending. sourcePeriod is the result of readSourceRetention.
func newPendingNameRemoval(pending manifest.PendingName, sourcePeriod time.Duration) func(*manifest.Manifest) error {
	return func(next *manifest.Manifest) error {
		if next.PendingName == nil || next.PendingName.DeletedAt != pending.DeletedAt {
			return nil
		}
		if next.PendingName = nil; pending.DeletedAt != 0 {
			next.IsCreationAborted = false
			next.MakePermanent(sourcePeriod) // The lifetime of an undeleted fork may have ended.
		}
		return nil
	}
}

// recordHolder also logs its error.
func recordHolder(ctx context.Context, tenant *Tenant) error {
	ctx, cancel := progress.WithStallTimeout(ctx, holderTimeout)
	defer cancel()
	err := catalog.RecordHolder(ctx, tenant.host.Store, tenant.name, tenant.id)
	if err != nil && tenant.host.tasks.Context().Err() == nil {
		slog.Warn("the holder of a tenant name is recorded at the next audit", "tenant", tenant.name, "error", err)
	}
	return err
}

// startNameMarkerUpdate follows a deletion, undeletion or expiry. If it fails, the next listing does its work.
func (t *Tenant) startNameMarkerUpdate() {
	t.host.tasks.Go(func(ctx context.Context) {
		if err := catalog.UpdateNameMarker(ctx, t.host.Store, t.name); err != nil {
			slog.Debug("the marker of a tenant name is not updated", "tenant", t.name, "error", err)
		}
	})
}

// repairListings writes the missing objects through which listings find a fork or a deleted tenant.
func (t *Tenant) repairListings(ctx context.Context) {
	current := t.getBackup().Manifest()
	if current.IsTombstone() {
		return
	}
	var err error
	if current.IsDeleted() {
		var hasHeldName bool
		hasHeldName, err = catalog.RepairDeletedName(ctx, t.host.Store, current, t.hasHeldName.Load(), func() (bool, error) {
			live, found, err := t.host.Router.FindLiveTenant(ctx, t.name)
			return found && live.Tenant != t.id, err
		})
		if hasHeldName {
			t.hasHeldName.Store(true)
		}
	} else if current.HasHeldName {
		err = catalog.UpdateNameMarker(ctx, t.host.Store, t.name) // An outdated binding revalidates the marker of its deletion.
	}
	if entry, isFork := catalog.FindForkEntry(t.getBackup().Manifest()); isFork {
		err = errors.Join(err, entry.WriteIfMissing(ctx, t.host.Store))
	}
	if err != nil {
		slog.Debug("a tenant's entries in listings were not checked", "tenant", t.name, "error", err)
	}
}

func (n nameBinder) markDeleted(context.Context) error {
	tenant := n.executor.getTenant()
	return action.MarkPartialEffect(tenant.commitChange(func(next *manifest.Manifest) error {
		// The retention stays, unlike that of a refused creation, because this one may have been acknowledged.
		if isCreation := next.PendingName != nil && next.PendingName.DeletedAt == 0; isCreation {
			next.IsCreationAborted = true
		}
		return tenant.setDeletedAt(next)
	}))
}

// setDeletedAt deletes the tenant. After an undeletion that did not finish, it restores the earlier time of deletion.
func (t *Tenant) setDeletedAt(next *manifest.Manifest) error {
	if next.PendingName != nil {
		next.DeletedAt, next.PendingName = next.PendingName.DeletedAt, nil
	}
	// A clock that has stepped back would make the tenant expire early.
	next.DeletedAt = cmp.Or(next.DeletedAt, t.host.Log.GetTime())
	return nil
}

// checkName repairs the binding of tenant unless bound, the tenant that an audit found in it, is the expected one.
func (n nameBinder) checkName(ctx context.Context, tenant *Tenant, bound chain.TenantID) (isRepaired bool, err error) {
	defer tenant.repairListings(ctx)
	defer tenant.storeLoadBound(ctx)
	if !tenant.hasStartedInheritance.Load() {
		tenant.startInheritance() // The former owner may have missed a change, or failed before its call.
	}
	if bound != tenant.id || !n.executor.GetState().HoldsName() {
		err = tenant.runTask(ctx, lifecycle.NameCheckRequested, action.Handlers{
			lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
				result, err := n.bindName(ctx, n.bindIfStillLive)
				isRepaired = err == nil && bound != tenant.id
				return result, err
			},
		})
		if err != nil {
			return false, action.IgnoreRefusal(err)
		}
	}
	if n.executor.GetState().HoldsName() {
		_ = recordHolder(ctx, tenant)
	}
	return isRepaired, nil
}

// bindIfStillLive reads the manifest first, because a former owner may not know that the tenant was deleted.
func (n nameBinder) bindIfStillLive(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	switch current, err := catalog.ReadVerified(ctx, store, id); {
	case err != nil:
		return failure.Errorf(failure.Unavailable, "confirm that tenant %q is not deleted: %w", name, err)
	case current.Manifest.IsDeleted():
		return failure.Errorf(failure.NotOwner, "tenant %q was deleted on another node", name)
	}
	return n.bindLoadedTenant(ctx, store, name, id)
}

// bindLoadedTenant binds the name of a tenant that an earlier process created. One without a transaction of its own
// may be an interrupted creation that the client has repeated, so it must not hide the backup of that repetition.
func (n nameBinder) bindLoadedTenant(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	tenant := n.executor.getTenant()
	if current := tenant.getBackup().Manifest(); current.PendingName != nil || tenant.log.Head() == current.OldestBase() {
		err := catalog.BindNameIfNewest(ctx, store, name, id)
		if err == nil && n.executor.GetState().Name == lifecycle.NamePending {
			err = tenant.checkFirstBinding(ctx)
		}
		return err
	}
	return catalog.BindName(ctx, store, name, id)
}

// keepNameIfStoreFails returns bind for a tenant whose former owner held its name. The next audit checks the binding.
func keepNameIfStoreFails(bind bindFunc) bindFunc {
	return func(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
		ctx, cancel := context.WithTimeout(ctx, transfer.ArrivalReadTimeout)
		defer cancel()
		if err := bind(ctx, store, name, id); !action.IsStoreFailure(err) {
			return err
		}
		return nil
	}
}

// checkFirstBinding is catalog.CheckFirstBinding with the tenants that the directory has for the name.
func (t *Tenant) checkFirstBinding(ctx context.Context) error {
	var registered []chain.TenantID
	for _, entry := range t.host.Membership.Directory.Find(ctx, t.name) {
		if entry.State == directory.Named {
			registered = append(registered, entry.Tenant)
		}
	}
	return catalog.CheckFirstBinding(ctx, t.host.Store, t.name, t.id, registered)
}
