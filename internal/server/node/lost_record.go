package node

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/cluster"
)

const (
	// indexAuditInterval bounds the time in which a node that writes nothing notices the loss of its stream index.
	indexAuditInterval     = time.Minute
	registrationRetryDelay = 5 * time.Second
)

// registerAfterIndexLoss writes the node's record, which may be lost too, after each indexLost until ctx ends.
func (n *node) registerAfterIndexLoss(ctx context.Context, indexLost contextutil.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-indexLost:
		}
		if _, err := n.membership.Register(ctx, func(*cluster.Record) {}); err != nil && ctx.Err() == nil {
			slog.Warn("writing the node's record failed and will be retried", "error", err)
			contextutil.Sleep(ctx, registrationRetryDelay)
			indexLost.Notify()
		}
	}
}
