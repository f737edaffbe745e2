package pagestore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
)

// memoryBase is a chain.PageSource in memory.
type memoryBase struct {
	content  []byte
	pageSize int
	position chain.Position
	// onRead, if not nil, precedes each read.
	onRead        func(ctx context.Context, run pageRun) error
	readPageCount atomic.Int64
	closeCount    atomic.Int64
}

func newMemoryBase(content []byte, pageSize int) *memoryBase {
	position := chain.Position{PageCount: uint32(len(content) / pageSize), Checksum: computeChecksum(content, pageSize)}
	return &memoryBase{content: bytes.Clone(content), pageSize: pageSize, position: position}
}

func (b *memoryBase) Position() chain.Position { return b.position }

func (b *memoryBase) PageSize() int { return b.pageSize }

func (b *memoryBase) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	run := pageRun{first: firstPage, count: len(buffer) / b.pageSize}
	if b.onRead != nil {
		if err := b.onRead(ctx, run); err != nil {
			return err
		}
	}
	b.readPageCount.Add(int64(run.count))
	copy(buffer, b.content[int(firstPage-1)*b.pageSize:][:len(buffer)])
	return nil
}

func (b *memoryBase) Close() error {
	b.closeCount.Add(1)
	return nil
}

func startSparse(pageCount int) func(*fixture) {
	return func(f *fixture) { f.isSparse, f.initialPageCount = true, pageCount }
}

// checkPages reads count pages of view and compares them with the history.
func (f *fixture) checkPages(ctx context.Context, view *View, firstPage, count int) error {
	actual := make([]byte, count*f.pageSize)
	err := view.ReadPages(ctx, uint32(firstPage), actual)
	if txid := view.Position().Txid; err == nil {
		expected := f.history[txid][(firstPage-1)*f.pageSize:][:len(actual)]
		assert.True(f.t, bytes.Equal(expected, actual), "%d pages from page %d at txid %d", count, firstPage, txid)
	}
	return err
}

func (f *fixture) readPages(ctx context.Context, firstPage, count int) error {
	view := f.store.BeginRead()
	defer view.Close()
	return f.checkPages(ctx, view, firstPage, count)
}

func TestAbsentPagesAreFetchedOnceAndSurvivePowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, startSparse(200))
		require.NoError(t, f.store.Verify(t.Context()))
		require.Zero(t, f.store.MeasureFileSize())
		require.NoError(t, errors.Join(f.readPages(t.Context(), 60, 10), f.readPages(t.Context(), 65, 10)))
		time.Sleep(2 * sparseSaveDelay)
		f.losePower()
		hydration, err := ReadHydration(f.files, storePath)
		require.NoError(t, err)
		require.Equal(t, Hydration{Base: f.base.position, AbsentCount: 185}, hydration)

		require.NoError(t, f.openStore())
		require.Equal(t, hydration, f.store.GetHydration())
		require.NoError(t, f.readPages(t.Context(), 60, 15))
		require.EqualValues(t, 15, f.base.readPageCount.Load())
		require.Equal(t, f.store.computeStoredSize(15), f.store.MeasureFileSize())
	})
}

func TestOutageMakesOnlyAbsentPagesUnavailable(t *testing.T) {
	for cause, expectedCode := range map[error]failure.Code{
		errors.New("GET chunk-7: connection refused"):          failure.Unavailable,
		errors.Join(ErrDamaged, errors.New("copy of chunk-7")): failure.Unavailable,
		failure.NewMissing("chunk-7"):                          failure.ObjectMissing,
	} {
		f := newFixture(t, startSparse(8))
		require.NoError(t, f.readPages(t.Context(), 1, 2))
		f.base.onRead = func(context.Context, pageRun) error { return cause }
		for _, err := range []error{
			f.readPages(t.Context(), 2, 2), f.tryCommit(3, 3, 8), f.tryCommit(1, 1, 7),
			f.store.Hydrate(t.Context(), nil),
		} {
			require.Equal(t, expectedCode, failure.CodeOf(err))
			require.ErrorContains(t, err, "chunk-7")
			require.NotErrorIs(t, err, ErrDamaged)
		}
		f.commitPages(1, 2, 10)
		f.runCheckpoint()

		f.base.onRead = nil
		require.NoError(t, f.store.Hydrate(t.Context(), nil))
		require.True(t, f.store.IsHydrated())
		require.EqualValues(t, 1, f.base.closeCount.Load())
		require.Equal(t, f.history[1], f.files.readFile(databasePath))
	}
}

