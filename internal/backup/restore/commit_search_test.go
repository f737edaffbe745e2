package restore

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func newFullQuery(filter commitlog.Filter) CommitQuery {
	return CommitQuery{ToTxid: math.MaxInt64, ToTime: math.MaxInt64, Filter: filter, Limit: 1000, IncludesSources: true}
}

func encodeUpdate(table string, rowCount uint64, isSchemaChanged bool) chain.Summary {
	tables := []commitlog.Table{{Name: table, RowCounts: commitlog.RowCounts{Updated: rowCount}}}
	return chain.Summary{Changes: commitlog.Changes{IsSchemaChanged: isSchemaChanged, HasRowCounts: true, Tables: tables}.Encode(), PageCount: 3}
}

// addSmallBlockLayer extends the current generation to through, with 5 transactions in each table block.
func (f *fixture) addSmallBlockLayer(through chain.Txid) segment.Ref {
	generation := f.manifest.CurrentGeneration()
	refs, err := segmentstore.UploadLayers(f.t.Context(), f.store, f.manifest.Tenant,
		f.ReadRecords(generation.End().Txid, through), segmentstore.UploadOptions{Level: 1, BlockSize: 100})
	require.NoError(f.t, err)
	generation.Segments, f.manifest.Compacted = append(generation.Segments, refs...), refs[len(refs)-1].Last
	f.saveManifest()
	return refs[0]
}

// searchAllPages returns the commits and lost ranges of every page of query, and the number of pages.
func searchAllPages(ctx context.Context, reader *Reader, query CommitQuery, head chain.Txid) (whole CommitPage, pageCount int, _ error) {
	for query.ToTxid = min(query.ToTxid, head); query.FromTxid <= query.ToTxid; pageCount++ {
		page := NewCommitPage(query)
		if err := reader.SearchCommits(ctx, page, head); err != nil {
			return whole, pageCount, err
		}
		if page.NextTxid <= query.FromTxid || len(page.Commits) > query.Limit {
			return whole, pageCount, fmt.Errorf("the page from txid %d has %d commits and ends at %d", query.FromTxid, len(page.Commits), page.NextTxid)
		}
		whole.Commits, whole.Lost, query.FromTxid = append(whole.Commits, page.Commits...), append(whole.Lost, page.Lost...), page.NextTxid
	}
	return whole, pageCount, nil
}

func TestSearchEqualsAScanOfEveryKindOfHistory(t *testing.T) {
	const forkTxid, headTxid = 560, 640
	describe := func(txid chain.Txid) chain.Summary {
		if txid < 30 || txid%151 == 0 {
			return chain.Summary{}
		}
		random := rand.New(rand.NewPCG(uint64(txid), 0))
		return encodeUpdate([]string{"common", "Rare"}[random.IntN(30)/29], 1<<(random.IntN(12)*random.IntN(12)/12), random.IntN(60) == 0)
	}
	history := historytest.New(1, 512, 4)
	history.DescribeCommit = describe
	source := newFixture(t, memstore.New(), history)
	source.CommitRandom(600)
	source.addSmallBlockLayer(20)
	source.addSmallBlockLayer(400) // more blocks than one page reads of a layer
	source.startGeneration(400)
	source.addSegment(430, false)
	source.startGeneration(430)
	source.archiveOldestGeneration()
	source.archiveOldestGeneration()
	source.addSmallBlockLayer(500)
	source.shipPack(500, 530)
	source.changeOwner(530)
	source.shipBulk(531)
	source.shipPack(531, 600)
	fork := source.forkTenant(forkTxid)
	fork.DescribeCommit = describe
	fork.CommitRandom(headTxid - forkTxid)
	fork.addSmallBlockLayer(620)
	fork.shipPack(620, headTxid)

	random, matchCount := rand.New(rand.NewPCG(2, 0)), 0
	for range 400 {
		query := newFullQuery(commitlog.Filter{
			Table: []string{"", "", "rare"}[random.IntN(3)], IsSchemaChanged: []*bool{nil, nil, new(true), new(false)}[random.IntN(4)],
			MinRows: []uint64{0, 0, 8, 256}[random.IntN(4)], SkipsUncounted: random.IntN(2) == 0,
		})
		query.Limit, query.IncludesSources = []int{3, 50, 1000}[random.IntN(3)], random.IntN(8) > 0
		first := chain.Txid(random.IntN(headTxid))
		last := min(headTxid, first+chain.Txid(random.IntN(300)))
		switch random.IntN(3) {
		case 0:
			query.FromTxid, query.ToTxid = first, last
		case 1:
			query.FromTime, query.ToTime = fork.getPosition(first).Time+chain.Time(random.IntN(2)), fork.getPosition(last).Time
		}
		var expected []Commit
		for txid := max(query.FromTxid, 1); txid <= min(query.ToTxid, headTxid); txid++ {
			commit := Commit{Txid: txid, Time: fork.getPosition(txid).Time, Summary: describe(txid)}
			if txid <= forkTxid {
				commit.SourceName = source.manifest.Name
			}
			if commit.Time >= query.FromTime && commit.Time <= query.ToTime && query.Filter.Matches(commit.Summary.Changes) &&
				(query.IncludesSources || txid > forkTxid) {
				expected = append(expected, commit)
			}
		}
		found, _, err := searchAllPages(t.Context(), fork.openReader(), query, headTxid)
		require.NoError(t, err, "%+v", query)
		require.Equal(t, expected, found.Commits, "%+v", query)
		require.Empty(t, found.Lost)
		matchCount += len(expected)
	}
	require.Greater(t, matchCount, 5000)
}

