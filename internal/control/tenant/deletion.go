package tenant

import (
	"context"
	"errors"
	"syscall"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Delete marks the tenant as deleted. Its backup stays restorable until retention ends.
func (t *Tenant) Delete(ctx context.Context) error {
	defer t.excludeRebalancing(ctx)()
	defer t.excludeRestores(ctx)()
	if !t.settingsLock.LockUnlessCancelled(ctx) {
		return ctx.Err()
	}
	defer t.settingsLock.Unlock()
	if err := t.checkDeletable(); err != nil {
		return err
	}
	return t.runDeletion(ctx)
}

func (t *Tenant) runDeletion(ctx context.Context) error {
	// During a store outage, fail before any request is paused.
	if err := t.publishTail(ctx); err != nil {
		return err
	}
	if t.executor.GetState().HoldsName() {
		t.hasHeldName.Store(true)
	}
	detached := t.newDetachment()
	defer t.startNameMarkerUpdate()
	defer t.host.tasks.Go(func(ctx context.Context) {
		t.host.forks.ShareBaseIfDeleted(ctx, t.getBackup(), t.executor.local.IsHydrated())
	})
	return t.runTask(ctx, lifecycle.DeleteRequested, action.Handlers{
		lifecycle.Detach: action.ReportOutcome(detached.Detach),
		lifecycle.MarkDeleted: func(context.Context) (lifecycle.Event, error) {
			return detached.CommitChange(t.recordDeletion)
		},
		lifecycle.Reattach: action.ReportOutcome(detached.Reattach),
	})
}

// recordDeletion also stores hasHeldName, so that a later process or owner can repair the name.
func (t *Tenant) recordDeletion(next *manifest.Manifest) error {
	if t.hasHeldName.Load() {
		next.HasHeldName = true
	}
	return t.setDeletedAt(next)
}

// eviction retires the files of a deleted tenant when disk space is low. Until then they stay as the source of a repair.
type eviction struct{ tenant *Tenant }

func (e eviction) isDue() bool {
	if !e.tenant.host.writes.IsDiskSpaceLow() {
		return false
	}
	state := e.tenant.executor.GetState()
	return state.Existence == lifecycle.Deleted && state.Copy != lifecycle.CopyAbsent && state.Task == lifecycle.NoTask &&
		e.isBackupComplete()
}

// isBackupComplete reports whether no repair or snapshot depends on the files.
func (e eviction) isBackupComplete() bool {
	status := e.tenant.getBackup().GetStatus()
	return status.Protected && status.SnapshotPendingSince == 0
}

// areFilesUnused reports whether no log record, repair or snapshot depends on the files.
func (e eviction) areFilesUnused() bool {
	return e.tenant.retention.isWholeLogCovered() && e.isBackupComplete() && e.tenant.database.isClosedButUsable()
}

// endUse compacts the log and closes the database without waiting for their intervals. Maintenance releases the log.
func (e eviction) endUse(ctx context.Context) error {
	tenant := e.tenant
	if head := tenant.log.Head().Txid; tenant.getBackup().Manifest().Compacted.Txid < head {
		return tenant.getBackup().CoverLog(ctx, head)
	}
	if !tenant.retention.isWholeLogCovered() {
		return nil
	}
	err := tenant.retention.closeIdleDatabase(ctx, 0)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, resource.ErrExhausted) {
		// Only the eviction may free the space for a checkpoint. Until the files are retired, the log keeps what they lack.
		tenant.database.closeIf(func() bool { return tenant.database.isIdleLocked(0) })
		return nil
	}
	return err
}

func (e eviction) evictIfDue(ctx context.Context) error {
	if !e.isDue() {
		return nil
	}
	readBacks := e.tenant.host.readBacks
	if err := readBacks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer readBacks.Release(1)
	if err := e.endUse(ctx); err != nil || !e.areFilesUnused() {
		return err
	}
	return action.IgnoreRefusal(e.tenant.runTask(ctx, lifecycle.EvictRequested, action.Handlers{
		lifecycle.VerifyBackup: e.tenant.verifyBackup,
		lifecycle.RetireCopy:   action.ReportOutcome(e.retireFiles),
	}))
}

func (e eviction) retireFiles(context.Context) error {
	e.tenant.database.filesMutex.Lock()
	defer e.tenant.database.filesMutex.Unlock()
	if !e.areFilesUnused() {
		return errors.New("the files were opened during the verification of the backup")
	}
	local := e.tenant.executor.local
	err := local.RetireFiles()
	if err == nil {
		// The release of the log must not rebuild the database for a checkpoint.
		e.tenant.retention.checkpointedTxid.Store(uint64(e.tenant.log.Head().Txid))
	}
	return errors.Join(err, local.CreateDirectory())
}
