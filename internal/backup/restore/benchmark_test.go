package restore

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

var (
	databaseMebibytes = flag.Int("database-mib", 1024, "database size of the benchmarks")
	transactionCount  = flag.Int("transactions", 1_000_000, "history length of BenchmarkReplay")
)

// newEmulatedFixture returns a tenant with a snapshot on an emulator with profile s3.
func newEmulatedFixture(b *testing.B, mebibytes int) *fixture {
	b.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	store := emulatortest.Start(b, emulator.ProfileS3, 1).OpenClient(b, objectstore.Options{})
	f := newFixture(b, store, historytest.New(1, 4096, mebibytes*256))
	f.DiscardStates = true
	f.addSnapshot()
	return f
}

func runRestoreBenchmark(b *testing.B, name string, f *fixture, point chain.Point, writesFile bool) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(int64(f.GetHead().PageCount) * 4096)
		for b.Loop() {
			if !writesFile {
				_, err := f.openReader().Verify(b.Context(), point, Options{})
				require.NoError(b, err)
				continue
			}
			_, err := f.openReader().ToFile(b.Context(), point, f.output, Options{})
			b.StopTimer()
			require.NoError(b, err)
			require.NoError(b, os.Remove(f.output))
			b.StartTimer()
		}
	})
}

func BenchmarkSnapshot(b *testing.B) {
	f := newEmulatedFixture(b, *databaseMebibytes)
	b.SetBytes(int64(*databaseMebibytes) << 20)
	for b.Loop() {
		f.startGeneration(0)
		f.addSnapshot()
	}
	b.ReportMetric(float64(*databaseMebibytes<<20)/float64(f.manifest.CurrentGeneration().Snapshot.StoredBytes), "ratio")
}

func BenchmarkRestore(b *testing.B) {
	f := newEmulatedFixture(b, *databaseMebibytes)
	runRestoreBenchmark(b, "verify", f, chain.Point{}, false)
	runRestoreBenchmark(b, "file", f, chain.Point{}, true)
}

func BenchmarkSmallTenant(b *testing.B) {
	f := newEmulatedFixture(b, 10)
	runRestoreBenchmark(b, "snapshot", f, chain.AtTxid(0), true)
	for txid := range chain.Txid(300) {
		f.Commit(2560, 1, 2+int(txid))
		f.shipPack(txid, txid+1)
	}
	f.saveIndex()
	runRestoreBenchmark(b, "300_pieces", f, chain.Point{}, true)
}

// BenchmarkReplay replays transactions that each edit two hot pages and one skewed page.
func BenchmarkReplay(b *testing.B) {
	f := newEmulatedFixture(b, *databaseMebibytes)
	pageCount := int(f.GetHead().PageCount)
	pages := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, uint64(pageCount-1))
	for index := range *transactionCount {
		f.Commit(pageCount, 1, 1+index/20%pageCount, 1+int(pages.Uint64()*7919)%pageCount)
	}
	runRestoreBenchmark(b, "snapshot", f, chain.AtTxid(0), false)
	for _, section := range []string{"history", "merged"} {
		b.Run("upload_"+section, func(b *testing.B) {
			var storedBytes int64
			for b.Loop() {
				f.manifest.CurrentGeneration().Segments, storedBytes = nil, 0
				for part := range chain.Txid(5) {
					storedBytes += f.addSegment(f.GetHead().Txid*(part+1)/5, section == "merged").StoredBytes()
				}
			}
			b.ReportMetric(float64(storedBytes)/float64(*transactionCount), "B/txn")
		})
		runRestoreBenchmark(b, section, f, chain.AtTxid(f.GetHead().Txid), false)
	}
}