// newSearchFixture has 10 layers of 50 transactions. Only txid 333 changes the table "rare", 1,000 rows, or the schema.
func newSearchFixture(t *testing.T, store objectstore.Store) (f *fixture, layers []segment.Ref) {
	history := historytest.New(1, 512, 4)
	history.DescribeCommit = func(txid chain.Txid) chain.Summary {
		if txid == 333 {
			return encodeUpdate("rare", 1000, true)
		}
		return encodeUpdate("common", 2, false)
	}
	f = newFixture(t, store, history)
	f.CommitRandom(500)
	for through := chain.Txid(50); through <= 500; through += 50 {
		layers = append(layers, f.addSmallBlockLayer(through))
	}
	return f, layers
}

func TestSelectiveSearchReadsOneIndexAndOneBlock(t *testing.T) {
	var readCount atomic.Int64
	f, _ := newSearchFixture(t, memstore.New())
	counted := objectstore.LimitTransfers(f.store, func(context.Context, int) error {
		readCount.Add(1)
		return nil
	})
	for _, filter := range []commitlog.Filter{{Table: "rare"}, {MinRows: 3}, {IsSchemaChanged: new(true)}} {
		readCount.Store(0)
		found, pageCount, err := searchAllPages(t.Context(), NewReader(counted, f.manifest, nil), newFullQuery(filter), 500)
		require.NoError(t, err)
		require.Len(t, found.Commits, 1)
		require.Equal(t, chain.Txid(333), found.Commits[0].Txid)
		require.Equal(t, 1, pageCount)
		require.EqualValues(t, 2, readCount.Load())
	}
}

func TestSearchNeverSkipsADamagedLayerInSilence(t *testing.T) {
	store := memstore.New()
	f, layers := newSearchFixture(t, store)
	key := layers[6].Objects[0].Key
	_, err := store.Put(t.Context(), key, []byte("damaged"), objectstore.PutOptions{})
	require.NoError(t, err)
	query := newFullQuery(commitlog.Filter{Table: "rare"})
	_, _, err = searchAllPages(t.Context(), f.openReader(), query, 500)
	require.True(t, failure.IsDamage(err), err)
	require.ErrorContains(t, err, key)

	f.manifest.Damaged = []manifest.Damage{{Key: key, Kind: manifest.KindSegment, Code: failure.ObjectCorrupt}}
	found, _, err := searchAllPages(t.Context(), NewReader(store, f.manifest, nil), query, 500)
	require.NoError(t, err)
	require.Equal(t, []chain.Range{{FromTxid: 301, ToTxid: 350}}, found.Lost)
}

func TestSearchStartsAtTheRetentionHorizon(t *testing.T) {
	f, _ := newSearchFixture(t, memstore.New())
	f.manifest.Horizon = manifest.Horizon{Txid: 100, Time: f.getPosition(120).Time + 1}
	found, _, err := searchAllPages(t.Context(), NewReader(f.store, f.manifest, nil), newFullQuery(commitlog.Filter{}), 500)
	require.NoError(t, err)
	require.Equal(t, f.findTxidAt(f.manifest.Horizon.Time)+1, found.Commits[0].Txid)
}

func TestPageEndsWithinALongLog(t *testing.T) {
	readRecords := func(yield func(chain.Record, error) bool) {
		record := chain.Record{Final: true, Summary: encodeUpdate("common", 1, false)}
		for record.Txid = 1; yield(record, nil); record.Txid++ {
			record.Time++
		}
	}
	query := newFullQuery(commitlog.Filter{Table: "rare"})
	page := NewCommitPage(query)
	require.NoError(t, page.AddRecords(readRecords))
	require.EqualValues(t, maxExtentRecordCount+1, page.NextTxid)

	page = NewCommitPage(newFullQuery(commitlog.Filter{}))
	page.Query.Limit = math.MaxInt
	require.NoError(t, page.AddRecords(readRecords))
	require.Less(t, len(page.Commits), maxExtentRecordCount, "the size of the summaries ends the page")

	query.ToTime = 50
	page = NewCommitPage(query)
	require.NoError(t, page.AddRecords(readRecords))
	require.True(t, page.IsComplete())
}
