package tenant

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const (
	maintenanceInterval = 200 * time.Millisecond
	reclaimInterval     = time.Second
	// reduceInterval spaces early compactions while the log stays large without growing.
	reduceInterval = 5 * time.Second
)

func (m *Manager) runMaintenance(ctx context.Context) {
	lastReduction := new(spaceSample)
	for contextutil.Sleep(ctx, maintenanceInterval) {
		sample := m.admission.measure()
		hasGrown := int64(sample.logEnd-lastReduction.logEnd) > m.Config.MaxLogBytes/10
		if m.admission.computeUtilization(sample) >= reduceThreshold && sample.Bytes > min(m.Config.MaxLogBytes, sample.diskFreeBytes)/10 &&
			(hasGrown || sample.time.Sub(lastReduction.time) > reduceInterval) {
			m.Backups.ReduceLog()
			lastReduction = sample
		}
		for _, tenant := range m.ListTenants() {
			if tenant.needsMaintenance() && tenant.maintaining.CompareAndSwap(false, true) {
				m.startTask(tenant.runMaintenance)
			}
		}
	}
}

func (m *Manager) runLogReclamation(ctx context.Context) {
	for contextutil.Sleep(ctx, reclaimInterval) {
		maxWastedBytes := min(m.Config.MaxLogBytes, m.admission.latest.Load().diskFreeBytes) / 8
		// Below the size of a few log files, copying frees nothing.
		if err := m.Log.Reclaim(ctx, max(maxWastedBytes, 128<<20)); err != nil && ctx.Err() == nil {
			slog.Warn("reclaiming log space failed and is retried", "error", err)
		}
	}
}

func (t *Tenant) needsMaintenance() bool {
	if t.releasableTxid.Load() > t.releasedTxid.Load() && t.log.Size() > 0 || t.hasDisposableFiles() {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pages != nil && (t.isIdleLocked() || t.log.HasUnfinishedParts())
}

func (t *Tenant) isIdleLocked() bool {
	return t.userCount == 0 && time.Since(t.lastUsed) > t.manager.Config.IdleTimeout &&
		(t.database == nil || t.database.SessionCount() == 0)
}

func (t *Tenant) runMaintenance(ctx context.Context) {
	defer t.maintaining.Store(false)
	if t.manager.checkpoints.Acquire(ctx, 1) != nil {
		return
	}
	err := errors.Join(t.releaseLog(ctx), t.closeIfIdle(ctx), t.removeDisposableFiles())
	t.manager.checkpoints.Release(1)
	if err = errors.Join(err, t.voidAbortedParts(ctx)); err != nil && contextutil.Sleep(ctx, reduceInterval) {
		slog.Warn("tenant maintenance failed and is retried", "tenant", t.name, "error", err)
	}
}

// releaseLog discards the records that both the backup and the database file cover.
func (t *Tenant) releaseLog(ctx context.Context) error {
	txid := chain.Txid(t.releasableTxid.Load())
	if _, retained := t.log.ReadLastPosition(txid); retained && txid > chain.Txid(t.checkpointedTxid.Load()) {
		err := t.withPages(ctx, func(pages *pagestore.Store) error {
			if pages.CheckpointedTxid() >= txid {
				return nil
			}
			return pages.Checkpoint(ctx)
		})
		if err != nil {
			return err
		}
	}
	t.log.Release(txid)
	t.releasedTxid.Store(uint64(txid))
	return nil
}

func (t *Tenant) closeIfIdle(ctx context.Context) error {
	t.mutex.Lock()
	pages, idle := t.pages, t.isIdleLocked()
	t.mutex.Unlock()
	if pages == nil || !idle {
		return nil
	}
	if err := pages.Checkpoint(ctx); err != nil {
		return err
	}
	t.checkpointedTxid.Store(uint64(pages.CheckpointedTxid()))
	t.closeDatabaseIf(t.isIdleLocked)
	return nil
}

// voidAbortedParts waits for the write lock, which proves that any unfinished transaction was aborted.
func (t *Tenant) voidAbortedParts(ctx context.Context) error {
	if !t.log.HasUnfinishedParts() {
		return nil
	}
	return t.withPages(ctx, func(pages *pagestore.Store) error {
		transaction, err := pages.BeginWrite(ctx)
		if err != nil {
			return err
		}
		defer transaction.Rollback()
		if !t.log.HasUnfinishedParts() {
			return nil
		}
		return t.log.VoidUnfinishedParts()
	})
}

// openInBackground replays or restores the database before its first request needs it.
func (t *Tenant) openInBackground(ctx context.Context) {
	if t.manager.recoveries.Acquire(ctx, 1) != nil {
		return
	}
	defer t.manager.recoveries.Release(1)
	if err := t.openDatabase(ctx); err != nil && ctx.Err() == nil {
		slog.Error("the database cannot be opened", "tenant", t.name, "error", err)
	}
}
