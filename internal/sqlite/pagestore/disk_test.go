package pagestore

import (
	"bytes"
	"context"
	"encoding/binary"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

type discardingLog struct{}

func (discardingLog) Append(chain.Record) (chain.Time, error) { return 0, nil }

func (discardingLog) WaitDurable(context.Context, chain.Txid) error { return nil }

// openZeroedStore opens a database of pageCount zero pages on the real file system.
func openZeroedStore(t testing.TB, pageSize int, pageCount uint32, log Log) *Store {
	source, directoryPath := filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "tenant")
	require.NoError(t, os.WriteFile(source, setPageSizeField(make([]byte, pageSize), pageSize), 0o600))
	require.NoError(t, os.Truncate(source, computeDataSize(pageCount, pageSize)))
	_, err := Install(t.Context(), vfs.OS, directoryPath, source, 7, 70)
	require.NoError(t, err)
	require.NoFileExists(t, source)
	store, err := Open(directoryPath, Options{Log: log})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestInstallRejectsFilesThatAreNotWholePages(t *testing.T) {
	for expectedMessage, content := range map[string][]byte{
		"read the SQLite header": nil,
		"invalid page size 1000": setPageSizeField(make([]byte, 1000), 1000),
		"file size 700":          setPageSizeField(make([]byte, 700), 512),
	} {
		source, directoryPath := filepath.Join(t.TempDir(), "source"), t.TempDir()
		require.NoError(t, os.WriteFile(source, content, 0o600))
		_, err := Install(t.Context(), vfs.OS, directoryPath, source, 0, 0)
		require.ErrorContains(t, err, expectedMessage)
		_, err = readCheckpointedPosition(directoryPath)
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestGrowingAndShrinkingAcrossTheLockBytePage(t *testing.T) {
	pageSizes := []int{65536}
	if isLongRun {
		pageSizes = append(pageSizes, 512, 1024, 2048, 4096, 8192, 16384, 32768)
	}
	for _, pageSize := range pageSizes {
		t.Run(strconv.Itoa(pageSize), func(t *testing.T) {
			lockPage, log := uint32(1<<30/pageSize+1), &memoryLog{}
			store := openZeroedStore(t, pageSize, lockPage-2, log)
			installed, content := store.Position(), bytes.Repeat([]byte{0xab}, pageSize)
			transaction, err := store.BeginWrite(t.Context())
			require.NoError(t, err)
			require.NoError(t, transaction.WritePage(lockPage-1, content))
			require.NoError(t, transaction.WritePage(lockPage+1, content))
			grown, _, err := transaction.Commit(context.Background())
			require.NoError(t, err)
			require.NoError(t, store.Close())

			store, err = Open(store.directory.path, Options{Log: log})
			require.NoError(t, err)
			defer store.Close()
			require.Equal(t, installed, store.Position())
			require.NoError(t, store.Replay(t.Context(), iterateRecords(log.records...)))
			view, err := store.CreateSnapshotView(t.Context(), "grown")
			require.NoError(t, err)
			require.NoError(t, store.Verify(t.Context()))
			checkpointed, err := readCheckpointedPosition(store.directory.path)
			require.NoError(t, err)
			require.Equal(t, grown, checkpointed)

			transaction, err = store.BeginWrite(t.Context())
			require.NoError(t, err)
			require.NoError(t, transaction.Truncate(lockPage-2))
			shrunk, _, err := transaction.Commit(context.Background())
			require.NoError(t, err)
			require.Equal(t, installed.Checksum, shrunk.Checksum)
			require.NoError(t, store.Checkpoint(t.Context()))
			actual := make([]byte, 3*pageSize)
			require.NoError(t, view.ReadPages(context.Background(), lockPage-1, actual))
			require.Equal(t, bytes.Join([][]byte{content, content}, make([]byte, pageSize)), actual)
		})
	}
}

// writeBulkPages fills the first pageCount pages with distinct incompressible content.
func writeBulkPages(t testing.TB, store *Store, pageCount uint32) *Transaction {
	transaction, err := store.BeginWrite(t.Context())
	require.NoError(t, err)
	page := generateBytes(rand.New(rand.NewPCG(uint64(transaction.Base().Txid), 0)), store.PageSize())
	for index := uint32(0); index < pageCount && err == nil; index++ {
		binary.BigEndian.PutUint32(page, index)
		err = transaction.WritePage(index+1, page)
	}
	require.NoError(t, err)
	return transaction
}

// heapSamplingLog records the largest live heap during a multi-part commit.
type heapSamplingLog struct {
	discardingLog
	peakBytes int64
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second collection empties each sync.Pool
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (l *heapSamplingLog) Append(record chain.Record) (chain.Time, error) {
	if record.Part%500 == 0 || record.Final {
		l.peakBytes = max(l.peakBytes, measureLiveHeap())
	}
	return 0, nil
}

func TestBulkTransactionUsesBoundedMemory(t *testing.T) {
	pageCount := uint32(256 << 20 / 4096)
	if isLongRun {
		pageCount = 1536 << 20 / 4096
	}
	log, initialBytes := &heapSamplingLog{}, measureLiveHeap()
	store := openZeroedStore(t, 4096, 1, log)
	_, _, err := writeBulkPages(t, store, pageCount).Commit(context.Background())
	require.NoError(t, err)
	require.NoError(t, store.Verify(t.Context()))
	t.Logf("live heap grew by %d MiB for %d pages", (log.peakBytes-initialBytes)>>20, pageCount)
	require.Less(t, log.peakBytes-initialBytes, int64(96<<20))
}

func readCheckpointedPosition(directoryPath string) (chain.Position, error) {
	database, stored, err := openDatabase(directory{vfs.OS, directoryPath})
	database.closeFiles()
	return stored.position, err
}
