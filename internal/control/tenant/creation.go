package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const firstOwnershipEpoch = 1

// nameRequest is the name of a new tenant.
type nameRequest struct {
	Name string
	// MayReuse allows Name to be that of a deleted tenant.
	MayReuse bool
	// MayReuseFollowed allows that only if the deleted tenant followed a file.
	MayReuseFollowed bool
	// Creator is the owner token that asks for a fork, if any. It may reuse the names of its tenant's deleted forks.
	Creator manifest.Creator
}

func (r nameRequest) mayReplace(current *manifest.Manifest) bool {
	isOwnFork := r.Creator != (manifest.Creator{}) && catalog.MayReuseName(r.Creator, current)
	return current.IsDeleted() && (r.MayReuse || isOwnFork || r.MayReuseFollowed && current.IsFollowing())
}

// Create makes an empty tenant on this node.
// By default it refuses double-quoted strings, unless a node of an earlier release could become its owner.
func (m *Manager) Create(ctx context.Context, name string, options adminapi.CreateRequest) (*Tenant, error) {
	if err := m.host.checkSettings(options.TenantSettings); err != nil {
		return nil, err
	}
	file := m.host.newTemporaryFile(creationShare, resource.Elevated)
	defer file.remove()
	if err := engine.CreateFile(file.files, file.path, options.PageSize, options.AutoVacuum); err != nil {
		return nil, m.host.markNewFileError(err)
	}
	options.DoubleQuotedStrings = cmp.Or(options.DoubleQuotedStrings, new(!m.host.isUpgraded()))
	return createFromFile(ctx, file, name, manifest.ReasonCreate, options.PageSize, options.TenantSettings)
}

func createFromFile(ctx context.Context, file *temporaryFile, name, reason string, pageSize int, settings adminapi.TenantSettings) (*Tenant, error) {
	shared := file.host
	task := &creation{name: nameRequest{Name: name, MayReuse: true}, needsRecordedName: reason == manifest.ReasonImport}
	task.install = func(ctx context.Context, local *localCopy, request *backup.CreateRequest) (err error) {
		request.Reason, request.PageSize = reason, pageSize
		request.RefusesDoubleQuotedStrings = !*cmp.Or(settings.DoubleQuotedStrings, new(true))
		if request.Retention, err = settings.ParseRetention(); err != nil {
			return err
		}
		request.Owner.Start, err = local.Install(ctx, file.path, 0, shared.Clock.Now())
		applyLimits(&request.Limits, settings, int64(request.Owner.Start.PageCount)*int64(pageSize))
		request.InlinesSnapshot = task.answersEarly && request.Owner.Start.PageCount == 1
		return err
	}
	return task.createTenant(ctx, shared)
}

// checkNameIsFree refuses a name early. Binding the name decides.
func checkNameIsFree(ctx context.Context, shared *host, request nameRequest) error {
	_, err := inspectNewName(ctx, shared, request)
	return err
}

// inspectNewName is checkNameIsFree, and also reports whether the name has neither a binding nor a holder.
func inspectNewName(ctx context.Context, shared *host, request nameRequest) (isUnused bool, _ error) {
	if err := catalog.ValidateNewName(request.Name); err != nil {
		return false, err
	}
	waitForNodes := parallel.Start(func() (isServed bool, err error) {
		_, isServed, err = shared.Router.FindLiveTenant(ctx, request.Name)
		return isServed, err
	})
	current, err := catalog.ReadManifestOfNewName(ctx, shared.Store, request.Name)
	isUnused = errors.Is(err, catalog.ErrNameUnused)
	isTaken := err == nil && !request.mayReplace(current)
	if failure.CodeOf(err) == failure.TenantNotFound || err == nil && !isTaken {
		isTaken, err = waitForNodes()
	}
	if isTaken {
		return false, failure.Errorf(failure.TenantExists, "tenant %q already exists", request.Name)
	}
	return isUnused, err
}

