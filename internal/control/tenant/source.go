package tenant

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// source implements backup.Source.
type source struct{ *Tenant }

// CreateSnapshotView fails while the files lack a page that is lost, so that a repair records the loss.
func (s source) CreateSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	if err := s.executor.hydration.confirmDamage(ctx); err != nil {
		return nil, err
	}
	return s.database.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) {
		return pages.CreateSnapshotView(ctx, generationID)
	})
}

// OpenSnapshotView waits for hydration. An upload would fetch the same pages a second time,
// and retention must not find a later snapshot while the files depend on an earlier one.
func (s source) OpenSnapshotView(ctx context.Context, generationID string) (backup.View, error) {
	view, err := s.database.openView(ctx, func(pages *pagestore.Store) (*pagestore.View, error) {
		return pages.OpenSnapshotView(generationID)
	})
	s.executor.hydration.StartIfNeeded() // A fork that has just stopped sharing has no view.
	if errors.Is(err, fs.ErrNotExist) && s.getBackup() != nil {
		// A rebuild retires the view with its files.
		if generation := s.getBackup().Manifest().FindGeneration(generationID); generation != nil {
			return s.executor.local.OpenRetiredState(ctx, generation.Base)
		}
	}
	if err == nil {
		if err = s.executor.hydration.waitUntilDone(ctx); failure.IsDamage(err) {
			err = errors.Join(fs.ErrNotExist, err)
		}
		if err != nil {
			return nil, errors.Join(err, view.Close())
		}
	}
	if !failure.IsDamage(err) {
		return view, err
	}
	view, viewErr := s.database.openViewOfDamagedFiles(generationID)
	if errors.Is(viewErr, fs.ErrNotExist) || errors.Is(viewErr, pagestore.ErrDamaged) {
		// No retry can open the view, and the base of a pending repair is not listed as lost meanwhile.
		return view, errors.Join(fs.ErrNotExist, viewErr)
	}
	if viewErr != nil {
		return view, err
	}
	return view, nil
}

// RemoveSnapshotView leaves a view that may be the last copy of its state to a background task,
// because the caller may hold the manifest's lock, and the proof waits for the store.
func (s source) RemoveSnapshotView(generationID string) error {
	return s.database.withPages(s.host.tasks.Context(), func(pages *pagestore.Store) error {
		if !s.mayBeLastCopy(pages, generationID) {
			return pages.RemoveSnapshotView(generationID)
		}
		s.host.tasks.Go(func(ctx context.Context) { s.removeViewWithProof(ctx, pages, generationID) })
		return nil
	})
}

// mayBeLastCopy reports whether neither the checkpoint nor a committed snapshot has the state of a view.
func (s source) mayBeLastCopy(pages *pagestore.Store, generationID string) bool {
	view, err := pages.OpenSnapshotView(generationID)
	if err != nil {
		return false
	}
	defer view.Close()
	tenantBackup := s.getBackup()
	if tenantBackup == nil || view.Position().Txid == pages.CheckpointedTxid() {
		return false
	}
	generation := tenantBackup.Manifest().FindGeneration(generationID)
	return generation == nil || generation.Snapshot == nil
}

// removeViewWithProof retries while pages is open. A view that outlasts it is removed at the next load.
func (s source) removeViewWithProof(ctx context.Context, pages *pagestore.Store, generationID string) {
	for s.database.getOpenPages() == pages {
		err := s.executor.local.CollectView(ctx, pages, generationID)
		if err == nil || errors.Is(err, fs.ErrNotExist) || !contextutil.Sleep(ctx, maxCleanupDelay) {
			return
		}
		slog.Warn("removing an obsolete snapshot view failed", "tenant", s.name, "error", err)
	}
}

func (s source) ReadRecords(after, through chain.Txid) (chain.Records, bool) {
	return s.log.ReadRecords(after, through)
}

func (s source) FindLastTxid(maxTxid chain.Txid) chain.Txid { return s.log.FindLastTxid(maxTxid) }

// ReleaseLog takes effect once maintenance has checkpointed through.
func (s source) ReleaseLog(through chain.Txid) {
	s.retention.coveredTxid.Store(uint64(through))
	s.host.registry.changes.maintenance.addTenant(s.id)
}

func (s source) OnManifestChanged() {
	s.host.registry.changes.recordChange(s.id)
	s.usage.MarkChanged()
}

func (s source) Directory() string { return s.executor.local.GetDirectory() }

// VerifyLocal checkpoints first: a page in memory hides damage to the stored one, which a replay of the log needs.
func (s source) VerifyLocal(ctx context.Context) error {
	return s.database.withPages(ctx, func(pages *pagestore.Store) error {
		err := pages.Checkpoint(ctx)
		if !errors.Is(err, pagestore.ErrDamaged) {
			// The page store retries a checkpoint that fails for another reason, such as a full disk.
			err = pages.Verify(ctx)
		}
		if errors.Is(err, pagestore.ErrDamaged) {
			return s.database.rebuild(ctx, pages, err)
		}
		return err
	})
}

func (s source) CheckName(ctx context.Context, bound chain.TenantID) (isRepaired bool, err error) {
	if err := s.waitForBackup(ctx); err != nil {
		return false, err
	}
	return nameBinder{executor: s.executor}.checkName(ctx, s.Tenant, bound)
}

func (s source) OnOwnershipLost() { s.requestUnload(lifecycle.OwnershipLost) }

func (s source) OnExpired() {
	if s.waitForBackup(s.host.tasks.Context()) != nil {
		return
	}
	if s.getBackup().Manifest().GetState() == manifest.Expired {
		s.startNameMarkerUpdate()
		s.requestUnload(lifecycle.ExpiryFinished)
	} else {
		s.requestUnload(lifecycle.OwnershipLost)
	}
}

func (s source) requestUnload(cause lifecycle.EventKind) {
	_ = s.runTask(s.host.tasks.Context(), cause, nil) // After a failure the lifecycle schedules a cleanup.
}

func (s source) CompactAncestors(ctx context.Context) {
	if s.waitForBackup(ctx) == nil {
		s.host.forks.CompactAncestors(ctx, s.getBackup().Manifest())
	}
}

func (s source) RequestPinCheck(ctx context.Context, id chain.TenantID) {
	s.host.forks.RequestPinCheck(ctx, id)
}

func (s source) NotifyForkOfDamage(ctx context.Context, fork chain.TenantID) error {
	return s.host.forks.NotifyForkOfDamage(ctx, fork)
}

func (s source) SendDamageReport(ctx context.Context, tenant chain.TenantID, keys []string) error {
	return s.host.forks.SendDamageReport(ctx, tenant, keys)
}
