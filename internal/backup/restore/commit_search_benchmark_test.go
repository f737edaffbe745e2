package restore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// A tenant of 10 MB at 2,000 transactions a second has this history after 30 days.
const (
	monthGenerationCount  = 8147
	generationTxidCount   = 630_000
	archivedGenerations   = 372
	monthCommitInterval   = 500 * time.Microsecond
	generationsPerDay     = monthGenerationCount / 30
	generationWithMistake = 5000
)

// uploadBusyLayer stores the layer of one generation. Its middle commit has the summary middle.
func uploadBusyLayer(b *testing.B, store objectstore.Store, tenant chain.TenantID, base chain.Position, middle chain.Summary) segment.Ref {
	random := rand.New(rand.NewPCG(uint64(base.Txid), 0))
	usual := []chain.Summary{encodeUpdate("accounts", 1, false), encodeUpdate("events", 2, false)}
	records := func(yield func(chain.Record, error) bool) {
		record := chain.Record{Position: base, Final: true, HasHashes: true}
		for index := range generationTxidCount {
			// The truncated hash balances the checksum without a patch.
			record.Txid, record.Time, record.TruncatedHash = record.Txid+1, record.Time.Add(monthCommitInterval), random.Uint64N(100)
			record.Checksum = chain.Checksum{Hi: random.Uint64(), Lo: record.Checksum.Lo - record.TruncatedHash}
			if record.Summary = usual[random.IntN(2)]; index == generationTxidCount/2 {
				record.Summary = middle
			}
			if !yield(record, nil) {
				return
			}
		}
	}
	refs, err := segmentstore.UploadLayers(b.Context(), store, tenant, records, segmentstore.UploadOptions{Level: 3})
	require.NoError(b, err)
	require.Len(b, refs, 1)
	return refs[0]
}

// BenchmarkSearchOfAMonth searches the archives of 5 billion commits, with an empty cache and the latency of S3. Only the
// layers that a search must read exist: one a day has a schema change, and one has the only large commit.
func BenchmarkSearchOfAMonth(b *testing.B) {
	b.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	store := emulatortest.Start(b, emulator.ProfileS3, 1).OpenClient(b, objectstore.Options{})
	m := &manifest.Manifest{Tenant: chain.NewTenantID(), Name: "shop", PageSize: 4096}
	position := chain.Position{Time: chain.Now(), PageCount: 2500}
	template := uploadBusyLayer(b, store, m.Tenant, position, encodeUpdate("events", 2, false))
	var archiveBytes int64
	for index := range monthGenerationCount {
		ref := template
		ref.FirstTxid, ref.FirstTime = position.Txid+1, position.Time.Add(monthCommitInterval)
		ref.Last.Txid, ref.Last.Time = position.Txid+generationTxidCount, position.Time.Add(generationTxidCount*monthCommitInterval)
		ref.Objects = []chain.ObjectRef{chain.NewObjectRef(segment.NewKey(m.Tenant, ref.FirstTxid), nil)}
		if index == generationWithMistake {
			ref = uploadBusyLayer(b, store, m.Tenant, position, encodeUpdate("customers", 100_000, false))
		} else if index%generationsPerDay == generationsPerDay-1 {
			ref = uploadBusyLayer(b, store, m.Tenant, position, encodeUpdate("events", 0, true))
		}
		id := fmt.Sprintf("%032d", index)
		m.Generations = append(m.Generations, manifest.Generation{
			ID: id, Parent: new(m.NewParent(id, position)), Reason: manifest.ReasonReplayCost, CreatedAt: position.Time, Base: position,
			Snapshot: &manifest.Snapshot{Chunks: append(ref.Objects[:1:1], ref.Objects[0], ref.Objects[0], ref.Objects[0])}, Segments: []segment.Ref{ref},
		})
		if position = ref.Last; len(m.Generations) == archivedGenerations {
			archive, err := catalog.WriteArchive(b.Context(), store, m.Tenant, m.Generations)
			require.NoError(b, err)
			m.Archives, m.Generations, archiveBytes = append(m.Archives, archive), nil, archiveBytes+archive.Copies[0].Size
		}
	}
	m.Compacted = position
	for _, search := range []struct {
		name          string
		filter        commitlog.Filter
		expectedCount int
	}{
		{"no_match", commitlog.Filter{Table: "absent"}, 0},
		{"min_rows", commitlog.Filter{MinRows: 1000}, 1},
		{"table", commitlog.Filter{Table: "customers"}, 1},
		{"schema_changed", commitlog.Filter{IsSchemaChanged: new(true)}, 30},
	} {
		b.Run(search.name, func(b *testing.B) {
			for b.Loop() {
				found, _, err := searchAllPages(b.Context(), NewReader(store, m, nil), newFullQuery(search.filter), position.Txid)
				require.NoError(b, err)
				require.Len(b, found.Commits, search.expectedCount)
			}
			b.ReportMetric(float64(archiveBytes)/1e6, "archive-MB")
		})
	}
}
