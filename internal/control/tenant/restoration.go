package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// generationTimeout bounds the time for which writers wait while an in-place restore starts its generation.
const generationTimeout = 20 * time.Second

// Restore commits one transaction after which the database equals point, and
// undeletes the tenant. undoTxid is the last txid before that transaction.
func (t *Tenant) Restore(ctx context.Context, point chain.Point) (restored chain.Position, undoTxid chain.Txid, err error) {
	return t.restoreFrom(ctx, t.newPointResolver(point))
}

// RestoreUnlessDeleted is Restore for a caller who may not undelete the tenant.
func (t *Tenant) RestoreUnlessDeleted(ctx context.Context, point chain.Point) (restored chain.Position, undoTxid chain.Txid, err error) {
	return t.restoreFrom(ctx, t.refuseUndeletion(t.newPointResolver(point)))
}

func (t *Tenant) newPointResolver(point chain.Point) targetResolver {
	return func(ctx context.Context) (*restore.Reader, chain.Position, error) {
		position, err := t.resolvePoint(ctx, t.host.Store, point)
		return t.getBackup().NewReader(), position, err
	}
}

// refuseUndeletion checks inside the restore's task, because a deletion can complete after the request's admission.
func (t *Tenant) refuseUndeletion(resolve targetResolver) targetResolver {
	return func(ctx context.Context) (*restore.Reader, chain.Position, error) {
		if t.Deleted() {
			return nil, chain.Position{}, t.newDeletedWhileWaitingError()
		}
		return resolve(ctx)
	}
}

// targetResolver returns a position, and a reader of the backup that has it: the tenant's own, or its source's.
type targetResolver func(context.Context) (*restore.Reader, chain.Position, error)

// restoreFrom is Restore for the position that resolve returns.
func (t *Tenant) restoreFrom(
	ctx context.Context, resolve targetResolver,
) (restored chain.Position, undoTxid chain.Txid, err error) {
	isUndeletion, target := t.Deleted(), restoreTarget{tenant: t}
	// A running task refuses deletions and moves, so the wait for an unpublished point precedes it.
	if target.reader, target.position, err = resolve(ctx); err != nil {
		return restored, 0, err
	}
	if err := t.checkLifetime(ctx); err != nil {
		return restored, 0, err
	}
	if !t.restores.tryBeginRestore() {
		return restored, 0, failure.Errorf(failure.Conflict, "tenant %q: %w", t.name, action.RefusalError(lifecycle.TaskRunning))
	}
	defer t.restores.endRestore()
	if isUndeletion {
		defer t.startNameMarkerUpdate()
	}
	undoTxid, err = t.runRestoration(ctx, target, isUndeletion, !isUndeletion)
	if errors.Is(err, errStandbyFailed) {
		undoTxid, err = t.runRestoration(ctx, target, isUndeletion, false)
	}
	return target.position, undoTxid, err
}

func (t *Tenant) runRestoration(
	ctx context.Context, target restoreTarget, isUndeletion, mayUseStandby bool,
) (undoTxid chain.Txid, err error) {
	task := &restoration{
		Detachment: t.newDetachment(), tenant: t, target: target, isUndeletion: isUndeletion,
		proof: undoProof{tenant: t, usesStandby: mayUseStandby},
	}
	defer task.close()
	names := nameBinder{executor: t.executor}
	err = t.runTask(ctx, lifecycle.RestoreRequested, action.Handlers{
		lifecycle.ReadTarget:      action.ReportOutcome(task.readTarget),
		lifecycle.Detach:          action.ReportOutcome(task.Detach),
		lifecycle.BeginUndeletion: task.beginUndeletion,
		lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
			return names.bindName(ctx, task.rebindName)
		},
		lifecycle.Reattach:          action.ReportOutcome(task.Reattach),
		lifecycle.PreserveState:     action.ReportOutcome(task.preserveState),
		lifecycle.OverwriteDatabase: task.overwriteDatabase,
		lifecycle.RecordName:        action.ReportOutcome(names.recordName),
		lifecycle.MarkDeleted:       action.ReportOutcome(names.markDeleted),
	})
	return task.undoTxid, err
}

// restoration is an in-place restore.
type restoration struct {
	*transfer.Detachment
	tenant *Tenant
	target restoreTarget
	// isUndeletion is set if the tenant was deleted when the request arrived.
	isUndeletion bool

	proof undoProof
	// While replacement is not nil, it keeps the database open.
	replacement *pagestore.Replacement
	undoTxid    chain.Txid
}

// close releases the write lock and the staged pages.
func (r *restoration) close() {
	if r.replacement != nil {
		r.replacement.Close()
		r.replacement = nil
		r.tenant.database.releasePages()
	}
}

