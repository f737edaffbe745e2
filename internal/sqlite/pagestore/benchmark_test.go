package pagestore

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	benchmarkPageSize  = 4096
	benchmarkPageCount = 1 << 30 / benchmarkPageSize
)

func rewriteDatabase(b *testing.B, store *Store, pageCount uint32) {
	_, _, err := writeBulkPages(b, store, pageCount).Commit(context.Background())
	require.NoError(b, err)
	require.NoError(b, store.Checkpoint(b.Context()))
}

func openFilledStore(b *testing.B, pageCount uint32) *Store {
	store := openZeroedStore(b, benchmarkPageSize, 1, discardingLog{})
	disk := resource.NewMeteredPool(resource.Disk, resource.Meter{
		ReadFree: func() (int64, error) { return vfs.OS.ReadFreeBytes(store.directory.path) },
	})
	store.space.writer, store.space.checkpoint = disk.NewReservation("tenant"), disk.NewReservation("tenant")
	rewriteDatabase(b, store, pageCount)
	return store
}

// commitSmallTransaction changes 64 bytes in each of two hot and three random pages.
func commitSmallTransaction(b *testing.B, store *Store, buffer []byte) {
	transaction, err := store.BeginWrite(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	count := transaction.PageCount()
	for _, page := range []uint32{1, count, 1 + rand.N(count), 1 + rand.N(count), 1 + rand.N(count)} {
		err = errors.Join(err, transaction.ReadPage(context.Background(), page, buffer))
		for offset := 1000; offset < 1064; offset += 8 {
			binary.LittleEndian.PutUint64(buffer[offset:], rand.Uint64())
		}
		err = errors.Join(err, transaction.WritePage(page, buffer))
	}
	if _, _, commitErr := transaction.Commit(context.Background()); err != nil || commitErr != nil {
		b.Fatal(err, commitErr)
	}
}

func BenchmarkSmallCommitInMemory(b *testing.B) {
	store, buffer := openFilledStore(b, 4096), make([]byte, benchmarkPageSize)
	b.ReportAllocs()
	for b.Loop() {
		commitSmallTransaction(b, store, buffer)
	}
}

func BenchmarkReadPageFromFile(b *testing.B) {
	view, buffer := openFilledStore(b, 4096).BeginRead(), make([]byte, benchmarkPageSize)
	b.ReportAllocs()
	for b.Loop() {
		if err := view.ReadPages(context.Background(), 1+rand.Uint32N(4096), buffer); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkBulkRewriteAndCheckpoint(b *testing.B) {
	store := openFilledStore(b, benchmarkPageCount/4)
	b.SetBytes(benchmarkPageCount / 4 * benchmarkPageSize)
	for b.Loop() {
		rewriteDatabase(b, store, benchmarkPageCount/4)
	}
}

func BenchmarkVerify(b *testing.B) {
	store := openFilledStore(b, benchmarkPageCount/4)
	b.SetBytes(benchmarkPageCount / 4 * benchmarkPageSize)
	for b.Loop() {
		require.NoError(b, store.Verify(b.Context()))
	}
}

// BenchmarkCommitLatencyDuringCheckpoints offers 2,000 transactions a second to
// a 1 GiB database and group-commits them to a log file on the same disk.
// Latency runs from a transaction's scheduled time to the end of its fsync.
func BenchmarkCommitLatencyDuringCheckpoints(b *testing.B) {
	const interval, transactionCount = time.Second / 2000, 24_000
	store, buffer := openFilledStore(b, benchmarkPageCount), make([]byte, benchmarkPageSize)
	logFile, err := os.Create(filepath.Join(b.TempDir(), "log"))
	require.NoError(b, err)
	defer logFile.Close()
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		for doneCount := 0; doneCount < transactionCount; {
			time.Sleep(time.Duration(doneCount)*interval - time.Since(start))
			dueCount := min(transactionCount, int(time.Since(start)/interval)+1)
			for range dueCount - doneCount {
				commitSmallTransaction(b, store, buffer)
			}
			_, err := logFile.Write(buffer[:512])
			require.NoError(b, errors.Join(err, logFile.Sync()))
			for ; doneCount < dueCount; doneCount++ {
				latencies = append(latencies, time.Since(start)-time.Duration(doneCount)*interval)
			}
		}
	}
	slices.Sort(latencies)
	for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)))].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(store.Stats().Checkpoints-1), "checkpoints")
	b.ReportMetric(float64(store.Stats().WriterWaits), "writer-waits")
}

// BenchmarkOpen reads the 4 MiB of hashes of a 1 GiB database from the kernel's cache.
func BenchmarkOpen(b *testing.B) {
	store := openZeroedStore(b, benchmarkPageSize, benchmarkPageCount, nil)
	require.NoError(b, store.Close())
	for b.Loop() {
		reopened, err := Open(store.directory.path, Options{})
		require.NoError(b, err)
		require.NoError(b, reopened.Close())
	}
}

func BenchmarkInstallAndOpenSparse60GB(b *testing.B) {
	directoryPath := b.TempDir()
	for b.Loop() {
		require.NoError(b, InstallSparse(vfs.OS, directoryPath, benchmarkPageSize,
			chain.Position{PageCount: 60 * benchmarkPageCount}))
		store, err := Open(directoryPath, Options{})
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}

// BenchmarkHydrate takes 1 GiB from memory, so the disk is the limit.
func BenchmarkHydrate(b *testing.B) {
	base := newMemoryBase(generateBytes(rand.New(rand.NewPCG(1, 2)), benchmarkPageCount*benchmarkPageSize),
		benchmarkPageSize)
	options := Options{OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return base, nil }}
	directoryPath := b.TempDir()
	b.SetBytes(int64(len(base.content)))
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, InstallSparse(vfs.OS, directoryPath, benchmarkPageSize, base.position))
		store, err := Open(directoryPath, options)
		require.NoError(b, err)
		b.StartTimer()
		require.NoError(b, errors.Join(store.Hydrate(b.Context(), nil), store.Close()))
	}
}
