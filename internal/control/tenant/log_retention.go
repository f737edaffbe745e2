package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// logRetention releases an owned tenant's log records once both the backup and the database file cover them.
type logRetention struct {
	executor *executor
	log      *nodelog.TenantLog
	database *database

	// coveredTxid is the last txid that verified segments and their snapshots
	// cover, and releasedTxid the last one that the log was told to discard.
	coveredTxid, releasedTxid atomic.Uint64
	// checkpointedTxid is at most the txid that the closed database file holds, if there is one.
	checkpointedTxid atomic.Uint64
}

func (r *logRetention) hasCoveredRecords() bool {
	return r.coveredTxid.Load() > r.releasedTxid.Load() && r.log.Size() > 0
}

// mayOpenDatabase reports whether releaseCoveredRecords may need a database that is closed.
func (r *logRetention) mayOpenDatabase() bool {
	return r.coveredTxid.Load() > r.checkpointedTxid.Load() && !r.database.isOpen()
}

func (r *logRetention) isWholeLogCovered() bool {
	return r.log.Size() == 0 || chain.Txid(r.coveredTxid.Load()) >= r.log.Head().Txid && !r.log.HasUnfinishedParts()
}

// releaseCoveredRecords calls getProtection after the checkpoint, since a repair that began meanwhile may need the records.
func (r *logRetention) releaseCoveredRecords(ctx context.Context, getProtection func() lifecycle.Protection) error {
	txid := chain.Txid(r.coveredTxid.Load())
	_, retained, err := r.log.ReadLastPosition(txid)
	if err != nil {
		return err
	}
	if retained && txid > chain.Txid(r.checkpointedTxid.Load()) {
		err := r.database.withPages(ctx, func(pages *pagestore.Store) error {
			if pages.CheckpointedTxid() >= txid {
				return nil
			}
			return pages.Checkpoint(ctx)
		})
		if err != nil {
			return err
		}
	}
	return r.executor.notify(ctx, lifecycle.Event{Kind: lifecycle.LogCovered, Protection: getProtection()}, action.Handlers{
		lifecycle.ReleaseLog: action.ReportOutcome(func(context.Context) error {
			r.log.Release(txid)
			r.releasedTxid.Store(uint64(txid))
			return nil
		}),
	})
}

// closeIdleDatabase checkpoints first, so that a later release of records need not open the database again.
func (r *logRetention) closeIdleDatabase(ctx context.Context, timeout time.Duration) error {
	pages := r.database.getOpenPages()
	if pages == nil || !r.database.isIdle(timeout) {
		return nil
	}
	startTime := time.Now()
	if err := pages.Checkpoint(ctx); err != nil {
		return err
	}
	r.checkpointedTxid.Store(uint64(pages.CheckpointedTxid()))
	// The checkpoint may have taken longer than timeout, and lacks the commits since startTime.
	r.database.closeIf(func() bool { return r.database.isIdleLocked(timeout + time.Since(startTime)) })
	return nil
}

// voidAbortedParts waits for the write lock, which proves that any unfinished transaction was aborted.
func (r *logRetention) voidAbortedParts(ctx context.Context) error {
	if !r.log.HasUnfinishedParts() {
		return nil
	}
	return r.database.withPages(ctx, func(pages *pagestore.Store) error {
		transaction, err := pages.BeginWrite(ctx)
		if err != nil {
			return err
		}
		defer transaction.Rollback()
		if !r.log.HasUnfinishedParts() {
			return nil
		}
		return r.log.VoidUnfinishedParts()
	})
}
