package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// generationTimeout bounds the time for which writers wait while an in-place restore starts its generation.
const generationTimeout = 20 * time.Second

// Restore commits one transaction after which the database equals the point of parameters.
func (t *Tenant) Restore(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error) {
	resolve := t.newPointResolver(parameters.Point)
	if !parameters.MayUseDeleted {
		resolve = t.refuseUndeletion(resolve)
	}
	return t.restoreFrom(ctx, parameters, resolve)
}

func (t *Tenant) newPointResolver(point chain.Point) targetResolver {
	return func(ctx context.Context) (*restore.Reader, chain.Position, error) {
		position, err := t.resolveWritablePoint(ctx, point)
		return t.getBackup().NewReader(), position, err
	}
}

// refuseUndeletion checks inside the restore's task, because a deletion can complete after the request's admission.
func (t *Tenant) refuseUndeletion(resolve targetResolver) targetResolver {
	return func(ctx context.Context) (*restore.Reader, chain.Position, error) {
		if t.IsDeleted() {
			return nil, chain.Position{}, t.newDeletedWhileWaitingError()
		}
		return resolve(ctx)
	}
}

// targetResolver returns a position, and a reader of the backup that has it: the tenant's own, or its source's.
type targetResolver func(context.Context) (*restore.Reader, chain.Position, error)

// restoreFrom is Restore for the position that resolve returns.
func (t *Tenant) restoreFrom(
	ctx context.Context, parameters adminapi.RestoreParameters, resolve targetResolver,
) (outcome adminapi.RestoreResult, err error) {
	key := parameters.IdempotencyKey
	releaseKey, err := t.reserveRestoreKey(key)
	if err != nil {
		return outcome, err
	}
	defer releaseKey()
	isUndeletion, target := t.IsDeleted(), restoreTarget{tenant: t}
	if repeated, err := t.findRepeatedRestore(ctx, parameters); err != nil {
		return outcome, err
	} else if repeated != nil {
		return *repeated, nil
	}
	if err := t.checkWritable(); err != nil {
		return outcome, err
	}
	// A running task refuses deletions and moves, so the wait for an unpublished point precedes it.
	if target.reader, target.position, err = resolve(ctx); err != nil {
		return outcome, err
	}
	if err := t.checkLifetime(ctx); err != nil {
		return outcome, err
	}
	if err := t.checkRestoredSize(target.position); err != nil {
		return outcome, err
	}
	if parameters.IsDryRun {
		outcome = t.describeRestore(ctx, target.newRecord(t.log.DurableTxid(), key), knownLineages{})
		outcome.DryRun = true
		return outcome, t.confirmServing(ctx)
	}
	if !t.restores.tryBeginTask() {
		return outcome, failure.Errorf(failure.Conflict, "tenant %q: %w", t.name, action.RefusalError(lifecycle.TaskRunning))
	}
	defer t.restores.endTask()
	// A change of the limits waits for this task, but not for the resolution of its point.
	if err := cmp.Or(t.checkWritable(), t.checkRestoredSize(target.position)); err != nil {
		return outcome, err
	}
	if isUndeletion {
		defer t.startNameMarkerUpdate()
	}
	return t.runRestoreAttempts(ctx, target, restoreOptions{isUndeletion, !isUndeletion, !isUndeletion, key})
}

// runRestoreAttempts repeats a restoration without the standby or the switch that has failed it.
func (t *Tenant) runRestoreAttempts(ctx context.Context, target restoreTarget, options restoreOptions) (outcome adminapi.RestoreResult, _ error) {
	// The uncompacted commits are read beside the restore, which leaves only the latest ones for its reply.
	lineageCtx, cancelLineage := context.WithCancel(ctx)
	defer cancelLineage()
	waitForLineage := parallel.Start(func() (knownLineages, error) { return target.readLineages(lineageCtx), nil })
	for {
		switch undoTxid, err := t.runRestoration(ctx, target, options); {
		case errors.Is(err, errStandbyFailed) && options.mayUseStandby:
			options.mayUseStandby = false
		case errors.Is(err, errSwitchRefused) && options.maySwitch:
			options.maySwitch = false
		case err != nil:
			cancelLineage()
			_, _ = waitForLineage()
			return outcome, err
		default:
			t.usage.CountCommits(1, 0)
			if t.getBackup().Manifest().Compacted.Txid >= undoTxid && target.isOwnPoint() {
				cancelLineage() // The manifest has it, as after a switch, which has closed the log.
			}
			lineage, _ := waitForLineage() // describeRestore repeats a failed read.
			return t.describeRestore(ctx, target.newRecord(undoTxid, options.idempotencyKey), lineage), nil
		}
	}
}

// restoreOptions configures one attempt of an in-place restore.
type restoreOptions struct {
	// isUndeletion is set if the tenant was deleted when the request arrived.
	isUndeletion             bool
	mayUseStandby, maySwitch bool
	idempotencyKey           string
}

