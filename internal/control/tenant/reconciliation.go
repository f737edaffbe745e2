package tenant

import (
	"cmp"
	"context"
	"errors"
	"log/slog"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// reconciliation makes this node agree with a tenant's manifest: it serves the tenant,
// claims it from an abandoned stream, or retires what it holds of it.
type reconciliation struct {
	executor *executor
	// request is zero unless another node asked for a claim.
	request failover.ClaimRequest

	// current is the manifest that the last action read or wrote, or nil if there is none.
	current *catalog.Verified
	hadCopy bool
	// claim is set while current names an abandoned stream.
	claim *transfer.Claim
	// isClaimRefused is set if the last inspection skipped the claim because this node is draining.
	isClaimRefused bool
	// bind is how Load found that the name must be bound.
	bind bindFunc
}

// reconcile returns nil if the tenant is served, or belongs to another node.
// It fails for a request that this node refuses, so that the caller tries another node.
func (e *executor) reconcile(ctx context.Context, request failover.ClaimRequest) error {
	task := &reconciliation{executor: e, request: request}
	err := action.IgnoreRefusal(e.runTask(ctx, lifecycle.Event{Kind: lifecycle.ReconcileRequested}, nil, task.listHandlers()))
	if err == nil && request.Tenant == e.id && task.isClaimRefused {
		return action.NewDrainingError(failure.Conflict, e.host.Config.NodeID)
	}
	return err
}

// CleanUpTenant is reconcile in the background. The lifecycle schedules it again for as long as it is needed.
func (h *host) CleanUpTenant(ctx context.Context, id chain.TenantID) {
	err := h.withExecutor(id, func(current *executor) error {
		task := &reconciliation{executor: current}
		return action.IgnoreRefusal(current.runTask(ctx, lifecycle.Event{Kind: lifecycle.CleanupRequested}, nil,
			task.listHandlers()))
	})
	if err != nil && !errors.Is(err, context.Canceled) && failure.CodeOf(err) != failure.NotBackedUp {
		slog.Warn("a tenant is neither served nor removed yet, so its files and log stay", "tenant_id", id, "error", err)
	}
}

func (r *reconciliation) listHandlers() action.Handlers {
	shared, id, names := r.executor.host, r.executor.id, nameBinder{executor: r.executor}
	return action.Handlers{
		lifecycle.Inspect:       r.inspectTenant,
		lifecycle.FenceCreation: r.fenceCreation,
		lifecycle.DiscardObjects: action.ReportOutcome(func(ctx context.Context) error {
			_, err := shared.Backups.Discard(ctx, id)
			return err
		}),
		lifecycle.CopyDatabase: func(ctx context.Context) (lifecycle.Event, error) {
			return r.claim.CopyDatabase(ctx, r.request)
		},
		lifecycle.JoinStream: action.ReportOutcome(func(ctx context.Context) error { return r.claim.JoinStream(ctx) }),
		lifecycle.CommitClaim: func(ctx context.Context) (lifecycle.Event, error) {
			return r.commitClaim(ctx, true)
		},
		lifecycle.CommitClaimWithoutDatabase: func(ctx context.Context) (lifecycle.Event, error) {
			return r.commitClaim(ctx, false)
		},
		lifecycle.Load: r.loadTenant,
		lifecycle.PinSource: func(ctx context.Context) (lifecycle.Event, error) {
			return fork.ClassifyPin(shared.forks.PinIfMissing(ctx, r.current.Manifest), r.current.Manifest.Name)
		},
		lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
			return names.bindName(ctx, r.bind)
		},
		lifecycle.RecordName:  action.ReportOutcome(names.recordName),
		lifecycle.MarkDeleted: action.ReportOutcome(names.markDeleted),
	}
}

func (r *reconciliation) inspectTenant(ctx context.Context) (lifecycle.Event, error) {
	result, err := r.inspectManifest(ctx)
	result.Copy = r.executor.local.findState()
	if result.Ownership == lifecycle.Foreign && r.executor.target.IsStandbyOf(r.current.Manifest) {
		result.Copy = lifecycle.CopyStandby
	}
	r.hadCopy = r.claim != nil && r.executor.local.HasData()
	return result, err
}