// creation makes a tenant. The stream learns of it first and the name is bound
// last, so that recovery finds, and finishes or removes, an interrupted creation.
type creation struct {
	name nameRequest
	// needsRecordedName is set if a recovery could delete an acknowledged tenant whose name is pending, and so lose
	// data: for an import, and for a fork whose point could expire before a lost pin is repeated.
	needsRecordedName bool
	// sourceOwner is the node that owns the source of a fork.
	sourceOwner string
	// install puts the database in the tenant's directory, and describes it in the request.
	install func(context.Context, *localCopy, *backup.CreateRequest) error
	// reserveSlot, if not nil, counts a fork against its quota, and returns its limits. It follows the check of the name.
	reserveSlot func(ctx context.Context, fork chain.TenantID) (manifest.Limits, error)
	// pin, if not nil, pins a fork's point. It starts after the check of the name.
	pin func(ctx context.Context, fork chain.TenantID, skipsWitness bool) error
	// checkBase, which install may set, reads the indexes of a sparse fork's base beside the writes of its manifest.
	checkBase func(context.Context) error

	// answersEarly lets the reply follow two rounds of writes. See journal/two-round-creation.md.
	answersEarly bool
	// isNameUnused is the result of inspectNewName.
	isNameUnused bool
	binding      sync.Once
	bindErr      error

	executor *executor
	request  backup.CreateRequest
	pinning  errgroup.Group
	checking errgroup.Group
	tenant   *Tenant
}

func (c *creation) createTenant(ctx context.Context, shared *host) (*Tenant, error) {
	c.answersEarly = !c.needsRecordedName && shared.isUpgraded()
	c.request = backup.CreateRequest{
		Tenant: directory.NewTenantID(c.name.Name), Name: c.name.Name,
		Owner: manifest.Ownership{Stream: shared.Stream.ID(), Epoch: firstOwnershipEpoch},
	}
	err := shared.withExecutor(c.request.Tenant, func(creator *executor) error {
		c.executor = creator
		names := nameBinder{executor: creator}
		return creator.runTask(ctx, lifecycle.Event{Kind: lifecycle.CreateRequested}, nil, action.Handlers{
			lifecycle.InstallFiles:   action.ReportOutcome(c.installFiles),
			lifecycle.CommitCreation: action.ReportOutcome(c.commitCreation),
			lifecycle.PinSource:      c.waitForSource,
			lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
				result, err := names.bindName(ctx, func(context.Context, objectstore.Store, string, chain.TenantID) error {
					return c.bindNameOnce(ctx)
				})
				if failure.IsDamage(err) {
					// The name stays pending, and is bound if its record is repaired.
					err = failure.Errorf(failure.Unavailable, "%w", err)
				}
				return result, action.MarkPartialEffect(err)
			},
			lifecycle.RecordName:  action.ReportOutcome(c.recordName),
			lifecycle.MarkDeleted: action.ReportOutcome(c.markDeleted),
		})
	})
	if err == nil {
		// The reservation of the temporary file ends next.
		shared.storedSpace.recordTenant(c.tenant)
		c.tenant.startInheritance()
	}
	return c.tenant, err
}

func (c *creation) installFiles(ctx context.Context) error {
	shared, local := c.executor.host, c.executor.local
	// The task is already visible to a drain, so either that waits for it or this check sees the drain.
	if shared.isDraining() {
		return action.NewDrainingError(failure.NotOwner, shared.Config.NodeID)
	}
	isPinning := false
	preparation, preparationCtx := errgroup.WithContext(ctx)
	preparation.Go(func() (err error) {
		c.isNameUnused, err = inspectNewName(preparationCtx, shared, c.name)
		if err == nil && c.reserveSlot != nil {
			c.request.Limits, err = c.reserveSlot(ctx, local.id)
		}
		if isPinning = err == nil && c.pin != nil; isPinning {
			c.pinning.Go(func() error { return c.pin(ctx, local.id, c.answersEarly) })
		}
		return err
	})
	preparation.Go(func() error {
		if err := local.WriteCreationMarker(c.name.Name); err != nil {
			return err
		}
		return c.install(preparationCtx, local, &c.request)
	})
	err := preparation.Wait()
	if err != nil && isPinning {
		// The source releases the pin once it finds this fence. Otherwise it writes one itself, hours later.
		shared.tasks.Go(func(ctx context.Context) {
			_, _ = catalog.FenceManifest(ctx, shared.Store, local.id, shared.Clock.Now())
		})
	}
	return shared.markNewFileError(err)
}

