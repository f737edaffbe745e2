package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// runExplicit runs a client's request on the caller's goroutine, outside the
// queues. It cancels the background jobs that use lock; they are retried later.
func (t *Tenant) runExplicit(ctx context.Context, lock scheduler.Lock, work func(context.Context) error) error {
	return t.runExplicitAfter(ctx, commit.CheckNotExpired, lock, work)
}

// runExplicitAfter is runExplicit with checkManifest in place of the refusal of an expired tenant.
func (t *Tenant) runExplicitAfter(
	ctx context.Context, checkManifest func(*manifest.Manifest) error, lock scheduler.Lock, work func(context.Context) error,
) error {
	ctx, end, ok := t.tasks.Begin(scheduler.WithClass(ctx, scheduler.Explicit))
	if !ok {
		return t.committer.NewNotOwnerError()
	}
	defer end()
	if err := cmp.Or(checkManifest(t.Manifest()), t.Manifest().CheckNoUnknownFields()); err != nil {
		return err
	}
	t.planner.Preempt(lock)
	err := t.confirmDamage(ctx, lock.Run(ctx, func() error { return work(ctx) }))
	if err != nil && !t.committer.IsOwnerOf(t.Manifest()) {
		return t.committer.NewNotOwnerError() // The new owner repeats the work.
	}
	if err != nil && t.tasks.Context().Err() != nil {
		return failure.Errorf(failure.Unavailable, "tenant %s left this node during the request: %w", t.resources.ID, err)
	}
	return err
}

// readArchives repeats read if it met damage and the archives have changed, since it holds no lock on them.
func readArchives[T any](ctx context.Context, t *Tenant, read func(*manifest.Manifest) (T, error)) (T, error) {
	for {
		m := t.Manifest()
		if result, err := read(m); !failure.IsDamage(err) || slices.Equal(m.Archives, t.Manifest().Archives) {
			return result, t.confirmDamage(ctx, err)
		}
	}
}

// Compact returns once everything that was published before the call is in top-level segments.
func (t *Tenant) Compact(ctx context.Context) error {
	return t.runExplicit(ctx, t.locks.rewrite, t.compactor.CompactAll)
}

// CompactTail returns once everything that was published before the call is in segments, so that no restore needs a pack.
func (t *Tenant) CompactTail(ctx context.Context) error {
	return t.runExplicit(ctx, nil, func(ctx context.Context) error {
		return t.compactor.CompactTail(ctx, t.chain.GetHeadTxid(), compaction.ReturnDamage)
	})
}

// PrepareTail is compaction.Compactor.PrepareTail, for an Update that follows at once.
func (t *Tenant) PrepareTail(ctx context.Context, through chain.Txid) (commitTail func(*manifest.Manifest) error, err error) {
	t.tasks.Go(t.committer.PrepareSwap)
	err = t.runExplicit(ctx, nil, func(ctx context.Context) (err error) {
		commitTail, err = t.compactor.PrepareTail(ctx, through)
		return err
	})
	return commitTail, err
}

// StartRestoreGeneration calls stopWriters, and commits a generation at the latest
// transaction, which an in-place restore then replaces. Its snapshot follows in the background.
// change is applied in the same compare-and-swap.
func (t *Tenant) StartRestoreGeneration(ctx context.Context, stopWriters func() error, change func(*manifest.Manifest) error) error {
	return t.runExplicit(ctx, nil, func(ctx context.Context) error {
		return t.snapshotter.CommitRestoreGeneration(ctx, func() error {
			defer t.tasks.Go(t.committer.PrepareSwap) // That read overlaps the checkpoint and the publication.
			return stopWriters()
		}, change)
	})
}

// CompleteUndoSnapshots uploads the states that in-place restores have replaced.
// Their views may be the only intact copies, and the next owner does not get them.
func (t *Tenant) CompleteUndoSnapshots(ctx context.Context) error {
	for pending := t.Manifest().FindPendingUndoPoint(); pending != nil; pending = t.Manifest().FindPendingUndoPoint() {
		err := t.runExplicit(ctx, t.locks.snapshot, func(ctx context.Context) error {
			return t.snapshotter.CompleteSnapshot(ctx, pending.ID)
		})
		if errors.Is(err, generation.ErrNoHydrationSpace) {
			return nil // Only a move provides that space. The views are retired with the files, as after a failover.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Snapshot starts a generation and returns once its snapshot is committed.
func (t *Tenant) Snapshot(ctx context.Context) error {
	return t.runExplicit(ctx, t.locks.snapshot, func(ctx context.Context) error {
		if err := t.snapshotter.CheckHydrationSpace(ctx); err != nil {
			return err
		}
		generationID, err := t.snapshotter.CommitGeneration(ctx, manifest.ReasonSnapshot, nil)
		if err != nil {
			return err
		}
		return t.snapshotter.RequireSnapshot(ctx, generationID)
	})
}

// ListGenerations returns every retained generation with its segments, oldest first. Callers must not modify them.
func (t *Tenant) ListGenerations(ctx context.Context) ([]manifest.Generation, error) {
	return readArchives(ctx, t, func(m *manifest.Manifest) ([]manifest.Generation, error) {
		return catalog.ReadGenerations(ctx, t.resources.Store, m)
	})
}

// GetRetention returns the period for which each point stays restorable, or zero if it is unknown and nothing expires.
func (t *Tenant) GetRetention() time.Duration { return t.expirer.GetPeriod(t.Manifest()) }

// SetRetention stores period as the tenant's retention, whatever the nodes' settings. It is the only way to shorten it.
func (t *Tenant) SetRetention(ctx context.Context, period time.Duration) error {
	if period <= 0 {
		return failure.Errorf(failure.InvalidRequest, "retention is %s, expected more than zero", period)
	}
	return t.Update(ctx, func(m *manifest.Manifest) error {
		m.SetRetention(period)
		return commit.CheckNotExpired(m)
	})
}
