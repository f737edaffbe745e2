package pagestore

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// blockDurability makes Log.WaitDurable wait until the returned function is called.
func (f *fixture) blockDurability() (unblock func()) {
	unblocked := make(chan struct{})
	f.log.onWait = func(ctx context.Context) error {
		select {
		case <-unblocked:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return func() { close(unblocked) }
}

// startCommit commits page 1 in a goroutine and returns once that has finished or is blocked.
func (f *fixture) startCommit(pageCount int) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.tryCommit(1, 1, pageCount) }()
	synctest.Wait()
	return result
}

func TestCheckpointWritesOnlyDurableTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(f *fixture) { f.limits.checkpointTransactions = 2 })
		unblock := f.blockDurability()
		f.commitPages(1, 1, 8)
		f.commitPages(2, 2, 8)
		synctest.Wait()
		f.commitPages(1, 3, 8)
		require.Equal(t, f.history[0], f.files.readFile(databasePath))

		unblock()
		synctest.Wait()
		require.EqualValues(t, 2, f.log.durableTxid)
		require.EqualValues(t, 2, f.store.CheckpointedTxid())
		require.Equal(t, f.history[2], f.files.readFile(databasePath))
		require.False(t, f.store.scheduler.isRunning)
	})
}

func TestCommitsProceedDuringEveryStepOfCheckpoint(t *testing.T) {
	f := newFixture(t)
	view := f.store.BeginRead()
	f.commitPages(1, 4, 6)
	f.files.setHook(func(operation, _ string) error {
		if operation != "read" {
			f.commitPages(3, 7, 7)
			f.checkCurrentState()
			f.checkView(view)
		}
		return nil
	})
	f.runCheckpoint()
	f.files.setHook(nil)
	require.Greater(t, len(f.history), 10)
	require.Equal(t, f.history[1], f.files.readFile(databasePath))
	f.checkLog()
	f.restartStore()
}

func TestCheckpointCoalescesAndPacesWrites(t *testing.T) {
	f := newFixture(t)
	pageCount := 3 * runBytes / f.pageSize
	f.commitPages(1, pageCount, pageCount)
	f.commitPages(5, 9, pageCount)
	counts := map[string]int{}
	f.files.setHook(func(operation, path string) error {
		if path == databasePath {
			counts[operation]++
		}
		return nil
	})
	f.runCheckpoint()
	require.Equal(t, map[string]int{"allocate": 1, "write": 3, "writeback": 3, "truncate": 1, "sync": 1}, counts)
}

func TestWriterWaitsOnlyAtTheDirtyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(f *fixture) { f.limits.checkpointBytes, f.limits.dirtyBytes = 2<<10, 8<<10 })
		unblock := f.blockDurability()
		for page := 1; page <= 8; page++ {
			f.commitPages(page, page, 8)
		}
		require.Zero(t, f.store.Stats().WriterWaits)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.store.BeginWrite(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		result := f.startCommit(8)
		require.Empty(t, result)
		unblock()
		require.NoError(t, <-result)
	})
}

func TestWriterAdvancesWithASlowCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 128
		f := newFixture(t, func(f *fixture) {
			f.initialPageCount, f.limits.checkpointBytes, f.limits.dirtyBytes = 2*pageCount, pageCount/2<<10, pageCount/2<<10
		})
		unblock := f.blockDurability()
		for page := 1; page <= pageCount; page += 2 {
			f.commitPages(page, page, 2*pageCount)
		}
		f.files.setHook(func(operation, path string) error {
			if operation == "write" && path == databasePath {
				time.Sleep(time.Second)
			}
			return nil
		})
		time.AfterFunc(time.Second, unblock)
		page := pageCount
		for ; f.store.CheckpointedTxid() == 0; page++ {
			f.commitPages(page, page, 2*pageCount)
			require.LessOrEqual(t, f.store.Stats().DirtyBytes, f.limits.dirtyBytes*5/4+1<<10)
		}
		require.Greater(t, page-pageCount, pageCount/10, "commits during the checkpoint")
		f.files.setHook(nil)
	})
}

