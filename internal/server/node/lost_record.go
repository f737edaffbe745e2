package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const (
	// indexAuditInterval bounds the time in which a node that writes nothing notices the loss of its stream index.
	indexAuditInterval     = time.Minute
	registrationRetryDelay = 5 * time.Second
)

// checkIndexExists reports whether the store returns a copy of the stream index. If one is absent, it starts the repair.
// Without it a node that writes nothing would report itself healthy until its next audit.
func (c *incarnation) checkIndexExists(ctx context.Context, store objectstore.Store) bool {
	keys := register.CopyKeys(pack.IndexKey(c.writer.ID()))
	// Head needs two requests for an absent key.
	if err := store.ReadRange(ctx, keys[0], 0, make([]byte, 1)); !failure.IsDamage(err) && !errors.Is(err, objectstore.ErrNotFound) {
		return err == nil
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.lifetime, indexAuditInterval)
		defer cancel()
		_ = c.writer.HealIndex(ctx) // The audit repeats it.
	}()
	return store.ReadRange(ctx, keys[1], 0, make([]byte, 1)) == nil
}

// registerAfterIndexLoss writes the node's record and alias, which may be lost too, after each indexLost until ctx ends.
func (n *node) registerAfterIndexLoss(ctx context.Context, indexLost contextutil.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-indexLost:
		}
		_, err := n.membership.Register(ctx, func(*cluster.Record) {})
		if err == nil {
			err = n.membership.RegisterAlias(ctx)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("writing the node's record failed and will be retried", "error", err)
			contextutil.Sleep(ctx, registrationRetryDelay)
			indexLost.Notify()
		}
	}
}