func TestSlowFetchBlocksNothingAndOverwritesNoNewerPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, startSparse(8))
		f.base.onRead = func(_ context.Context, run pageRun) error {
			if run.count == 8 {
				time.Sleep(time.Minute)
			}
			return nil
		}
		view, startTime := f.store.BeginRead(), time.Now()
		go func() {
			content, err := readDatabase(view)
			assert.NoError(t, err)
			assert.Equal(t, f.base.content, content)
		}()
		go func() { assert.NoError(t, f.store.Hydrate(t.Context(), nil)) }()
		synctest.Wait()
		f.commitPages(2, 3, 6)
		f.runCheckpoint()
		require.Zero(t, time.Since(startTime))

		time.Sleep(2 * time.Minute)
		require.True(t, f.store.IsHydrated())
		require.Equal(t, f.history[1], f.files.readFile(databasePath))
		f.checkView(view)
	})
}

func TestFetchEndsWithItsContextOrTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, startSparse(8))
		f.base.onRead = func(ctx context.Context, _ pageRun) error {
			<-ctx.Done()
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, failure.Unavailable, failure.CodeOf(f.readPages(ctx, 1, 1)))
		time.AfterFunc(time.Second, f.closeStore)
		require.ErrorIs(t, f.store.Hydrate(t.Context(), nil), ErrClosed)
	})
}

func TestCommitReplayAndHydrationFetchInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, startSparse(3*fetchRangeBytes/65536), func(f *fixture) { f.pageSize = 65536 })
		f.base.onRead = func(context.Context, pageRun) error {
			time.Sleep(time.Second)
			return nil
		}
		transaction, startTime := f.beginWrite(), time.Now()
		for page := 8; page < 300; page += 8 {
			require.NoError(t, errors.Join(transaction.writePage(page, zeroPage[:]),
				transaction.writePage(page+1, zeroPage[:])))
		}
		require.NoError(t, transaction.commitAndRecord())
		f.closeStore()
		require.NoError(t, f.openStore())
		require.NoError(t, f.store.Replay(t.Context(), iterateRecords(f.log.records...)))
		require.NoError(t, f.store.Hydrate(t.Context(), nil))
		require.Equal(t, 3*time.Second, time.Since(startTime))
		f.checkCurrentState()
	})
}

func TestHydrationFromAWrongBaseIsDamageAfterEveryRestart(t *testing.T) {
	f := newFixture(t, startSparse(8))
	f.base.content[5*f.pageSize]++
	for range 2 {
		require.ErrorIs(t, f.store.Hydrate(t.Context(), nil), ErrDamaged)
		require.ErrorIs(t, <-f.damage, ErrDamaged)
		require.ErrorIs(t, f.readPages(t.Context(), 1, 1), ErrDamaged)
		require.False(t, f.store.IsHydrated())
		f.closeStore()
		require.NoError(t, f.openStore())
	}
	f.base.position.Checksum.Lo++
	require.ErrorContains(t, f.readPages(t.Context(), 1, 1), "the base has position")
}

func TestLostOrOutdatedSparseStateIsDamage(t *testing.T) {
	const sparsePath = storePath + "/" + sparseFileName
	f := newFixture(t, startSparse(8))
	outdated := f.files.readFile(sparsePath)
	f.commitPages(2, 2, 8)
	f.runCheckpoint()
	f.closeStore()
	for _, content := range [][]byte{outdated, outdated[1:]} {
		f.files.writeFile(sparsePath, content)
		require.ErrorIs(t, f.openStore(), ErrDamaged)
	}
	require.NoError(t, f.files.Remove(sparsePath))
	require.ErrorIs(t, f.openStore(), ErrDamaged)
}

