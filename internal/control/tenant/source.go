package tenant

import (
	"context"
	"errors"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// source implements backup.Source.
type source struct{ *Tenant }

func (s source) CreateSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	return s.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) {
		return pages.CreateSnapshotView(ctx, generationID)
	})
}

func (s source) OpenSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	view, err := s.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) { return pages.OpenSnapshotView(generationID) })
	if failure.IsDamage(err) {
		if view, err := s.openViewOfDamagedFiles(generationID); err == nil {
			return view, nil
		}
	}
	return view, err
}

// openViewOfDamagedFiles opens a snapshot view although the database does not open: the
// view may not contain the damaged pages. No rebuild starts until the view is closed.
func (s source) openViewOfDamagedFiles(generationID string) (_ backup.View, err error) {
	s.filesMutex.Lock()
	defer func() {
		if err != nil {
			s.filesMutex.Unlock()
		}
	}()
	if s.IsOpen() {
		return nil, errors.New("the database has been rebuilt")
	}
	pages, err := pagestore.Open(s.Directory(), pagestore.Options{FS: s.manager.FS})
	if err != nil {
		return nil, err
	}
	view, err := pages.OpenSnapshotView(generationID)
	if err != nil {
		return nil, errors.Join(err, pages.Close())
	}
	return View{view, sync.OnceFunc(func() {
		_ = pages.Close() // Nothing was written.
		s.filesMutex.Unlock()
	})}, nil
}

func (s source) RemoveSnapshotView(generationID string) error {
	return s.withPages(s.manager.lifetime, func(pages *pagestore.Store) error { return pages.RemoveSnapshotView(generationID) })
}

func (s source) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	return s.log.ReadRecords(after, through)
}

// ReleaseLog takes effect once maintenance has checkpointed through.
func (s source) ReleaseLog(through chain.Txid) { s.releasableTxid.Store(uint64(through)) }

func (s source) Directory() string { return s.manager.getDirectory(s.id) }

func (s source) VerifyLocal(ctx context.Context) error {
	return s.withPages(ctx, func(pages *pagestore.Store) error {
		err := pages.Verify(ctx)
		if errors.Is(err, pagestore.ErrDamaged) {
			return s.rebuildDatabase(ctx, pages, err)
		}
		return err
	})
}

func (s source) OnOwnershipLost() { s.manager.removeTenant(s.Tenant) }

func (s source) OnExpired() { s.manager.removeTenant(s.Tenant) }

// CheckName recreates a binding that lost both copies. Only a live tenant is
// certain to be the newest of its name, and a recent one may not be bound yet.
func (s source) CheckName(ctx context.Context, bound chain.TenantID) (isRepaired bool, err error) {
	if bound != (chain.TenantID{}) {
		return false, nil
	}
	current, err := catalog.HealManifest(ctx, s.manager.Store, s.id)
	if err != nil || current.Manifest.IsDeleted() || s.manager.Clock.Now() < current.Manifest.CreatedAt.Add(10*time.Minute) {
		return false, err
	}
	binding := manifest.EncodeBinding(manifest.Binding{Name: s.name, Tenant: s.id})
	_, err = register.Recreate(ctx, s.manager.Store, catalog.NameKey(s.name), register.Value{}, binding)
	return err == nil, err
}
