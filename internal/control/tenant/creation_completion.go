package tenant

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A creation answers once the store has its manifest and its binding. Its pending name ends afterwards, and until
// then makes any later owner confirm the pin and the binding again.

// completionWaitTimeout is how long a task waits for the completion of its tenant's creation. It is safe without it.
const completionWaitTimeout = 2 * time.Second

// startCompletion records the bound name of a new tenant in the background. sourceOwner, if not empty, has pinned it.
func (t *Tenant) startCompletion(pending manifest.PendingName, sourceOwner string) {
	ended := make(chan struct{})
	t.completionEnded.Store(&ended)
	t.host.tasks.Go(func(ctx context.Context) {
		waitForHolder := parallel.Start(func() (struct{}, error) { return struct{}{}, recordHolder(ctx, t) })
		t.retryWhileLoaded(ctx, func() error {
			if err := t.host.forks.ConfirmPin(ctx, t.getBackup().Manifest(), sourceOwner); err != nil {
				return err
			}
			return t.getBackup().Update(ctx, newPendingNameRemoval(pending, 0))
		})
		_, holderErr := waitForHolder()
		close(ended)
		t.host.SaveVersions()
		if holderErr != nil {
			t.retryWhileLoaded(ctx, func() error {
				if !t.executor.GetState().HoldsName() {
					return nil
				}
				return recordHolder(ctx, t)
			})
		}
	})
}

func (t *Tenant) retryWhileLoaded(ctx context.Context, attempt func() error) {
	for delay := action.RetryInterval; ; delay = min(2*delay, maxCleanupDelay) {
		err := attempt()
		if err == nil || !contextutil.Sleep(ctx, delay) || t.requests.getClosedError() != nil {
			return
		}
		slog.Warn("a step after the creation or load of a tenant failed and is retried", "tenant", t.name, "error", err)
	}
}

// waitForCompletion keeps the writes of startCompletion from following those of a deletion or a move.
func (t *Tenant) waitForCompletion(ctx context.Context) {
	if ended := t.completionEnded.Load(); ended != nil {
		ctx, cancel := context.WithTimeout(ctx, completionWaitTimeout)
		defer cancel()
		contextutil.WaitForEvent(ctx, *ended)
	}
}
