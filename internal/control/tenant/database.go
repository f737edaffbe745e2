package tenant

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// acquirePages opens the page store if necessary, and keeps it from being
// closed as idle until releasePages.
func (t *Tenant) acquirePages(ctx context.Context) (*pagestore.Store, error) {
	for {
		t.mutex.Lock()
		pages, err := t.pages, t.closedErr
		if pages != nil && err == nil {
			t.userCount++
		}
		t.mutex.Unlock()
		if pages != nil || err != nil {
			return pages, err
		}
		// A rebuild may take longer than the request that starts it.
		select {
		case result := <-t.openGroup.DoChan("", func() (any, error) { return nil, t.openPages(t.manager.lifetime) }):
			err = result.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
		if failure.CodeOf(err) == failure.Internal {
			err = failure.Errorf(failure.Unavailable, "open the database of tenant %q: %w", t.name, err)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (t *Tenant) releasePages() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.userCount--
	t.lastUsed = time.Now()
}

func (t *Tenant) withPages(ctx context.Context, use func(*pagestore.Store) error) error {
	pages, err := t.acquirePages(ctx)
	if err != nil {
		return err
	}
	defer t.releasePages()
	return use(pages)
}

// openDatabase opens the page store, after a replay or restore if it needs one.
func (t *Tenant) openDatabase(ctx context.Context) error {
	return t.withPages(ctx, func(*pagestore.Store) error { return nil })
}

func (t *Tenant) openPages(ctx context.Context) error {
	t.filesMutex.Lock()
	defer t.filesMutex.Unlock()
	t.mutex.Lock()
	skip, damaged := t.pages != nil || t.closedErr != nil, t.damaged
	t.mutex.Unlock()
	if skip {
		return nil
	}
	t.filesRemoved.Store(false)
	files := localFiles{manager: t.manager, id: t.id, openReader: t.openCompleteReader, onDamage: t.rebuildDatabase}
	pages, err := files.open(ctx, t.log.Head(), !damaged)
	if tenantBackup := t.getBackup(); tenantBackup != nil && failure.IsDamage(err) {
		tenantBackup.ReportRebuildFailure()
	} else if tenantBackup != nil && err == nil {
		tenantBackup.RetryRepair()
	}
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pages, t.damaged, t.lastUsed = pages, false, time.Now()
	return nil
}

// openCompleteReader returns a reader of the backup that includes every logged transaction.
func (t *Tenant) openCompleteReader(ctx context.Context) (*restore.Reader, error) {
	if published, _, _ := t.manager.Stream.Published(t.id); published != t.log.Head() {
		if err := t.manager.Stream.Flush(ctx, t.id); err != nil {
			return nil, err
		}
	}
	if tenantBackup := t.getBackup(); tenantBackup != nil {
		return tenantBackup.NewReader(), nil
	}
	return restore.Open(ctx, t.manager.Store, t.id)
}

// rebuildDatabase replaces the files of the damaged page store from the backup.
func (t *Tenant) rebuildDatabase(ctx context.Context, damaged *pagestore.Store, cause error) error {
	t.closeDatabaseIf(func() bool {
		if t.pages != damaged {
			return false
		}
		slog.Error("the local database is damaged and is rebuilt from the backup", "tenant", t.name, "error", cause)
		t.damaged = true
		return true
	})
	return t.openDatabase(ctx)
}

// closeDatabaseIf closes the engine and the page store if condition, called with t.mutex held, is true.
func (t *Tenant) closeDatabaseIf(condition func() bool) {
	t.filesMutex.Lock()
	defer t.filesMutex.Unlock()
	t.mutex.Lock()
	pages, database := t.pages, t.database
	if pages == nil || !condition() {
		t.mutex.Unlock()
		return
	}
	t.pages, t.database = nil, nil
	t.mutex.Unlock()
	if database != nil {
		database.Close()
	}
	if err := pages.Close(); err != nil {
		slog.Warn("closing the page store failed", "tenant", t.name, "error", err)
	}
}

// IsOpen reports whether the tenant's database is open.
func (t *Tenant) IsOpen() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pages != nil
}

// View is a state of the database. It keeps the database open until Close.
type View struct {
	*pagestore.View
	release func()
}

// Close releases the view. It is idempotent.
func (v View) Close() error {
	defer v.release()
	return v.View.Close()
}

func (t *Tenant) openView(ctx context.Context, open func(*pagestore.Store) (*pagestore.View, error)) (View, error) {
	pages, err := t.acquirePages(ctx)
	if err != nil {
		return View{}, err
	}
	view, err := open(pages)
	if err != nil {
		t.releasePages()
		return View{}, err
	}
	return View{view, sync.OnceFunc(t.releasePages)}, nil
}