func (r *reconciliation) inspectManifest(ctx context.Context) (lifecycle.Event, error) {
	shared, id := r.executor.host, r.executor.id
	current, err := r.executor.target.ReadManifest(ctx, shared.healOrRecreateManifest, shared.replaceLostManifest)
	if err == nil && current.Manifest.GetState() == manifest.Fence {
		err = failure.Errorf(failure.ObjectMissing, "the manifest of tenant %s was missing and has been fenced: %w",
			id, objectstore.ErrNotFound).WithKey(register.CopyKeys(catalog.ManifestKey(id))[0])
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return r.inspectWithoutManifest(ctx, err)
	}
	if err == nil {
		r.executor.tenantName.Store(new(current.Manifest.Name))
		err = shared.checkKnownVersion(current)
	}
	if err == nil && current.Manifest.Owner.Stream == shared.Stream.ID() {
		current, err = r.executor.target.ApplyOwnLoss(ctx, current)
	}
	if err != nil {
		return action.ClassifyError(err)
	}
	r.current, r.claim = current, nil
	result := lifecycle.Event{
		Kind: lifecycle.Inspected, Ownership: lifecycle.Loading,
		Existence: convertExistence(current.Manifest), Protection: action.GetProtection(current.Manifest),
	}
	if current.Manifest.Owner.Stream == shared.Stream.ID() {
		return result, nil
	}
	if r.isClaimRefused = !r.mayClaim(); r.isClaimRefused {
		result.Ownership = lifecycle.Foreign
		return result, nil
	}
	if target := r.executor.target; !current.Manifest.IsDormant() {
		r.claim, err = target.PrepareClaim(ctx, current)
	} else if r.request.IsForDormant(id) || target.HasJoinedAfter(current.Manifest.Owner) {
		r.claim, err = target.PrepareDormantClaim(current)
	}
	if err != nil {
		return action.ClassifyError(err)
	}
	if result.Ownership = lifecycle.Foreign; r.claim != nil {
		result.Ownership = lifecycle.Abandoned
	}
	return result, nil
}

// mayClaim is false if this node is draining and holds nothing of the tenant. It runs inside the task, so a drain
// that begins later waits for the claim. A node that holds something may have the only copy, or a claim in flight.
func (r *reconciliation) mayClaim() bool {
	shared := r.executor.host
	if !shared.isDraining() {
		return true
	}
	state := r.executor.GetState()
	state.Task, state.Awaited = lifecycle.NoTask, ""
	hasFailedClaim := state.Ownership == lifecycle.Abandoned && state.Copy == lifecycle.CopyAbsent
	isAttached := shared.Stream.Index().Tenants[r.executor.id].Attached
	return isAttached || state != (lifecycle.State{}) && !hasFailedClaim || r.executor.local.HasData()
}

func convertExistence(current *manifest.Manifest) lifecycle.Existence {
	switch current.GetState() {
	case manifest.Expired, manifest.Fence:
		return lifecycle.Expired
	case manifest.Deleted:
		return lifecycle.Deleted
	case manifest.Live:
	}
	return lifecycle.Live
}

// inspectWithoutManifest also returns missingErr, for the case that the lifecycle keeps the local copy.
func (r *reconciliation) inspectWithoutManifest(ctx context.Context, missingErr error) (lifecycle.Event, error) {
	result := lifecycle.Event{Kind: lifecycle.Inspected}
	isUnfinished, err := r.executor.local.isCreationUnfinished(ctx)
	if err != nil {
		return action.ClassifyError(err)
	}
	if isUnfinished {
		result.Existence = lifecycle.Creating
	} else if r.executor.local.findState() == lifecycle.CopyAbsent {
		// A failed inspection is retried, and leaves the tenant in the index, where a restart or failover finds it.
		if mayOwn, err := r.executor.local.mayOwnCreatedTenant(ctx); err != nil || mayOwn {
			return action.ClassifyError(cmp.Or(err, missingErr))
		}
	}
	return result, missingErr
}

func (r *reconciliation) fenceCreation(ctx context.Context) (lifecycle.Event, error) {
	shared, id := r.executor.host, r.executor.id
	current, err := catalog.FenceManifest(ctx, shared.Store, id, shared.Clock.Now())
	if err == nil && current.Manifest.GetState() != manifest.Fence {
		err = failure.Errorf(failure.Unavailable, "the delayed manifest of tenant %s has just been stored", id)
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	}
	return action.ClassifyError(err)
}

func (r *reconciliation) commitClaim(ctx context.Context, hasDatabase bool) (lifecycle.Event, error) {
	claimed, err := r.claim.CommitClaim(ctx, hasDatabase)
	if errors.Is(err, register.ErrConflict) {
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	}
	if err == nil {
		r.current = claimed
	}
	return action.ClassifyError(err)
}

func (r *reconciliation) loadTenant(ctx context.Context) (lifecycle.Event, error) {
	wasNameHeld := r.executor.target.EndArrival(r.current.Manifest.Owner)
	task := &load{executor: r.executor, current: r.current, mayBeUndeleted: r.claim != nil && r.claim.WasDetached}
	result, err := task.loadTenant(ctx)
	r.executor.host.fileFailures.recordAttempt(r.executor.id, err)
	if err != nil {
		return action.ClassifyError(err)
	}
	if r.bind = (nameBinder{executor: r.executor}).bindLoadedTenant; task.mayBeUndeleted {
		r.bind = catalog.RebindName
	} else if wasNameHeld {
		r.bind = keepNameIfStoreFails(r.bind)
	}
	if tenant := r.executor.getTenant(); result.Name != lifecycle.NamePending && task.current.Manifest.DependsOnSource() {
		tenant.host.tasks.Go(func(ctx context.Context) { tenant.host.forks.RenewPin(ctx, tenant.getBackup()) })
	}
	// A claim that reuses files does not read the backup, whose damage may be why no other node has claimed the tenant.
	if r.claim != nil && r.hadCopy {
		scheduleVerification(r.executor.getTenant(), r.claim)
	}
	return result, nil
}
