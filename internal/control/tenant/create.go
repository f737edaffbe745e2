package tenant

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	firstOwnershipEpoch = 1
	// creationMarker is a file that exists in a tenant's directory until its manifest does.
	creationMarker = "creating"
	importStep     = 16 << 20
)

// NameRequest is the name of a new tenant.
type NameRequest struct {
	Name string
	// MayReuse allows Name to be that of a deleted tenant.
	MayReuse bool
}

// Create makes an empty tenant on this node.
func (m *Manager) Create(ctx context.Context, name string, pageSize, autoVacuum int) (*Tenant, error) {
	return m.createFromFile(ctx, name, manifest.ReasonCreate, func(_ context.Context, path string) (int, error) {
		return pageSize, errors.Join(m.admission.checkDiskSpace(int64(pageSize)), engine.CreateFile(m.FS, path, pageSize, autoVacuum))
	})
}

// Import makes a tenant on this node from the bytes of a SQLite file.
func (m *Manager) Import(ctx context.Context, name string, database io.Reader) (*Tenant, error) {
	if err := m.checkNameIsFree(ctx, NameRequest{Name: name, MayReuse: true}); err != nil {
		return nil, err
	}
	// The upload holds no lock, so a slow client cannot delay the node's recovery.
	upload := m.newTemporaryPath()
	defer m.removeTemporaryFile(upload)
	if err := m.receiveFile(upload, database); err != nil {
		return nil, err
	}
	return m.createFromFile(ctx, name, manifest.ReasonImport, func(ctx context.Context, path string) (int, error) {
		if err := m.FS.Rename(upload, path); err != nil {
			return 0, err
		}
		return engine.ValidateFile(ctx, m.FS, path)
	})
}

func (m *Manager) receiveFile(path string, content io.Reader) error {
	file, err := m.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	for err == nil {
		if err = m.admission.checkDiskSpace(importStep); err == nil {
			_, err = io.CopyN(file, content, importStep)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

func (m *Manager) createFromFile(
	ctx context.Context, name, reason string, writeFile func(ctx context.Context, path string) (pageSize int, err error),
) (*Tenant, error) {
	return m.createTenant(ctx, NameRequest{Name: name, MayReuse: true}, nil, func(ctx context.Context, request *backup.CreateRequest) (err error) {
		path := m.newTemporaryPath()
		defer m.removeTemporaryFile(path)
		request.Reason = reason
		if request.PageSize, err = writeFile(ctx, path); err != nil {
			return err
		}
		request.Owner.Start, err = pagestore.Install(ctx, m.FS, m.getDirectory(request.Tenant), path, 0, m.Clock.Now())
		return err
	})
}

// checkNameIsFree refuses a name early. Binding the name decides.
func (m *Manager) checkNameIsFree(ctx context.Context, request NameRequest) error {
	current, err := catalog.ReadManifestByName(ctx, m.Store, request.Name)
	if failure.CodeOf(err) == failure.TenantNotFound {
		return nil
	}
	if err == nil && (!current.IsDeleted() || !request.MayReuse) {
		return failure.Errorf(failure.TenantExists, "tenant %q already exists", request.Name)
	}
	return err
}

// createTenant makes a tenant from the files that install puts in its directory.
// The stream learns of the tenant first and the name is bound last, so that
// recovery finds, and finishes or removes, an interrupted creation. pinParent,
// if not nil, runs concurrently with every step but the last.
func (m *Manager) createTenant(
	ctx context.Context, name NameRequest,
	pinParent func(context.Context, chain.TenantID) error, install func(context.Context, *backup.CreateRequest) error,
) (*Tenant, error) {
	request := backup.CreateRequest{
		Tenant: chain.NewTenantID(),
		Name:   name.Name,
		Owner:  manifest.Ownership{Stream: m.Stream.ID(), Epoch: firstOwnershipEpoch},
	}
	var tenant *Tenant
	err := m.withTenantLock(ctx, request.Tenant, func(ctx context.Context) error {
		var pinning errgroup.Group
		preparation, preparationCtx := errgroup.WithContext(ctx)
		preparation.Go(func() error {
			err := m.checkNameIsFree(preparationCtx, name)
			if err == nil && pinParent != nil {
				pinning.Go(func() error { return pinParent(ctx, request.Tenant) })
			}
			return err
		})
		directory := m.getDirectory(request.Tenant)
		preparation.Go(func() error {
			if err := errors.Join(vfs.CreateDirectory(m.FS, directory), vfs.WriteFile(m.FS, filepath.Join(directory, creationMarker), nil)); err != nil {
				return err
			}
			return install(preparationCtx, &request)
		})
		if err := preparation.Wait(); err != nil {
			return errors.Join(err, m.FS.RemoveAll(directory))
		}
		tenant = m.newTenant(request.Tenant, request.Name)
		if err := tenant.commitCreation(ctx, request, pinning.Wait); err != nil {
			tenant.close(errStopped)
			m.startReconciling(tenant.id)
			if tenant.getBackup() != nil {
				return markPartialEffect(err)
			}
			return markOutcomeUnknown(err)
		}
		m.indexTenant(tenant, true)
		return nil
	})
	return tenant, err
}

func (t *Tenant) commitCreation(ctx context.Context, request backup.CreateRequest, waitForPin func() error) error {
	owner := &request.Owner
	owner.ClosedTime = max(t.manager.Clock.Now(), owner.Start.Time)
	if err := t.log.Attach(ctx, owner.Epoch, owner.Start, owner.ClosedTime); err != nil {
		return err
	}
	tenantBackup, err := t.manager.Backups.Create(ctx, request, source{t})
	if err != nil {
		return err
	}
	t.backup.Store(tenantBackup)
	if err := errors.Join(t.manager.removeCreationMarker(t.id), t.deleteIfPinRefused(waitForPin())); err != nil {
		return err
	}
	return t.bindName(ctx, catalog.BindNewName)
}

func (m *Manager) removeCreationMarker(id chain.TenantID) error {
	return m.FS.RemoveAll(filepath.Join(m.getDirectory(id), creationMarker))
}

// resolveMissingManifest removes an interrupted creation. If there is a database
// that once had a manifest, it keeps it and returns cause.
func (m *Manager) resolveMissingManifest(ctx context.Context, id chain.TenantID, cause error) error {
	if _, err := m.FS.Stat(filepath.Join(m.getDirectory(id), creationMarker)); err != nil {
		// A power loss can leave the directory without its marker, but not the database.
		if _, err := m.FS.Stat(filepath.Join(m.getDirectory(id), pagestore.DatabaseFileName)); errors.Is(err, fs.ErrNotExist) {
			return m.removeLocalState(ctx, id)
		}
		return cause
	}
	created, err := m.Backups.Discard(ctx, id)
	if err != nil {
		return err
	}
	if created != nil {
		return failure.Errorf(failure.Unavailable, "the delayed manifest of tenant %s has just been stored", id)
	}
	return m.removeLocalState(ctx, id)
}
