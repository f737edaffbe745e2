package tenant

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// cleanupDelay is how long the files of an unfinished move or claim stay.
const cleanupDelay = 5 * time.Minute

// Delete marks the tenant as deleted. Its backup stays restorable until retention ends.
func (t *Tenant) Delete(ctx context.Context) error {
	if err := t.beginChange(); err != nil {
		return err
	}
	defer t.endChange()
	// During a store outage, fail before any request is paused.
	if err := t.publishTail(ctx); err != nil {
		return err
	}
	return t.changeDeletion(ctx, func() error { return t.commitChange(t.markDeleted) })
}

func (t *Tenant) markDeleted(next *manifest.Manifest) {
	if next.DeletedAt == 0 {
		next.DeletedAt = t.manager.Clock.Now()
	}
}

// hasDisposableFiles reports whether disk space is low and the tenant is deleted
// and wholly backed up. Until space is low, its files stay as the source of a repair.
func (t *Tenant) hasDisposableFiles() bool {
	if !t.Deleted() || t.filesRemoved.Load() || t.changing.Load() || !t.manager.admission.isDiskSpaceLow() || t.log.Size() > 0 {
		return false
	}
	status := t.getBackup().Status()
	return status.Protected && status.SnapshotPendingSince == 0 && !t.IsOpen()
}

func (t *Tenant) removeDisposableFiles() error {
	if !t.hasDisposableFiles() {
		return nil
	}
	t.filesMutex.Lock()
	defer t.filesMutex.Unlock()
	if _, closedErr := t.getPauseState(); closedErr == nil && t.hasDisposableFiles() {
		directory := t.manager.getDirectory(t.id)
		if err := errors.Join(t.manager.FS.RemoveAll(directory), vfs.CreateDirectory(t.manager.FS, directory)); err != nil {
			return err
		}
		t.filesRemoved.Store(true)
	}
	return nil
}

// removeTenant stops serving a tenant that has expired or has another owner.
func (m *Manager) removeTenant(tenant *Tenant) {
	err := m.withTenantLock(m.lifetime, tenant.id, func(ctx context.Context) error {
		if m.findByID(tenant.id) != tenant {
			return nil
		}
		m.indexTenant(tenant, false)
		tenant.close(tenant.newNotOwnerError())
		return m.removeLocalState(ctx, tenant.id)
	})
	if err != nil {
		m.startReconciling(tenant.id)
	}
}

// removeUnlessOnlyCopy is removeLocalState for another node's tenant. While its chain is
// broken, the files and records stay, so that a move to this node can repair it.
func (m *Manager) removeUnlessOnlyCopy(ctx context.Context, current *manifest.Manifest) error {
	id := current.Tenant
	if _, err := m.FS.Stat(filepath.Join(m.getDirectory(id), pagestore.DatabaseFileName)); current.Hold == nil || errors.Is(err, fs.ErrNotExist) {
		return m.removeLocalState(ctx, id)
	}
	slog.Warn("the files of an unprotected tenant are kept; if its owner cannot repair it, move it to this node", "tenant", current.Name)
	m.scheduleCleanup(id)
	return m.detachFromStream(ctx, id)
}

// removeLocalState detaches id from the stream, and deletes its records and files.
func (m *Manager) removeLocalState(ctx context.Context, id chain.TenantID) error {
	if err := m.detachFromStream(ctx, id); err != nil {
		return err
	}
	m.Log.RemoveTenant(id)
	return m.FS.RemoveAll(m.getDirectory(id))
}

func (m *Manager) detachFromStream(ctx context.Context, id chain.TenantID) error {
	if err := m.Stream.Flush(ctx, id); err != nil {
		return err
	}
	if tail := m.Stream.Tail(id); tail.Attached {
		if _, err := m.Log.OpenTenant(id).Detach(tail.OwnershipEpoch, tail.Head); err != nil {
			return err
		}
	}
	return nil
}

// scheduleCleanup reconciles id once cleanupDelay has passed without another call for it.
func (m *Manager) scheduleCleanup(id chain.TenantID) {
	token := new(byte)
	m.cleanups.Store(id, token)
	m.startTask(func(ctx context.Context) {
		if contextutil.Sleep(ctx, cleanupDelay) && m.cleanups.CompareAndDelete(id, token) {
			m.startReconciling(id)
		}
	})
}
