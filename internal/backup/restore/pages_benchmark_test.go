package restore

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/blockcache"
)

var layerCount = flag.Int("layers", 64, "number of segments of BenchmarkLayers")

// BenchmarkLayers reads one history as txid-major segments and as layers, always with an empty cache.
func BenchmarkLayers(b *testing.B) {
	f := newEmulatedFixture(b, *databaseMebibytes)
	f.ImageInterval = 2000
	pageCount, random := int(f.GetHead().PageCount), rand.New(rand.NewPCG(1, 2))
	skewed := rand.NewZipf(random, 1.1, 1, uint64(pageCount-1))
	for index := range *transactionCount {
		f.Commit(pageCount, 1, 1+index/20%pageCount, 1+int(skewed.Uint64()*7919)%pageCount, 1+random.IntN(pageCount))
	}
	head := f.GetHead().Txid
	for _, form := range []string{"txid_major", "layers"} {
		f.manifest.CurrentGeneration().Segments = nil
		for part := range chain.Txid(*layerCount) {
			if through := head * (part + 1) / chain.Txid(*layerCount); form == "layers" {
				f.addLayers(through, 0)
			} else {
				f.addSegment(through, false)
			}
		}
		runRestoreBenchmark(b, "restore_"+form, f, chain.AtTxid(head), false)
	}
	for _, reads := range []struct {
		name                   string
		pageCount, concurrency int
	}{{"hydration", 2048, 16}, {"scan", 1, 1}} {
		b.Run(reads.name, func(b *testing.B) {
			b.SetBytes(int64(pageCount) * 4096)
			for b.Loop() {
				readDatabase(b, f.requirePages(head-1, PageOptions{Cache: blockcache.New(512 << 20)}), reads.pageCount,
					reads.concurrency)
			}
		})
	}
}

func readDatabase(b *testing.B, pages *Pages, pagesPerRead, concurrency int) {
	var readers errgroup.Group
	for readerIndex := range concurrency {
		readers.Go(func() (err error) {
			buffer, pageCount := make([]byte, pagesPerRead*4096), int(pages.Position().PageCount)
			for start := readerIndex * pagesPerRead; start < pageCount &&
				err == nil; start += concurrency * pagesPerRead {
				err = pages.ReadPages(b.Context(), uint32(start+1), buffer[:min(pagesPerRead, pageCount-start)*4096])
			}
			return err
		})
	}
	require.NoError(b, readers.Wait())
}
