package tenant

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

const minOpenRetryDelay = time.Second

// openRetry is the state of the task that repeats an open which failed because of this node's disk.
type openRetry struct {
	isRunning atomic.Bool
	// lacksSpace is set by an open whose reservation of disk space was refused, until the task has acted on it.
	lacksSpace atomic.Bool
}

// openFiles opens the local files, and replaces them if they keep failing. The caller holds filesMutex.
func (d *database) openFiles(ctx context.Context, role localcopy.Role) (*pagestore.Store, error) {
	shared, local := d.executor.host, d.executor.local
	pages, err := local.Open(ctx, local.getLog().Head(), role)
	shared.fileFailures.recordAttempt(local.id, err)
	if !role.IsDamaged && shared.fileFailures.needsRebuild(local.id) && shared.IsStoreHealthy() {
		role.IsDamaged = true
		return d.openFiles(ctx, role)
	}
	lacksSpace := action.IsDiskRefusal(err)
	if lacksSpace {
		d.retry.lacksSpace.Store(true)
	}
	if (lacksSpace || isFileError(err)) && d.retry.isRunning.CompareAndSwap(false, true) {
		shared.tasks.Go(d.retryOpen)
	}
	return pages, err
}

// retryOpen lets a rebuild, a move or the node's fault monitor end the failure, however rare the tenant's requests are.
func (d *database) retryOpen(ctx context.Context) {
	defer d.retry.isRunning.Store(false)
	for delay := minOpenRetryDelay; contextutil.Sleep(ctx, delay); delay = min(2*delay, maxCleanupDelay) {
		if !d.openOrMove(ctx) {
			return
		}
	}
}

// openOrMove opens the database, or moves the tenant if this node has no space for it.
func (d *database) openOrMove(ctx context.Context) (needsRetry bool) {
	shared := d.executor.host
	if shared.recoveries.Acquire(ctx, 1) != nil {
		return false
	}
	defer shared.recoveries.Release(1)
	err := d.open(ctx)
	if lacksSpace := d.retry.lacksSpace.Swap(false); !lacksSpace || err == nil {
		return isFileError(err)
	}
	tenant := d.executor.getTenant()
	if tenant == nil || !shared.IsStoreHealthy() {
		return true
	}
	if tenant.IsDeleted() {
		return false // It serves no request.
	}
	logger := slog.With("tenant", d.name, "cause", err)
	if err = shared.transfers.MoveToOtherNode(ctx, transferSource{tenant}); err == nil {
		logger.Warn("moved a tenant whose database does not fit this node")
	} else if ctx.Err() == nil {
		logger.Warn("a tenant whose database does not fit this node cannot be moved yet", "error", err)
	}
	return err != nil
}