func TestAbsentPagesAreReadableOnAFullDisk(t *testing.T) {
	f := newFixture(t, startSparse(8))
	f.store.options.Disk, f.store.options.Owner = resource.NewPool(resource.Disk, 0), "tenant"
	require.NoError(t, f.readPages(t.Context(), 1, 8))
	require.ErrorIs(t, f.store.Hydrate(t.Context(), nil), resource.ErrExhausted)
	require.Zero(t, f.store.MeasureFileSize())
}

func TestReadOnlyStoreNeedsNoFiles(t *testing.T) {
	f := newFixture(t, startSparse(8))
	store := OpenReadOnly(f.base)
	require.NoError(t, f.checkPages(t.Context(), store.BeginRead(), 2, 7))
	require.True(t, store.IsAbsent(2))
	_, err := store.BeginWrite(t.Context())
	require.ErrorIs(t, err, errReadOnly)
	require.NoError(t, store.Close())
	require.EqualValues(t, 1, f.base.closeCount.Load())
}

// runSparseWorkload replaces the database with a sparse one, and injects fault into a workload that ends hydrated.
func (f *fixture) runSparseWorkload(snapshots map[string]chain.Txid, faultIndex int, fault error) (wasInjected bool) {
	f.closeStore()
	startSparse(16)(f)
	f.installDatabase()
	require.NoError(f.t, f.openStore())
	f.disableAutomaticCheckpoints()
	stopFault := f.injectFault(faultIndex, fault)
	hydrate := func() error { return f.store.Hydrate(context.Background(), nil) }
	for _, step := range append(f.listWorkloadSteps(snapshots)[:11], hydrate) {
		// A repetition after a failed fsync must not declare the discarded pages durable.
		if step() != nil && (f.store.getFatalError() != nil || step() != nil) {
			break
		}
	}
	return stopFault()
}

func TestFaultAtEveryFileOperationOfASparseStoreLosesNothing(t *testing.T) {
	for _, fault := range []error{errCrashed, syscall.EIO} {
		t.Run(fault.Error(), func(t *testing.T) {
			forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
				snapshots := map[string]chain.Txid{}
				wasInjected := f.runSparseWorkload(snapshots, faultIndex, fault)
				if f.random.IntN(2) == 0 {
					f.checkRecovery(snapshots)
					f.runCheckpoint()
				}
				f.losePower()
				f.checkRecovery(snapshots)
				require.NoError(t, f.store.Hydrate(t.Context(), nil))
				f.losePower()
				f.checkRecovery(snapshots)
				require.True(t, f.store.IsHydrated())
				return wasInjected
			})
		})
	}
}

func TestPowerLossDuringSparseInstallLeavesOldNewOrNoDatabase(t *testing.T) {
	forEachFaultIndex(t, func(f *fixture, faultIndex int) bool {
		f.closeStore()
		f.history = append(f.history, f.generateDatabase(8))
		f.base = newMemoryBase(f.history[1], f.pageSize)
		f.base.position.Txid, f.base.position.Time = 1, 10
		stopFault := f.injectFault(faultIndex, errCrashed)
		err := installSparse(f.getDirectory(), f.pageSize, f.base.position)
		wasInjected := stopFault()
		require.Equal(t, wasInjected, err != nil)

		f.files.simulatePowerLoss(f.random)
		if err = f.openStore(); wasInjected && errors.Is(err, fs.ErrNotExist) {
			return true
		}
		require.NoError(t, err)
		require.Equal(t, f.store.Position().Txid == 0, f.store.IsHydrated())
		require.True(t, wasInjected || !f.store.IsHydrated())
		require.NoError(t, f.readPages(t.Context(), 1, 8))
		return wasInjected
	})
}

func TestHydrationOverwritesNoPageThatWasTruncatedAndWrittenAgain(t *testing.T) {
	f := newFixture(t, startSparse(8))
	f.store.options.DiscardsFetchedPages = true // As on a nearly full disk, a read alone keeps no page.
	f.commitPages(1, 1, 4)
	f.commitPages(5, 6, 6)
	f.runCheckpoint()
	require.NoError(t, f.store.Hydrate(t.Context(), nil))
	require.Equal(t, f.history[2], f.files.readFile(databasePath))
}