func TestBudgetCheckpointsTheLargestStoreEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(400 << 10)
		useBudget := func(f *fixture) { f.budget = budget }
		idle, active := newFixture(t, useBudget), newFixture(t, useBudget)
		idle.commitPages(1, 150, 150)
		active.commitPages(1, 60, 60)
		synctest.Wait()
		require.EqualValues(t, 1, idle.store.CheckpointedTxid())
		require.EqualValues(t, 60<<10, budget.UsedBytes())
		active.closeStore()
		require.Zero(t, budget.UsedBytes())
		require.Empty(t, budget.dirtyStores)
	})
}

func TestExhaustedBudgetDelaysBusyStoreButNotQuietStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(200 << 10)
		useBudget := func(f *fixture) { f.budget = budget }
		busy, quiet := newFixture(t, useBudget), newFixture(t, useBudget)
		unblock := busy.blockDurability()
		busy.commitPages(1, 200, 200)
		result := busy.startCommit(200)
		quiet.commitPages(1, 2, 8)
		quiet.commitPages(3, 4, 8)
		require.Zero(t, quiet.store.Stats().WriterWaits)
		require.Empty(t, result)
		unblock()
		require.NoError(t, <-result)
	})
}

func TestFullDiskRefusesWritesServesReadsAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, spillAfterFourPages, func(f *fixture) { f.limits.checkpointBytes, f.limits.dirtyBytes = 4<<10, 8<<10 })
		f.files.setHook(func(operation, _ string) error {
			if operation == "write" {
				return syscall.ENOSPC
			}
			return nil
		})
		require.ErrorIs(t, f.tryCommit(1, 8, 8), syscall.ENOSPC)
		f.commitPages(1, 4, 8)
		synctest.Wait()
		f.commitPages(9, 12, 12)
		_, err := f.store.BeginWrite(t.Context())
		require.ErrorIs(t, err, syscall.ENOSPC)
		f.checkCurrentState()
		f.checkNoAuxiliaryFiles()

		f.files.setHook(nil)
		time.Sleep(f.limits.retryInterval)
		synctest.Wait()
		require.EqualValues(t, 2, f.store.CheckpointedTxid())
		f.commitPages(1, 1, 12)
		f.checkLog()
		require.Empty(t, f.damage)
	})
}

func (f *fixture) checkNoAuxiliaryFiles() {
	names, err := f.getDirectory().listNames()
	require.NoError(f.t, err)
	require.Equal(f.t, []string{DatabaseFileName, DatabaseFileName + hashSuffix}, names)
}

func TestCancelledCheckpointFinishesInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.commitPages(1, 1, 8)
		f.commitPages(5, 5, 8)
		ctx, cancel := context.WithCancel(t.Context())
		f.files.setHook(func(operation, path string) error {
			if operation == "write" && path == databasePath {
				cancel()
			}
			return nil
		})
		require.ErrorIs(t, f.store.Checkpoint(ctx), context.Canceled)
		synctest.Wait()
		require.Equal(t, f.history[2], f.files.readFile(databasePath))
	})
}

func TestRemovedSnapshotViewStaysReadableUntilClosed(t *testing.T) {
	f := newFixture(t)
	_, err := f.store.CreateSnapshotView(t.Context(), "nested/name")
	require.ErrorContains(t, err, "does not match")
	view, err := f.store.CreateSnapshotView(t.Context(), "view")
	require.NoError(t, err)
	require.NoError(t, f.store.RemoveSnapshotView("view"))
	require.NoError(t, f.store.RemoveSnapshotView("view"))
	_, err = f.store.OpenSnapshotView("view")
	require.ErrorIs(t, err, fs.ErrNotExist)

	f.commitPages(1, 2, 4)
	f.runCheckpoint()
	f.checkView(view)
	f.checkNoAuxiliaryFiles()
	require.NoError(t, view.Close())
	require.Equal(t, 2, f.files.openCount)
}
