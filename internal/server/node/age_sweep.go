package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/store/garbage"
)

const ageSweepInterval = time.Hour

// sweepAgedObjects deletes the objects that belong to no tenant or stream and have aged, until ctx ends.
func (n *node) sweepAgedObjects(ctx context.Context) {
	sweeper := garbage.AgeSweeper{Store: n.store, FindCutoff: n.clock.FindCutoff}
	for range task.Repeat(ctx, "age sweep", min(ageSweepInterval, n.config.Retention)) {
		err := errors.Join(sweeper.SweepKinds(ctx), garbage.SweepLeftovers(ctx, n.store, n.clock.FindCutoff(n.config.Retention)))
		if err != nil && ctx.Err() == nil {
			slog.Warn("deleting aged objects failed and will be repeated", "error", err)
		}
	}
}
