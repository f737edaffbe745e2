package tenant

import (
	"context"
	"errors"
	"path/filepath"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/admission"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// bulkStageBytes is the memory above which the index of staged pages counts as bulk work.
const bulkStageBytes = 1 << 20

func startFollowService(shared *host) *follow.Service {
	return follow.Start(follow.Options{
		Config: shared.Config, Clock: shared.Clock, FS: shared.FS, Store: shared.Store, Tasks: shared.tasks,
		ReserveDisk: func() *resource.Reservation { return shared.Resources.Disk.NewReservation(creationShare) },
		CheckName:   shared.checkFollowedName, CreateTenant: shared.createFollowedTenant,
	})
}

// GetFollowService returns the initial copies of this node.
func (m *Manager) GetFollowService() *follow.Service { return m.host.following }

// GetFeed returns nil unless the tenant follows a file, or did until a cutover.
func (t *Tenant) GetFeed() *follow.Feed { return t.feed.Load() }

// startFeed precedes the tenant's first request.
func (t *Tenant) startFeed() {
	if t.getBackup().Manifest().Source != nil {
		t.feed.Store(t.host.following.NewFeed(followedTenant{t}))
	}
}

func newFollowedName(name string, isAdmin bool) nameRequest {
	return nameRequest{Name: name, MayReuse: isAdmin, MayReuseFollowed: true}
}

func (h *host) checkFollowedName(ctx context.Context, name string, isAdmin bool) error {
	if !h.isUpgraded() {
		return failure.Errorf(failure.Conflict, "a tenant can follow a file only once every node is upgraded")
	}
	if h.isDraining() {
		return action.NewDrainingError(failure.NotOwner, h.Config.NodeID)
	}
	return checkNameIsFree(ctx, h, newFollowedName(name, isAdmin))
}

func (h *host) createFollowedTenant(ctx context.Context, copied follow.Creation) (*follow.Feed, error) {
	ctx, end, ok := h.tasks.Begin(ctx)
	if !ok {
		return nil, action.ErrStopped
	}
	defer end()
	task := &creation{name: newFollowedName(copied.Name, copied.IsAdmin), needsRecordedName: true}
	task.install = func(ctx context.Context, local *localCopy, request *backup.CreateRequest) (err error) {
		request.Reason, request.PageSize, request.Source = manifest.ReasonImport, copied.PageSize, copied.Source
		if request.Owner.Start, err = local.Install(ctx, copied.Path, 0, copied.Base.Time); err == nil && request.Owner.Start != copied.Base {
			err = failure.Errorf(failure.Unavailable, "the installed copy has the checksum %s, expected %s", request.Owner.Start.Checksum, copied.Base.Checksum)
		}
		return err
	}
	created, err := task.createTenant(ctx, h)
	if err != nil {
		return nil, err
	}
	return created.GetFeed(), nil
}

// followedTenant implements follow.Tenant.
type followedTenant struct{ *Tenant }

func (t followedTenant) GetManifest() *manifest.Manifest { return t.getBackup().Manifest() }
func (t followedTenant) GetHead() chain.Position         { return t.log.Head() }
func (t followedTenant) GetBackupTxid() chain.Txid       { return t.getBackup().BackupTxid() }
func (t followedTenant) GetClosedError() error           { return t.requests.getClosedError() }

func (t followedTenant) GetStoredHead() chain.Position {
	head, _ := t.getBackup().StoredHead()
	return head
}

func (t followedTenant) UpdateManifest(ctx context.Context, change func(*manifest.Manifest) error) error {
	var refusal error
	err := t.waitUntilResumed(ctx)
	if err != nil {
		return err
	}
	err = t.getBackup().Update(ctx, func(next *manifest.Manifest) error {
		if refusal = change(next); next.IsTombstone() {
			refusal = t.newDeletedWhileWaitingError()
		}
		return refusal
	})
	if refusal != nil {
		return refusal
	}
	return t.confirmChange(ctx, err)
}

func (t followedTenant) Confirm(ctx context.Context, txid chain.Txid, isCommitted bool) error {
	return commitGate(t).Confirm(ctx, txid, isCommitted)
}

func (t followedTenant) ReadPages(ctx context.Context, use func(chain.PageSource) error) error {
	if err := t.waitUntilResumed(ctx); err != nil {
		return err
	}
	return t.database.withPages(ctx, func(pages *pagestore.Store) error {
		view := pages.BeginRead()
		return action.MarkTransient(errors.Join(use(view), view.Close()))
	})
}

func (t followedTenant) WritePages(ctx context.Context, sizeBytes int64, use func(*pagestore.Store) error) error {
	if err := t.waitUntilResumed(ctx); err != nil {
		return err
	}
	if err := t.checkReplicas(ctx); err != nil {
		return err
	}
	if err := commitGate(t).admitToLog(ctx, false); err != nil {
		return err
	}
	if sizeBytes > pagestore.MaxOverlayBytes {
		release, err := t.host.writes.AdmitLargeCommit(t.log, sizeBytes)
		if err != nil {
			return err
		}
		defer release()
	}
	return t.database.withPages(ctx, func(pages *pagestore.Store) error {
		t.database.feedLock.Lock()
		defer t.database.feedLock.Unlock()
		if !t.admitsSessions() || t.requests.isReadOnly() {
			return t.requests.newPausedError()
		}
		defer func(previous chain.Txid) { t.usage.CountCommits(int64(pages.Position().Txid-previous), 0) }(pages.Position().Txid)
		return action.MarkTransient(use(pages))
	})
}

func (t followedTenant) CreateScratchFile() (vfs.File, error) {
	return vfs.CreateUnlinkedFile(t.newScratchFS(), t.host.getTemporaryDirectory(), "staged-")
}

func (t followedTenant) NewAllowance() resource.Allowance {
	return t.host.Resources.Memory.NewAllowance(resource.SelectOwner(t.name, false), bulkStageBytes)
}

func (t followedTenant) CheckImport(ctx context.Context, pages chain.PageSource) (report adminapi.ImportReport, err error) {
	err = t.withImporter(ctx, func(options importer.Options) (err error) {
		report, err = importer.CheckPages(ctx, pages, t.host.getTemporaryDirectory(), options)
		return err
	})
	return report, err
}

func (h *host) getTemporaryDirectory() string {
	return filepath.Join(h.Config.DataDir, localcopy.TemporaryDirectory)
}

func (t *Tenant) newScratchFS() vfs.FS {
	return resource.ScratchFS{FS: t.host.FS, Pool: t.host.Resources.Disk, Owner: t.share}
}

// withImporter calls check once the importer's SQLite connection has its memory.
func (t *Tenant) withImporter(ctx context.Context, check func(importer.Options) error) error {
	memory, heapBytes := t.host.Resources.Memory, t.host.Config.SQLMemoryLimit
	amount := computeImportReservation(adminapi.FormatDatabase, 0, heapBytes, memory.GetUsage().Capacity)
	reservation, err := admission.WaitForReservation(ctx, memory, t.share, amount)
	if err != nil {
		return err
	}
	defer reservation.Release()
	return check(importer.Options{FS: t.newScratchFS(), MemoryBytes: heapBytes})
}

// isUncheckedCapture reports whether an application has written the state at txid, and no cutover has checked it.
func (t *Tenant) isUncheckedCapture(txid chain.Txid) bool {
	return t.getBackup().Manifest().IsCapturedTxid(txid + 1) // A cutover checks the last one.
}

// resolveWritablePoint is resolvePoint for a state that is about to become writable. Unlike an
// import's, a captured state may use what this service lacks, or have indexes with which it disagrees.
func (t *Tenant) resolveWritablePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	position, err := t.resolvePoint(ctx, t.host.Store, point)
	if err != nil || !t.getBackup().Manifest().IsCapturedTxid(position.Txid) {
		return position, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages, err := t.openPastPages(ctx, position, t.newPastPageOptions(ctx))
	if err != nil {
		return position, action.MarkTransient(err)
	}
	defer func() { _ = pages.Close() }() // Nothing was written.
	err = t.withImporter(ctx, func(options importer.Options) error {
		return importer.CheckDialect(ctx, pages, t.host.getTemporaryDirectory(), options)
	})
	if failure.CodeOf(err) == failure.InvalidRequest {
		err = failure.Errorf(failure.InvalidRequest, "txid %d of tenant %q can be downloaded, but not written: %w", position.Txid, t.name, err)
	}
	return position, action.MarkTransient(err)
}