// readTarget stages the pages that differ, and proves the state that they replace. Writers go on meanwhile.
func (r *restoration) readTarget(ctx context.Context) error {
	t := r.tenant
	if t.Deleted() && !r.isUndeletion {
		return failure.Errorf(failure.Conflict, "tenant %q was deleted before its restore began", t.name)
	}
	pages, err := t.database.acquirePages(ctx)
	if err != nil {
		return err
	}
	// A failed proof does not cancel the read, whose error says more about the request.
	waitForTarget := parallel.Start(func() (*pagestore.Replacement, error) { return r.target.prepareReplacement(ctx, pages) })
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		r.replacement, err = waitForTarget()
		return err
	})
	// The generation needs a checkpoint. This leaves little of it for the write lock.
	group.Go(func() error { return pages.Checkpoint(groupCtx) })
	group.Go(func() error {
		return r.proof.proveRecentState(groupCtx, pages, func() ([]uint32, error) {
			replacement, err := waitForTarget()
			if err != nil {
				return nil, err
			}
			return replacement.ListReplacedPages(), nil
		})
	})
	err = group.Wait()
	if _, targetErr := waitForTarget(); targetErr != nil {
		t.database.releasePages()
		return targetErr
	}
	return err
}

func (r *restoration) beginUndeletion(context.Context) (lifecycle.Event, error) {
	err := r.tenant.commitChange(func(next *manifest.Manifest) error {
		if next.IsTombstone() {
			return failure.Errorf(failure.PointExpired, "the backup of the deleted tenant %q has expired", next.Name)
		}
		if next.DeletedAt != 0 {
			r.tenant.previousDeletedAt.Store(int64(next.DeletedAt))
			next.PendingName, next.DeletedAt = &manifest.PendingName{Txid: r.GetEnd().Txid, DeletedAt: next.DeletedAt}, 0
		}
		return nil
	})
	if failure.CodeOf(err) == failure.PointExpired {
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	}
	return action.ClassifyError(action.MarkPartialEffect(err))
}

func (r *restoration) rebindName(_ context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	return action.RetryUntilDefinite(r.tenant.host.tasks.Context(), func(ctx context.Context) error {
		return catalog.RebindName(ctx, store, name, id)
	})
}

// preserveState takes the write lock, and completes the proof of the state that the restore replaces.
// Meanwhile it starts a generation there, whose view also outlasts damage that follows the proof.
func (r *restoration) preserveState(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			r.close()
		}
	}()
	if err := (commitGate{r.tenant}).AdmitWrite(ctx, r.replacement.IsShrinking()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var proving errgroup.Group
	var isProved bool
	stopWriters := sync.OnceValue(func() error {
		if err := r.acquireWriteLock(ctx); err != nil {
			return err
		}
		undo, err := r.replacement.Begin(ctx)
		if err != nil {
			return err
		}
		r.undoTxid = undo.Txid
		timer := time.AfterFunc(generationTimeout, func() {
			cancel(failure.Errorf(failure.Unavailable,
				"tenant %q is unchanged, because its undo point was not recorded within %s", r.tenant.name, generationTimeout))
		})
		context.AfterFunc(ctx, func() { timer.Stop() })
		proving.Go(func() (err error) {
			if isProved, err = r.proof.proveLaterCommits(ctx, undo); err != nil {
				cancel(err)
			}
			return err
		})
		return nil
	})
	tenantBackup := r.tenant.getBackup()
	if r.proof.usesStandby || r.tenant.startsUndoGeneration() {
		err = tenantBackup.StartRestoreGeneration(ctx, stopWriters)
	} else {
		err = stopWriters()
	}
	if err != nil {
		cancel(err)
	}
	if err = cmp.Or(err, proving.Wait()); err == nil && !isProved {
		err = tenantBackup.CoverLog(ctx, r.undoTxid)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return r.proof.checkNotLost(r.undoTxid)
}

func (t *Tenant) getRestoreLockTimeout() time.Duration {
	return max(t.host.Config.QueryTimeout, generationTimeout)
}

// acquireWriteLock has a timeout, because the tenant refuses deletions and moves during the wait.
func (r *restoration) acquireWriteLock(ctx context.Context) error {
	timeout := r.tenant.getRestoreLockTimeout()
	lockCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := r.replacement.AcquireWriteLock(lockCtx)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return failure.Errorf(failure.Unavailable, "tenant %q is unchanged, because its write lock was not free within %s", r.tenant.name, timeout)
	}
	return err
}

func (r *restoration) overwriteDatabase(ctx context.Context) (lifecycle.Event, error) {
	defer r.close()
	ownership := r.tenant.GetOwnership()
	ownership.RecordStart(r.undoTxid)
	switch after, err := r.replacement.Commit(ctx); {
	case errors.Is(err, pagestore.ErrClosed):
		return action.ClassifyError(action.MarkOutcomeUnknown(err))
	case err != nil:
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	default:
		if err = (commitGate{r.tenant}).Confirm(ctx, after.Txid, true); err == nil {
			ownership.RecordConfirmedTxid(after.Txid)
		}
		return action.ClassifyError(err)
	}
}
