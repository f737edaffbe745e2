package tenant

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/control/lifecycle"
)

// Delete marks the tenant as deleted. Its backup stays restorable until retention ends.
func (t *Tenant) Delete(ctx context.Context) error {
	// During a store outage, fail before any request is paused.
	if err := t.publishTail(ctx); err != nil {
		return err
	}
	detached := &detachment{tenant: t}
	return t.runTask(ctx, lifecycle.DeleteRequested, handlers{
		lifecycle.Detach:      reportOutcome(detached.detach),
		lifecycle.MarkDeleted: reportOutcome(naming{executor: t.executor}.markDeleted),
		lifecycle.Reattach:    reportOutcome(detached.reattach),
	})
}

// eviction removes the files of a deleted tenant when disk space is low. Until then they stay as the source of a repair.
type eviction struct{ tenant *Tenant }

func (e eviction) isDue() bool {
	if !e.tenant.host.admission.isDiskSpaceLow() {
		return false
	}
	state := e.tenant.executor.getState()
	return state.Existence == lifecycle.Deleted && state.Copy != lifecycle.CopyAbsent && state.Task == lifecycle.NoTask &&
		e.areFilesUnused()
}

// areFilesUnused reports whether no log record, repair or snapshot depends on the files.
func (e eviction) areFilesUnused() bool {
	status := e.tenant.getBackup().Status()
	return e.tenant.log.Size() == 0 && status.Protected && status.SnapshotPendingSince == 0 &&
		e.tenant.database.isClosedButUsable()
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
	return ignoreRefusal(e.tenant.runTask(ctx, lifecycle.EvictRequested, handlers{
		lifecycle.VerifyBackup: e.tenant.verifyBackup,
		lifecycle.DeleteFiles:  reportOutcome(e.deleteFiles),
	}))
}

func (e eviction) deleteFiles(ctx context.Context) error {
	local := e.tenant.executor.local
	e.tenant.database.filesMutex.Lock()
	defer e.tenant.database.filesMutex.Unlock()
	if !e.areFilesUnused() {
		return errors.New("the files were opened during the verification of the backup")
	}
	if err := local.setAsideUniqueFiles(ctx, e.tenant.log.Head()); err != nil {
		return err
	}
	return errors.Join(local.deleteFiles(), local.createDirectory())
}
