package layouts_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

const (
	// transactionsPerPiece is what a tenant at 2,000 txn/s adds to a pack, and tailBytes starts a compaction.
	transactionsPerPiece = 500
	tailBytes            = 16 << 20
	pageReadCount        = 2000
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// reportCPU reports the user CPU time of work, divided by count.
func reportCPU(b *testing.B, unit string, count int, work func()) {
	runtime.GC()
	start := readCPUTime(b)
	work()
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(count), unit)
}

func selectHashes(records []chain.Record, hasHashes bool) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for _, record := range records {
			if record.HasHashes = hasHashes; !yield(record, nil) {
				return
			}
		}
	}
}

func (h *capturedHistory) measurePieces(hasHashes bool) (size int) {
	var encoder segment.InlineEncoder
	for _, records := range h.splitRecords(transactionsPerPiece) {
		encoder.Reset(chain.TenantID{})
		for record := range selectHashes(records, hasHashes) {
			encoder.Add(record)
		}
		size += len(encoder.Finish(nil))
	}
	return size
}

// layout is a history in a store. blockSize is that of its layers, or 0 for txid order.
type layout struct {
	*capturedHistory
	store     *memstore.Store
	blockSize int
	segments  []segment.Ref
}

func (l *layout) writeSegments(b *testing.B, groups [][]chain.Record) {
	options := segmentstore.UploadOptions{Level: 1, BlockSize: l.blockSize}
	for _, records := range groups {
		var err error
		refs := make([]segment.Ref, 1)
		if l.blockSize == 0 {
			refs[0], err = segmentstore.Upload(b.Context(), l.store, chain.TenantID{}, selectHashes(records, false), options)
		} else {
			refs, err = segmentstore.UploadLayers(b.Context(), l.store, chain.TenantID{}, parallel.FromSlice(records), options)
		}
		require.NoError(b, err)
		l.segments = append(l.segments, refs...)
	}
}

func (l *layout) openLayers(b *testing.B) (layers []*segmentstore.Layer) {
	for _, ref := range l.segments {
		opened, err := segmentstore.OpenLayer(b.Context(), l.store, ref)
		require.NoError(b, err)
		layers = append(layers, opened)
	}
	return layers
}

func (l *layout) mergeLayers(b *testing.B) {
	options := segmentstore.UploadOptions{Level: 3, BlockSize: l.blockSize}
	merged, err := segmentstore.MergeLayers(b.Context(), l.store, chain.TenantID{}, l.openLayers(b), options)
	require.NoError(b, err)
	l.replaceSegments(b, merged)
}

func (l *layout) replaceSegments(b *testing.B, refs ...segment.Ref) {
	for _, ref := range l.segments {
		for _, object := range ref.Objects {
			require.NoError(b, l.store.Delete(b.Context(), object.Key))
		}
	}
	l.segments = refs
}

// readPages verifies the last version of pages that random patches select, and returns the bytes that it read.
func (l *layout) readPages(b *testing.B, layers []*segmentstore.Layer, base chain.PageSource) (byteCount int) {
	random, image, last := rand.New(rand.NewPCG(1, 1)), make([]byte, base.PageSize()), l.getLast()
	for range pageReadCount {
		patches := l.records[random.IntN(len(l.records))].Patches
		page, first := patches[random.IntN(len(patches))].Page, len(layers)-1
		if page <= base.Position().PageCount {
			require.NoError(b, base.ReadPages(b.Context(), page, image))
		}
		for first > 0 && slices.Collect(layers[first].Index.ListReplacedPages(page, page)) == nil {
			first--
		}
		for _, opened := range layers[first:] {
			indexes := opened.Index.SelectReplayBlocks(page, page, last.Txid)
			for runs, err := range opened.ReadBlocks(b.Context(), l.store, indexes, segmentstore.ReadOptions{}) {
				require.NoError(b, err)
				runs = slices.DeleteFunc(runs, func(run layer.Run) bool { return run.Page != page })
				require.NoError(b, layer.Replay(image, runs, last.Txid))
			}
			for _, index := range indexes {
				byteCount += int(opened.Index.Blocks[index].Size)
			}
		}
	}
	return byteCount
}

func (l *layout) reportReads(b *testing.B, prefix string, base chain.PageSource, stored manifest.Snapshot) {
	var storedBytes, indexBytes, replayCost int64
	for _, ref := range l.segments {
		storedBytes, indexBytes = storedBytes+ref.StoredBytes(), indexBytes+ref.Layer.IndexSize
		replayCost += ref.ReplayCost()
	}
	b.ReportMetric(float64(storedBytes)/float64(*transactionCount), prefix+"B/txn")
	b.ReportMetric(float64(replayCost)/float64(*transactionCount), prefix+"cost/txn")
	m := &manifest.Manifest{PageSize: base.PageSize(), Compacted: l.getLast(), Generations: []manifest.Generation{
		{ID: "root", Base: base.Position(), Snapshot: &stored, Segments: l.segments},
	}}
	for unit, txid := range map[string]chain.Txid{"base-": 0, prefix + "restore-": l.getLast().Txid} {
		reportCPU(b, unit+"cpu-s", 1e6, func() {
			start := time.Now()
			_, err := restore.NewReader(l.store, m, nil).Verify(b.Context(), chain.AtTxid(txid), restore.Options{})
			require.NoError(b, err)
			b.ReportMetric(time.Since(start).Seconds(), unit+"s")
		})
	}
	if l.blockSize > 0 {
		layers := l.openLayers(b)
		b.ReportMetric(float64(indexBytes)/1000, prefix+"index-KB")
		reportCPU(b, prefix+"cpu-µs/page", pageReadCount, func() {
			b.ReportMetric(float64(l.readPages(b, layers, base))/1000/pageReadCount, prefix+"KB/page")
		})
	}
}

// BenchmarkLayouts reports the size and CPU time of each layout. Run it with -benchtime 1x.
func BenchmarkLayouts(b *testing.B) {
	history, store := loadHistory(b), memstore.New()
	base := history.openInitialDatabase(b).Store.BeginRead()
	defer base.Close()
	stored, err := snapshot.Upload(b.Context(), store, chain.TenantID{}, "root", base, snapshot.Options{})
	require.NoError(b, err)
	groups := history.splitRecords(*transactionCount * tailBytes / history.measurePieces(true))
	for _, hasHashes := range []bool{false, true} {
		b.Run(fmt.Sprintf("pieces/hashes=%t", hasHashes), func(b *testing.B) {
			b.ReportMetric(float64(stored.StoredBytes)/1e6, "snapshot-MB")
			reportCPU(b, "write-cpu-µs/txn", *transactionCount, func() {
				b.ReportMetric(float64(history.measurePieces(hasHashes))/float64(*transactionCount), "B/txn")
			})
		})
	}
	for _, blockSize := range []int{0, 32 << 10, 64 << 10, 128 << 10, 256 << 10} {
		b.Run(fmt.Sprintf("segments/layer_block=%d", blockSize), func(b *testing.B) {
			l := &layout{capturedHistory: history, store: store, blockSize: blockSize}
			defer l.replaceSegments(b)
			reportCPU(b, "write-cpu-µs/txn", *transactionCount, func() { l.writeSegments(b, groups) })
			b.ReportMetric(float64(len(l.segments)), "segments")
			if l.reportReads(b, "", base, stored); blockSize > 0 {
				reportCPU(b, "merge-cpu-µs/txn", *transactionCount, func() { l.mergeLayers(b) })
				l.reportReads(b, "merged-", base, stored)
			}
		})
	}
}
