package pagestore

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestUnwrittenGrowthPagesAreLoggedAsZeros(t *testing.T) {
	f := newFixture(t)
	f.commitPages(12, 12, 14)
	require.Len(t, f.log.records[0].Patches, 6)
	f.checkLog()
	f.restartStore()
}

func TestShrinkAndRegrowNeverExposesOldPages(t *testing.T) {
	f := newFixture(t)
	f.commitPages(6, 12, 3)
	require.Empty(t, f.log.records[0].Patches)
	f.commitPages(8, 8, 8)
	f.checkCurrentState()

	transaction := f.beginWrite()
	transaction.truncatePages(1)
	transaction.truncatePages(8)
	require.Equal(t, make([]byte, f.pageSize), transaction.readPage(2))
	require.NoError(t, transaction.commitAndRecord())
	f.runCheckpoint()
	require.Equal(t, f.history[3], f.files.readFile(databasePath))
	f.checkLog()
}

func TestRolledBackSpilledPagesAreNeverLogged(t *testing.T) {
	f := newFixture(t, spillAfterFourPages)
	transaction := f.beginWrite()
	require.NoError(t, transaction.writeRandomPages(1, 30))
	f.checkCurrentState()
	transaction.Rollback()
	require.Equal(t, 2, f.files.openCount)
	f.commitPages(2, 2, 8)
	require.Len(t, f.log.records, 1)
	f.checkLog()
}

func TestLogErrorAtAnyPartAbortsTheTransaction(t *testing.T) {
	errRefused := errors.New("log is full")
	for _, overlayBytes := range []int{64 << 10, 8 << 20} {
		for _, failingPart := range []uint32{0, 1, 10} {
			f := newFixture(t, func(f *fixture) { f.pageSize, f.limits.overlayBytes = 16<<10, overlayBytes })
			f.log.onAppend = func(record chain.Record) error {
				if record.Part == failingPart {
					return errRefused
				}
				return nil
			}
			require.ErrorIs(t, f.tryCommit(1, 170, 170), errRefused)
			require.Zero(t, f.store.Position().Txid)
			f.checkCurrentState()

			f.log.onAppend = nil
			f.commitPages(1, 170, 170)
			require.Len(t, f.log.records, 11)
			f.checkLog()
			f.restartStore()
		}
	}
}

func TestBulkTransactionKeepsPageOrderAcrossParallelBatches(t *testing.T) {
	f := newFixture(t, func(f *fixture) { f.pageSize = 65536 })
	f.commitPages(3, 400, 400)
	require.EqualValues(t, 1, f.store.Stats().SpilledCommits)
	f.checkLog()
	f.restartStore()
}

func TestSmallCommitPerformsNoFileOperation(t *testing.T) {
	f := newFixture(t)
	f.commitPages(1, 1, 8)
	transaction := f.beginWrite()
	transaction.readPage(2)
	f.files.setHook(func(operation, path string) error {
		t.Errorf("unexpected %s of %s", operation, path)
		return nil
	})
	require.NoError(t, transaction.writeRandomPages(1, 2))
	require.NoError(t, transaction.writeRandomPages(9, 9))
	require.NoError(t, transaction.commitAndRecord())
}

func TestOpenReadsNoPage(t *testing.T) {
	f := newFixture(t)
	f.closeStore()
	var readPaths []string
	f.files.setHook(func(operation, path string) error {
		if operation == "read" {
			readPaths = append(readPaths, path)
		}
		return nil
	})
	require.NoError(t, f.openStore())
	require.Equal(t, []string{hashesPath, hashesPath}, readPaths)
}

func TestOnlyVersionsThatViewsReadStayInMemory(t *testing.T) {
	f := newFixture(t)
	f.commitPages(1, 1, 8)
	view := f.store.BeginRead()
	for range 50 {
		f.commitPages(1, 1, 8)
	}
	require.EqualValues(t, 2*f.pageSize, f.store.Stats().DirtyBytes)
	f.checkView(view)
	require.NoError(t, view.Close())
	f.commitPages(1, 1, 8)
	require.EqualValues(t, f.pageSize, f.store.Stats().DirtyBytes)
}

func TestWriteLockIsGrantedInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		holder := f.beginWrite()
		var order []int
		var writers sync.WaitGroup
		for index := range 5 {
			writers.Go(func() {
				if transaction, err := f.store.BeginWrite(t.Context()); assert.NoError(t, err) {
					order = append(order, index)
					transaction.Rollback()
				}
			})
			synctest.Wait()
		}
		holder.Rollback()
		writers.Wait()
		require.Equal(t, []int{0, 1, 2, 3, 4}, order)
	})
}

func TestInvalidPageRangesAreRejected(t *testing.T) {
	f := newFixture(t)
	view, transaction, page := f.store.BeginRead(), f.beginWrite(), make([]byte, f.pageSize)
	for _, err := range []error{
		view.ReadPages(t.Context(), 0, page), view.ReadPages(t.Context(), 9, page),
		view.ReadPages(t.Context(), 1, page[1:]), view.ReadPages(t.Context(), 8, make([]byte, 2*f.pageSize)),
		transaction.ReadPage(t.Context(), 0, page), transaction.ReadPage(t.Context(), 9, page),
		transaction.WritePage(0, page), transaction.WritePage(1, page[1:]), transaction.Truncate(maxPageCount + 1),
	} {
		require.ErrorIs(t, err, ErrPageRange)
	}
}

func TestCloseInterruptsCheckpointAndFailsLaterCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, spillAfterFourPages)
		f.blockDurability()
		f.commitPages(1, 8, 8)
		view, transaction := f.store.BeginRead(), f.beginWrite()
		require.NoError(t, transaction.writeRandomPages(9, 9))
		waiterResult := make(chan error)
		go func() {
			_, err := f.store.BeginWrite(t.Context())
			waiterResult <- err
		}()
		synctest.Wait()
		f.closeStore()
		for _, err := range []error{
			<-waiterResult, view.ReadPages(t.Context(), 1, make([]byte, f.pageSize)),
			transaction.commitAndRecord(),
			f.store.Checkpoint(t.Context()), f.store.Verify(t.Context()),
		} {
			require.ErrorIs(t, err, ErrClosed)
		}
		require.Len(t, f.log.records, 1)
		require.Zero(t, f.files.openCount)
		require.Empty(t, f.damage)
	})
}
