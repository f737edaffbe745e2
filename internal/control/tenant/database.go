package tenant

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/admission"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const (
	// sessionDrainTimeout is how long open sessions may continue after a pause starts.
	sessionDrainTimeout = 400 * time.Millisecond
	pollInterval        = 5 * time.Millisecond
)

// database is a loaded tenant's page store and SQL engine. They are open only while they are in use.
type database struct {
	// ownership is allocated separately, because batons refer to it after the unload.
	ownership atomic.Pointer[engine.Ownership]

	executor *executor
	name     string
	share    resource.Owner
	// getBackup returns nil until the tenant's backup has started.
	getBackup func() *backup.Tenant

	// pendingRewrites outlasts the closing of an idle database.
	pendingRewrites engine.PendingRewrites

	// feedLock is held by an agent's writer, which has no session.
	feedLock contextutil.Mutex

	openGroup  singleflight.Group
	retry      openRetry
	filesMutex contextutil.Mutex // held while the page store opens or closes; taken before mutex

	mutex       sync.Mutex
	pages       *pagestore.Store
	engine      *engine.Database
	descriptors admission.DatabaseReservation // of pages
	userCount   int
	lastUsed    time.Time
	closedErr   error
}

// acquirePages opens the page store if necessary, and keeps it from being closed as idle until releasePages.
func (d *database) acquirePages(ctx context.Context) (*pagestore.Store, error) {
	for {
		d.mutex.Lock()
		pages, err := d.pages, d.closedErr
		if pages != nil && err == nil {
			d.userCount++
		}
		d.mutex.Unlock()
		if pages != nil || err != nil {
			return pages, err
		}
		// A rebuild may take longer than the request that starts it.
		select {
		case result := <-d.openGroup.DoChan("",
			func() (any, error) { return nil, d.openPages(d.executor.host.tasks.Context()) }):
			err = result.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
		if failure.CodeOf(err) == failure.Internal {
			err = failure.Errorf(failure.Unavailable, "open the database of tenant %q: %w", d.name, err)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (d *database) releasePages() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.userCount--
	d.lastUsed = time.Now()
}

func (d *database) withPages(ctx context.Context, use func(*pagestore.Store) error) error {
	pages, err := d.acquirePages(ctx)
	if err != nil {
		return err
	}
	defer d.releasePages()
	return use(pages)
}

// open opens the page store, after a replay or restore if it needs one.
func (d *database) open(ctx context.Context) error {
	return d.withPages(ctx, func(*pagestore.Store) error { return nil })
}

// openInBackground replays or restores the database before its first request needs it.
func (d *database) openInBackground(ctx context.Context) {
	recoveries := d.executor.host.recoveries
	if recoveries.Acquire(ctx, 1) != nil {
		return
	}
	defer recoveries.Release(1)
	if err := d.open(ctx); err != nil && ctx.Err() == nil {
		slog.Error("the database cannot be opened", "tenant", d.name, "error", err)
	}
}

func (d *database) openPages(ctx context.Context) error {
	descriptors, err := d.executor.host.openDatabases.ReserveDescriptors(ctx, d.share)
	if err != nil {
		return err
	}
	defer func() { descriptors.Release() }()
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	if !d.isClosedButUsable() {
		return nil
	}
	role := localcopy.Role{
		OpenReader: d.openReader, OnDamage: d.handleDamage, OnBackupDamage: d.reportBackupDamage,
		ListPeers: d.executor.hydration.listPeers,
		IsDamaged: d.executor.GetState().Copy == lifecycle.CopyDamaged,
	}
	if tenantBackup := d.getBackup(); tenantBackup != nil {
		role.Manifest = tenantBackup.Manifest()
	}
	pages, err := d.openFiles(ctx, role)
	if tenantBackup := d.getBackup(); tenantBackup != nil && failure.IsDamage(err) {
		tenantBackup.ReportRebuildFailure(err)
	} else if tenantBackup != nil && err == nil {
		tenantBackup.RetryRepair()
	}
	if err != nil {
		return err
	}
	d.executor.step(lifecycle.Event{Kind: lifecycle.DatabaseOpened})
	defer d.executor.hydration.StartIfNeeded()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pages, d.lastUsed = pages, time.Now()
	d.executor.host.registry.changes.recordChange(d.executor.id)
	d.descriptors, descriptors = descriptors, admission.DatabaseReservation{}
	return nil
}

// openReader returns a reader of the backup that includes the logged transaction txid.
func (d *database) openReader(ctx context.Context, txid chain.Txid) (*restore.Reader, error) {
	shared, id := d.executor.host, d.executor.id
	if published, _, _ := shared.Stream.Published(id); published.Txid < txid {
		if err := shared.Stream.Flush(ctx, id); err != nil {
			return nil, err
		}
	}
	if tenantBackup := d.getBackup(); tenantBackup != nil {
		return tenantBackup.NewReader(), nil
	}
	return restore.Open(ctx, shared.Store, id)
}

func (d *database) reportBackupDamage(err error, bypassed ...manifest.Damage) {
	if tenantBackup := d.getBackup(); tenantBackup != nil {
		tenantBackup.ReportRebuildFailure(err, bypassed...)
	}
}

func (d *database) handleDamage(damaged *pagestore.Store, cause error) {
	if err := d.rebuild(d.executor.host.tasks.Context(), damaged, cause); err != nil {
		slog.Error("rebuilding a damaged database failed", "tenant", d.name, "error", err)
	}
}

// rebuild replaces the files of the damaged page store from the backup.
func (d *database) rebuild(ctx context.Context, damaged *pagestore.Store, cause error) error {
	d.closeIf(func() bool {
		if d.pages != damaged {
			return false
		}
		slog.Error("the local database is damaged and is rebuilt from the backup", "tenant", d.name, "error", cause)
		d.executor.step(lifecycle.Event{Kind: lifecycle.DatabaseDamaged})
		return true
	})
	return d.open(ctx)
}

// closeIf closes the engine and the page store if condition, called with d.mutex held, is true.
func (d *database) closeIf(condition func() bool) {
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	d.mutex.Lock()
	pages, sessions := d.pages, d.engine
	if pages == nil || !condition() {
		d.mutex.Unlock()
		return
	}
	d.pages, d.engine = nil, nil
	defer d.descriptors.Release()
	d.mutex.Unlock()
	if sessions != nil {
		sessions.Close()
	}
	if err := pages.Close(); err != nil {
		slog.Warn("closing the page store failed", "tenant", d.name, "error", err)
	}
}

// refuseUse makes every later use fail with cause.
func (d *database) refuseUse(cause error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closedErr = cause
}

func (d *database) isOpen() bool { return d.getOpenPages() != nil }

// getOpenPages returns the page store, or nil if it is closed. Using the result does not count as activity.
func (d *database) getOpenPages() *pagestore.Store {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pages
}

func (d *database) isClosedButUsable() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.pages == nil && d.closedErr == nil
}

func (d *database) isIdle(timeout time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isIdleLocked(timeout)
}

func (d *database) isIdleLocked(timeout time.Duration) bool {
	return d.pages != nil && d.userCount == 0 && time.Since(d.lastUsed) >= timeout &&
		(d.engine == nil || d.engine.SessionCount() == 0)
}

// tryOpenSession returns no session if pages has been closed, or if isAdmitted is false.
// A caller that makes isAdmitted false and then calls endSessions leaves no session open.
func (d *database) tryOpenSession(
	ctx context.Context, pages *pagestore.Store, readOnly bool, isAdmitted func() bool, newOptions func() engine.Options,
) (*engine.Session, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.pages != pages || !isAdmitted() {
		return nil, nil
	}
	if d.engine == nil {
		options := newOptions()
		options.PendingRewrites = &d.pendingRewrites
		d.engine = engine.Open(pages, options)
	}
	return d.engine.OpenSession(ctx, readOnly)
}

// endSessions gives the open sessions sessionDrainTimeout to finish, and then closes them.
func (d *database) endSessions() {
	d.feedLock.Lock()
	defer d.feedLock.Unlock()
	d.mutex.Lock()
	sessions := d.engine
	d.engine = nil
	d.userCount++
	d.mutex.Unlock()
	defer d.releasePages()
	if sessions == nil {
		return
	}
	for deadline := time.Now().Add(sessionDrainTimeout); sessions.SessionCount() > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	sessions.Close()
}

// GetOwnership returns the period from the load of t to its unload.
func (t *Tenant) GetOwnership() *engine.Ownership {
	if t.database.ownership.Load() == nil {
		t.database.ownership.CompareAndSwap(nil, new(engine.Ownership))
	}
	return t.database.ownership.Load()
}

func (d *database) countRunningSessions() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.engine == nil {
		return 0
	}
	return d.engine.CountRunningSessions()
}