func (c *creation) commitCreation(ctx context.Context) error {
	shared, owner := c.executor.host, &c.request.Owner
	if c.checkBase != nil {
		c.executor.hydration.forkTime.Store(new(time.Now()))
		c.checking.Go(func() error { return c.checkBase(ctx) })
	}
	owner.ClosedTime = max(shared.Clock.Now(), owner.Start.Time)
	if c.request.Lifetime > 0 {
		// A clock that has stepped back would make the fork expire early.
		c.request.Lifetime += max(0, time.Duration(shared.Log.GetTime()-owner.ClosedTime)).Truncate(time.Second)
	}
	c.request.PendingName = &manifest.PendingName{Txid: owner.Start.Txid}
	c.tenant = newTenant(c.executor, c.name.Name)
	if err := c.tenant.log.Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime); err != nil {
		return action.MarkOutcomeUnknown(err)
	}
	tenantBackup, err := shared.Backups.Create(ctx, c.request, source{c.tenant})
	if failure.IsDamage(err) {
		// New files that are damaged have no backup to be rebuilt from, so no object is at fault.
		err = failure.Errorf(failure.Unavailable, "the files or the manifest of the new tenant are damaged: %s", err.Error())
	}
	if err != nil {
		return action.MarkOutcomeUnknown(err)
	}
	c.tenant.setBackup(tenantBackup)
	c.tenant.startFeed()
	c.tenant.usage.MarkChanged()
	c.tenant.host.registry.changes.recordChange(c.tenant.id)
	return action.MarkPartialEffect(c.executor.local.RemoveCreationMarker())
}

// waitForSource refuses a fork whose base is damaged. After any other error of the check, the first read repeats it.
func (c *creation) waitForSource(ctx context.Context) (lifecycle.Event, error) {
	checkErr := c.checking.Wait()
	if c.answersEarly && c.isNameUnused && !failure.IsDamage(checkErr) {
		// The pin takes two writes, so the binding runs beside its second. A refused fork hides no earlier tenant.
		_ = c.bindNameOnce(ctx)
	}
	pinErr := c.pinning.Wait()
	if failure.IsDamage(checkErr) && failure.CodeOf(pinErr) != failure.PointExpired {
		return lifecycle.Event{Kind: lifecycle.SourceLost}, checkErr
	}
	return fork.ClassifyPin(pinErr, c.name.Name)
}

func (c *creation) bindNameOnce(ctx context.Context) error {
	c.binding.Do(func() { c.bindErr = c.bindName(ctx, c.tenant.host.Store, c.name.Name, c.tenant.id) })
	return c.bindErr
}

// markDeleted ends a refused creation. No listing shows its backup, which would hold imported data or pin a fork's source.
func (c *creation) markDeleted(context.Context) error {
	return action.MarkPartialEffect(c.tenant.commitChange(func(next *manifest.Manifest) error {
		next.DeletedAt, next.PendingName = cmp.Or(next.DeletedAt, c.executor.host.Clock.Now()), nil
		if !next.IsTombstone() {
			next.Retention = manifest.Retention{Period: min(next.Retention.Period, catalog.RefusedCreationRetention), IsExplicit: true}
		}
		return nil
	}))
}

// bindName applies the rule of checkNameIsFree again, since a tenant may have been created and deleted meanwhile.
func (c *creation) bindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	if !c.answersEarly || !c.isNameUnused {
		return catalog.BindNewNameAs(ctx, store, name, id, c.name.Creator)
	}
	if isUncontested, err := catalog.BindUnusedName(ctx, store, name, id, c.name.Creator); isUncontested || err != nil {
		return err
	}
	return c.tenant.checkFirstBinding(ctx)
}

// recordName precedes the reply. Recovery deletes a tenant whose name is pending and taken, and without its holder
// a name that loses its binding is free.
func (c *creation) recordName(ctx context.Context) error {
	if c.answersEarly {
		c.tenant.startCompletion(*c.request.PendingName, c.sourceOwner)
		c.tenant.host.SaveVersions()
		// Until the holder is stored, these entries keep the name taken if its binding is lost.
		c.tenant.host.Membership.Directory.WaitUntilRegistered(ctx, c.tenant.id)
		return nil
	}
	holderErr, err := clearPendingName(ctx, c.tenant, *c.request.PendingName)
	if errors.Is(holderErr, objectstore.ErrPreconditionFailed) {
		holderErr = recordHolder(ctx, c.tenant) // The write was torn, or met a delayed one.
	}
	return cmp.Or(err, action.MarkPartialEffect(holderErr))
}
