package compaction

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

const benchmarkPageSize = 4096

// syntheticDatabase has half-compressible pages. Each transaction changes 48 bytes in four random pages.
type syntheticDatabase struct {
	content  []byte
	position chain.Position
	random   *rand.ChaCha8
}

func newSyntheticDatabase(byteCount int) *syntheticDatabase {
	d := &syntheticDatabase{content: make([]byte, byteCount), random: rand.NewChaCha8([32]byte{})}
	for page := range slices.Chunk(d.content, benchmarkPageSize) {
		for row := range slices.Chunk(page, 64) {
			_, _ = d.random.Read(row[:32])
		}
		d.position.PageCount++
		d.position.Checksum = d.position.Checksum.Add(chain.HashPage(d.position.PageCount, page))
	}
	return d
}

func (d *syntheticDatabase) Position() chain.Position { return d.position }
func (d *syntheticDatabase) PageSize() int            { return benchmarkPageSize }

func (d *syntheticDatabase) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	copy(buffer, d.content[int(firstPage-1)*benchmarkPageSize:])
	return nil
}

func (d *syntheticDatabase) commitTransactions(count int) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		var encoder patch.Encoder
		random, previous, quarter := rand.New(d.random), make([]byte, benchmarkPageSize), d.position.PageCount/4
		for range count {
			record := chain.Record{Final: true, HasHashes: true}
			for index := range uint32(4) {
				number := 1 + index*quarter + random.Uint32N(quarter)
				page := d.content[int(number-1)*benchmarkPageSize:][:benchmarkPageSize]
				copy(previous, page)
				_, _ = d.random.Read(page[random.IntN(benchmarkPageSize-48):][:48])
				delta := chain.HashPage(number, page).Sub(chain.HashPage(number, previous))
				d.position.Checksum = d.position.Checksum.Add(delta)
				record.Patches = append(record.Patches, chain.PagePatch{Page: number, Data: encoder.Encode(nil, previous, page), HashDelta: delta.Lo})
			}
			d.position.Txid++
			if record.Position = d.position; !yield(record, nil) {
				return
			}
		}
	}
}

// BenchmarkRestoreAtReplayBudget times a restore of the base, and of the most
// expensive point of a generation that has just exceeded its replay budget.
func BenchmarkRestoreAtReplayBudget(b *testing.B) {
	const transactionsPerSegment = 65_000
	for _, mebibytes := range []int{2, 32, 1024} {
		b.Run(fmt.Sprintf("%dMiB", mebibytes), func(b *testing.B) {
			ctx, store, d := b.Context(), memstore.New(), newSyntheticDatabase(mebibytes<<20)
			base, err := snapshot.Upload(ctx, store, chain.TenantID{}, "root", d, snapshot.Options{})
			require.NoError(b, err)
			m := &manifest.Manifest{PageSize: benchmarkPageSize, Compacted: d.position, Generations: []manifest.Generation{{ID: "root", Base: d.position, Snapshot: &base}}}
			writer := Writer{Store: store}
			for !ExceedsReplayBudget(m) {
				refs, err := writer.WriteSegments(ctx, 1, d.commitTransactions(transactionsPerSegment), m.Compacted.Txid+transactionsPerSegment)
				require.NoError(b, err)
				require.NoError(b, AppendSegments(m, refs))
			}
			measureRestore := func(txid chain.Txid) float64 {
				start := time.Now()
				_, err := restore.NewReader(store, m, nil).ToFile(ctx, chain.AtTxid(txid), filepath.Join(b.TempDir(), "restored"), restore.Options{})
				require.NoError(b, err)
				return time.Since(start).Seconds()
			}
			for b.Loop() {
				b.ReportMetric(measureRestore(0), "base-s")
				b.ReportMetric(measureRestore(m.Compacted.Txid-1), "worst-s")
			}
			b.ReportMetric(float64(m.Compacted.Txid), "txn/generation")
		})
	}
}