func (t *Tenant) runRestoration(ctx context.Context, target restoreTarget, options restoreOptions) (undoTxid chain.Txid, err error) {
	task := &restoration{
		Detachment: t.newDetachment(), tenant: t, target: target, options: options,
		proof: undoProof{tenant: t, usesStandby: options.mayUseStandby},
	}
	names := nameBinder{executor: t.executor}
	err = t.runTask(ctx, lifecycle.RestoreRequested, action.Handlers{
		lifecycle.ReadTarget:      task.chooseMethod,
		lifecycle.Detach:          action.ReportOutcome(task.Detach),
		lifecycle.BeginUndeletion: task.beginUndeletion,
		lifecycle.BindName: func(ctx context.Context) (lifecycle.Event, error) {
			return names.bindName(ctx, task.rebindName)
		},
		lifecycle.Reattach:          action.ReportOutcome(task.Reattach),
		lifecycle.PreserveState:     action.ReportOutcome(task.preserveState),
		lifecycle.OverwriteDatabase: task.overwriteDatabase,
		lifecycle.CommitSwitch:      task.commitSwitch,
		lifecycle.RecordName:        action.ReportOutcome(names.recordName),
		lifecycle.MarkDeleted:       action.ReportOutcome(names.markDeleted),
	})
	if task.close(); task.baseSwitch != nil && task.baseSwitch.isCommitted && err == nil {
		// The restore is committed even if this fails, and the next request then loads the tenant.
		_ = transferHost{t.host}.OpenTenant(context.WithoutCancel(ctx), t.id)
	}
	return task.undoTxid, err
}

// restoration is an in-place restore.
type restoration struct {
	*transfer.Detachment
	tenant  *Tenant
	target  restoreTarget
	options restoreOptions

	proof undoProof
	// baseSwitch is nil for a transaction.
	baseSwitch *baseSwitch
	// While replacement is not nil, it keeps the database open.
	replacement *pagestore.Replacement
	undoTxid    chain.Txid
	// releaseLogSpace is nil until the transaction is admitted to the log.
	releaseLogSpace func()
}

// close releases the write lock and the staged pages.
func (r *restoration) close() {
	if r.baseSwitch != nil {
		r.baseSwitch.space.Release()
	}
	if r.releaseLogSpace != nil {
		r.releaseLogSpace()
		r.releaseLogSpace = nil
	}
	if r.replacement != nil {
		r.replacement.Close()
		r.replacement = nil
		r.tenant.database.releasePages()
	}
}

func (r *restoration) chooseMethod(ctx context.Context) (lifecycle.Event, error) {
	var err error
	switch t := r.tenant; {
	case t.IsDeleted() && !r.options.isUndeletion:
		err = failure.Errorf(failure.Conflict, "tenant %q was deleted before its restore began", t.name)
	case r.hasDamagedRewindBase():
		err = r.prepareSwitch(ctx, true)
	default:
		err = r.readTarget(ctx)
	}
	if err == nil && r.baseSwitch != nil {
		return lifecycle.Event{Kind: lifecycle.SwitchChosen}, nil
	}
	return action.ClassifyError(err)
}

// readTarget stages the pages that differ or prepares a switch, and proves the replaced state. Writers go on meanwhile.
func (r *restoration) readTarget(ctx context.Context) error {
	t := r.tenant
	pages, err := t.database.acquirePages(ctx)
	if err != nil {
		return err
	}
	// A failed proof does not cancel the read, whose error says more about the request.
	waitForTarget := parallel.Start(func() (*pagestore.Replacement, error) {
		replacement, err := r.target.prepareReplacement(ctx, pages, r.findSwitchPageCount())
		if errors.Is(err, errLargeDifference) {
			err = r.prepareSwitch(ctx, false)
		}
		return replacement, err
	})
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
			if replacement == nil {
				return nil, err
			}
			return replacement.ListReplacedPages(), nil
		})
	})
	err = group.Wait()
	replacement, targetErr := waitForTarget()
	if replacement == nil {
		t.database.releasePages()
	}
	return cmp.Or(targetErr, err)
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
	if r.baseSwitch != nil {
		return r.preserveDetachedState(ctx)
	}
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
		if err == nil {
			r.releaseLogSpace, err = r.tenant.admitLargeCommit(r.replacement.MeasureWrittenBytes(), r.replacement.IsShrinking())
		}
		if err != nil {
			return err
		}
		r.undoTxid = undo.Txid
		timer := time.AfterFunc(generationTimeout, func() { cancel(r.tenant.newPreservationTimeout()) })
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
		err = tenantBackup.StartRestoreGeneration(ctx, stopWriters, r.addPendingRecord)
	} else if err = stopWriters(); err == nil && r.options.idempotencyKey != "" {
		err = tenantBackup.Update(ctx, r.addPendingRecord)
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

func (t *Tenant) newPreservationTimeout() error {
	return failure.Errorf(failure.Unavailable,
		"tenant %q is unchanged, because its undo point was not recorded within %s", t.name, generationTimeout)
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
	record := r.target.newRecord(r.undoTxid, r.options.idempotencyKey)
	if r.tenant.isLinkToSource(record) && r.tenant.host.Membership.FormatGate.Allows(formatgate.EvidenceFormat) {
		r.replacement.SetChanges(commitlog.EncodeReset(record.ParentTxid, record.Target.Txid))
	} else if r.tenant.host.isUpgraded() {
		r.replacement.SetChanges(commitlog.EncodeRestore(record.ParentTxid))
	}
	switch after, err := r.replacement.Commit(ctx); {
	case errors.Is(err, pagestore.ErrClosed):
		return action.ClassifyError(action.MarkOutcomeUnknown(err))
	case err != nil:
		return lifecycle.Event{Kind: lifecycle.Refused}, err
	default:
		if err = (commitGate{r.tenant}).Confirm(ctx, after.Txid, true); err == nil {
			ownership.RecordConfirmedTxid(after.Txid)
			r.tenant.recordCommittedRestore(record)
		}
		return action.ClassifyError(err)
	}
}
