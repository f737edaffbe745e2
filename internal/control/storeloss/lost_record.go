package storeloss

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// IndexAuditInterval bounds the time in which a node that writes nothing notices the loss of its stream index.
	IndexAuditInterval     = time.Minute
	registrationRetryDelay = 5 * time.Second
)

// CheckIndexExists reports whether the store returns a copy of the stream index. If one is absent, it starts the repair,
// which ends with lifetime.
// Without it a node that writes nothing would report itself healthy until its next audit.
func (e *Epoch) CheckIndexExists(ctx, lifetime context.Context, store objectstore.Store) bool {
	keys := register.CopyKeys(pack.IndexKey(e.Writer.ID()))
	// Head needs two requests for an absent key.
	if err := store.ReadRange(ctx, keys[0], 0, make([]byte, 1)); !failure.IsDamage(err) && !errors.Is(err, objectstore.ErrNotFound) {
		return err == nil
	}
	go func() {
		ctx, cancel := context.WithTimeout(lifetime, IndexAuditInterval)
		defer cancel()
		_ = e.Writer.HealIndex(ctx) // The audit repeats it.
	}()
	return store.ReadRange(ctx, keys[1], 0, make([]byte, 1)) == nil
}

// RegisterAfterIndexLoss writes the node's record and alias, which may be lost too, after each indexLost until ctx ends.
func (r *Rebuilder) RegisterAfterIndexLoss(ctx context.Context, indexLost contextutil.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-indexLost:
		}
		_, err := r.Membership.Register(ctx, func(*cluster.Record) {})
		if err == nil {
			err = r.Membership.RegisterAlias(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("writing the node's record failed and will be retried", "error", err)
			contextutil.Sleep(ctx, registrationRetryDelay)
			indexLost.Notify()
		}
	}
}

// AuditOwnRecord repairs the node's record every IndexAuditInterval until ctx ends.
func (r *Rebuilder) AuditOwnRecord(ctx context.Context) {
	for range task.Repeat(ctx, "record audit", IndexAuditInterval) {
		wasLost, err := r.Membership.RepairOwnRecord(ctx)
		if wasLost {
			r.Router.ReportStoreLoss()
		}
		if err != nil {
			slog.Debug("the audit of the node's record failed", "error", err)
		}
	}
}
