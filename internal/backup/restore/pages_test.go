package restore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

// addLayers extends the current generation to through. A zero blockSize is the default.
func (f *fixture) addLayers(through chain.Txid, blockSize int) []segment.Ref {
	generation := f.manifest.CurrentGeneration()
	records, options := f.ReadRecords(generation.End().Txid, through),
		segmentstore.UploadOptions{Level: 1, BlockSize: blockSize}
	refs, err := segmentstore.UploadLayers(f.t.Context(), f.store, f.manifest.Tenant, records, options)
	require.NoError(f.t, err)
	generation.Segments, f.manifest.Compacted = append(generation.Segments, refs...), f.getPosition(through)
	f.saveManifest()
	f.index.DropCompacted(f.manifest.Tenant, through)
	f.saveIndex()
	return refs
}

func (f *fixture) openPages(txid chain.Txid, options PageOptions) (*Pages, error) {
	options.Cache = cmp.Or(options.Cache, blockcache.New(256<<20))
	pages, err := f.openReader().OpenPages(f.t.Context(), f.getPosition(txid), options)
	if err == nil {
		f.t.Cleanup(func() { require.NoError(f.t, pages.Close()) })
	}
	return pages, err
}

func (f *fixture) requirePages(txid chain.Txid, options PageOptions) *Pages {
	pages, err := f.openPages(txid, options)
	require.NoError(f.t, err)
	return pages
}

// readEveryPage requires that each read of pageCount pages is exact or fails, and returns the failures.
func (f *fixture) readEveryPage(pages *Pages, pageCount int) (errs []error) {
	firstPage := uint32(1)
	for expected := range slices.Chunk(f.GetState(pages.Position().Txid).Bytes(), pageCount*pages.PageSize()) {
		actual := bytes.Repeat([]byte{0xee}, len(expected))
		if err := pages.ReadPages(f.t.Context(), firstPage, actual); err != nil {
			errs = append(errs, err)
		} else if !bytes.Equal(expected, actual) {
			f.t.Fatalf("pages from %d differ at txid %d", firstPage, pages.Position().Txid)
		}
		firstPage += uint32(pageCount)
	}
	return errs
}

// commitAndStore adds random transactions in a random stored form, with a page that fills several blocks.
func (f *fixture) commitAndStore(t *rapid.T) {
	f.ImageInterval = rapid.SampledFrom([]chain.Txid{0, 3, 20}).Draw(t, "image interval")
	f.CommitRandom(rapid.IntRange(1, 8).Draw(t, "random commits"))
	pageCount := int(f.GetHead().PageCount)
	for range rapid.IntRange(0, 25).Draw(t, "commits of one page") {
		f.Commit(pageCount, min(2, pageCount))
	}
	if blockSize := rapid.SampledFrom([]int{-1, 0, 64, 700, 4096}).Draw(t, "block size"); blockSize < 0 {
		f.addSegment(f.GetHead().Txid, false)
	} else {
		f.addLayers(f.GetHead().Txid, blockSize)
	}
}

func TestEveryPageOfEveryTxidIsExactInEveryStoredForm(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		f := newFixture(outer, memstore.New(), historytest.New(rapid.Uint64().Draw(t, "seed"), 512, 20))
		f.chunkSize = rapid.SampledFrom([]int{0, 1024, 4096}).Draw(t, "chunk size")
		f.addSnapshot()
		for range rapid.IntRange(1, 4).Draw(t, "segments") {
			if f.commitAndStore(t); rapid.IntRange(0, 3).Draw(t, "fork") == 3 {
				f = f.forkTenant(chain.Txid(rapid.IntRange(int(f.manifest.OldestBase().Txid),
					int(f.GetHead().Txid)).Draw(t, "base")))
			}
		}
		cache, base := blockcache.New(rapid.SampledFrom([]int64{1 << 20, 64 << 20}).Draw(t, "cache")),
			f.manifest.OldestBase().Txid
		for txid := base; txid <= f.GetHead().Txid; txid++ {
			pages := f.requirePages(txid, PageOptions{Cache: cache})
			require.Empty(t, append(f.readEveryPage(pages, 1), f.readEveryPage(pages, 7)...))
			commitTime := f.getPosition(txid).Time
			result, err := f.openReader().Verify(outer.Context(), chain.AtTime(commitTime), Options{})
			if commitTime < f.GetHead().Time {
				require.NoError(t, err)
				require.Equal(t, f.getPosition(f.findTxidAt(commitTime)), result.Position)
			}
			f.requireChangedPages((base+txid)/2, txid)
		}
	})
}

func (f *fixture) requireChangedPages(after, through chain.Txid) {
	listPages := func(records []chain.Record) (pages []uint32) {
		for _, record := range records {
			for _, change := range record.Patches {
				pages = append(pages, change.Page)
			}
		}
		return pages
	}
	expected := listPages(f.ListRecords(after, through))
	records, err := historytest.CollectRecords(f.openReader().ReadRecords(f.t.Context(), after, through))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, listPages(records))
	actual, err := f.openReader().ListChangedPages(f.t.Context(), after, through)
	require.NoError(f.t, err)
	slices.Sort(expected)
	require.Equal(f.t, slices.Compact(expected), slices.Collect(actual))
}

// newLayeredFixture has an indexed snapshot, layers up to txids 20, 40 and 60, and a pack up to txid 70.
func newLayeredFixture(t *testing.T) (_ *fixture, store *memstore.Store, packKey string) {
	store = memstore.New()
	f := newFixture(t, store, historytest.New(1, 512, 200))
	f.chunkSize = 4096
	f.addSnapshot()
	for index := range 70 {
		f.Commit(200, 1, 2+index*7%100)
	}
	f.shipPack(0, 60)
	packKey = f.shipPack(60, 70)
	for _, through := range []chain.Txid{20, 40, 60} {
		f.addLayers(through, 256)
	}
	return f, store, packKey
}

func evictEverything(cache *blockcache.Cache) {
	for _, kind := range []blockcache.Kind{blockcache.Block, blockcache.Index} {
		cache.Add(blockcache.Key{Kind: kind}, "filler", cache.GetUsage().Capacity)
	}
}

func TestPagesOutliveTheCompactionOfTheirObjects(t *testing.T) {
	for _, keepsHashes := range []bool{true, false} {
		f, store, packKey := newLayeredFixture(t)
		cache := blockcache.New(1 << 20)
		pages := f.requirePages(65, PageOptions{Cache: cache, OnDamage: func(error, ...manifest.Damage) {
			t.Error("compaction is reported as damage")
		}})
		generation := f.manifest.CurrentGeneration()
		for _, ref := range generation.Segments {
			require.NoError(t, store.Delete(t.Context(), packKey, ref.Objects[0].Key))
		}
		if generation.Segments = nil; keepsHashes {
			f.addLayers(70, 0)
		} else {
			records := parallel.FromSlice(historytest.RemoveHashes(f.ListRecords(0, 70)))
			ref, err := segmentstore.Upload(t.Context(), store, f.manifest.Tenant, records,
				segmentstore.UploadOptions{})
			require.NoError(t, err)
			generation.Segments, f.manifest.Compacted = []segment.Ref{ref}, ref.Last
			f.saveManifest()
		}
		evictEverything(cache)
		require.Empty(t, f.readEveryPage(pages, 1))
		require.Equal(t, keepsHashes, pages.file.Load() == nil)
	}
}

func TestDamageFailsOnlyItsPagesAndNamesItsObject(t *testing.T) {
	f, store, _ := newLayeredFixture(t)
	result := f.requireExact(chain.AtTxid(70), 70)
	for _, object := range result.Objects {
		for _, action := range []string{memstore.DamageDelete, memstore.DamageFlip, memstore.DamageTruncate} {
			intact, err := store.Get(t.Context(), object.Key)
			require.NoError(t, errors.Join(err, store.Damage(object.Key, action)))
			var isReported atomic.Bool
			pages, err := f.openPages(70, PageOptions{OnDamage: func(error, ...manifest.Damage) { isReported.Store(true) }})
			errs := []error{err}
			if err == nil {
				errs = f.readEveryPage(pages, 1)
			}
			for _, err := range errs {
				require.True(t, failure.IsDamage(err), err)
				require.Equal(t, object.Key, failure.From(err).Key)
				require.ErrorContains(t, err, "generation-root")
			}
			if require.Equal(t, len(errs) > 0, isReported.Load()); object.Kind == manifest.KindSnapshot {
				require.Len(t, errs, 8)
			}
			_, err = store.Put(t.Context(), object.Key, intact.Data, objectstore.PutOptions{})
			require.NoError(t, err)
		}
	}
}

func TestPagesTakeTheParentGenerationAroundADamagedSnapshot(t *testing.T) {
	f, store, _ := newLayeredFixture(t)
	f.startGeneration(60)
	require.NoError(t, store.Damage(f.addSnapshot().ChunkList.Key, memstore.DamageFlip))
	var reportCount atomic.Int64
	options := PageOptions{OnDamage: func(error, ...manifest.Damage) { reportCount.Add(1) }}
	require.Empty(t, f.readEveryPage(f.requirePages(70, options), 1))

	f.startGeneration(60)
	chunks, err := snapshot.ListChunks(t.Context(), store, f.addSnapshot())
	require.NoError(t, errors.Join(err, store.Damage(chunks[5].Key, memstore.DamageDelete)))
	require.Empty(t, f.readEveryPage(f.requirePages(70, options), 1))
	require.EqualValues(t, 2, reportCount.Load())
}

func TestIntactObjectsOfAnotherHistoryYieldNoPage(t *testing.T) {
	uploadSnapshot := func(f *fixture, chunkSize int) {
		wrong, err := snapshot.Upload(t.Context(), f.store, f.manifest.Tenant, "other", f.GetState(1),
			snapshot.Options{ChunkSize: chunkSize})
		require.NoError(t, err)
		f.manifest.Generations[0].Snapshot = &wrong
	}
	uploadLayer := func(f *fixture, index int) {
		after := chain.Txid(20 * index)
		other := f.Fork(2, after)
		for range 20 {
			other.Commit(200, 150)
		}
		refs, err := segmentstore.UploadLayers(t.Context(), f.store, f.manifest.Tenant,
			other.ReadRecords(after, after+20),
			segmentstore.UploadOptions{Level: 1})
		require.NoError(t, err)
		f.manifest.Generations[0].Segments[index] = refs[0]
	}
	for name, replaceObject := range map[string]func(*fixture){
		"small snapshot":   func(f *fixture) { uploadSnapshot(f, 0) },
		"indexed snapshot": func(f *fixture) { uploadSnapshot(f, 4096) },
		"middle layer":     func(f *fixture) { uploadLayer(f, 1) },
		"last layer":       func(f *fixture) { uploadLayer(f, 2) },
	} {
		f, _, _ := newLayeredFixture(t)
		replaceObject(f)
		f.saveManifest()
		for _, txid := range []chain.Txid{50, 60, 70} {
			_, err := f.openPages(txid, PageOptions{})
			require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err), "%s at txid %d: %v", name, txid, err)
		}
	}
}

func TestHistoryWithoutHashesNeedsAFullRestore(t *testing.T) {
	f := newFixture(t, memstore.New(), historytest.New(1, 512, 20))
	f.OmitHashes = true
	f.addSnapshot()
	f.CommitRandom(5)
	f.shipPack(0, 5)
	_, err := f.openPages(4, PageOptions{})
	require.ErrorIs(t, err, ErrNeedsFullRestore)
	pages := f.requirePages(4, PageOptions{MayRestoreFully: true})
	require.Empty(t, f.readEveryPage(pages, 3))
	_, err = pages.file.Load().WriteAt([]byte("damage"), 0)
	require.NoError(t, err)
	require.Len(t, f.readEveryPage(pages, 1), 1)
}

// countRoundTrips returns the serial requests that action makes. It requires a synctest bubble.
func countRoundTrips(store *memstore.Store, action func()) int {
	store.SetHook(func(ctx context.Context, _ memstore.Request, apply func() error) error {
		if !contextutil.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
		return apply()
	})
	defer store.SetHook(nil)
	startTime := time.Now()
	action()
	return int(time.Since(startTime) / time.Second)
}

func TestOpeningAndPageOneTakeTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store, _ := newLayeredFixture(t)
		reader, options := f.openReader(), PageOptions{Cache: blockcache.New(64 << 20)}
		readPageOne := func() {
			pages, err := reader.OpenPages(t.Context(), f.getPosition(50), options)
			require.NoError(t, err)
			require.NoError(t, errors.Join(pages.ReadPages(t.Context(), 1, make([]byte, 512)), pages.Close()))
		}
		require.Equal(t, 2, countRoundTrips(store, readPageOne))
		require.Zero(t, countRoundTrips(store, readPageOne), "with a filled cache")
		for _, point := range []chain.Point{chain.AtTxid(50), chain.AtTime(f.getPosition(50).Time)} {
			options.Cache = blockcache.New(64 << 20)
			reader.PrefetchPoint(t.Context(), point, options)
			require.Zero(t, countRoundTrips(store, readPageOne), "after a prefetch of %s", point)
		}
	})
}

func TestScanIsReadAheadAndHydrationFillsNoCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memstore.New()
		f := newFixture(t, store, historytest.New(1, 4096, 4096))
		f.chunkSize = 1 << 20
		f.addSnapshot()
		cache := blockcache.New(256 << 20)
		pages := f.requirePages(0, PageOptions{Cache: cache})
		require.Empty(t, f.readEveryPage(pages, 1024))
		require.Less(t, cache.GetUsage().Reserved, int64(1<<20))
		require.Less(t, countRoundTrips(store, func() {
			require.Empty(t, f.readEveryPage(pages, 1))
		}), 6, "of 128 blocks")
	})
}

func TestReadaheadFollowsScatteredChildrenButNotRandomReads(t *testing.T) {
	const pageSize, childCount = 4096, 200
	interior, leaf := make([]byte, pageSize), make([]byte, pageSize)
	interior[0], interior[4] = 5, childCount
	var children []uint32
	for index, order := range rand.New(rand.NewPCG(1, 1)).Perm(childCount) {
		children = append(children, uint32(1000+order*1000))
		binary.BigEndian.PutUint16(interior[12+2*index:], uint16(1024+4*index))
		binary.BigEndian.PutUint32(interior[1024+4*index:], children[index])
	}
	countMisses := func(reads []uint32) (missCount int) {
		predictor, prefetched := &readahead{pageSize: pageSize, pageCount: 1 << 20, limitBytes: 1 << 20},
			[]pageInterval{}
		predictor.predictReads(2, interior)
		for _, number := range reads {
			if !slices.Contains(prefetched, pageInterval{number, number}) {
				missCount++
			}
			_, siblings := predictor.predictReads(number, leaf)
			prefetched = append(prefetched, siblings...)
		}
		return missCount
	}
	require.Equal(t, 4, countMisses(children))
	slices.Reverse(children)
	require.Equal(t, 4, countMisses(children))
	slices.Sort(children)
	require.Equal(t, childCount, countMisses(children))
}

func TestPointThatExpiresDuringAPageReadIsNotReportedAsDamage(t *testing.T) {
	f, store, _ := newLayeredFixture(t)
	cache := blockcache.New(1 << 20)
	pages := f.requirePages(65, PageOptions{Cache: cache, OnDamage: func(error, ...manifest.Damage) { t.Error("expiry is reported as damage") }})
	for _, ref := range f.manifest.CurrentGeneration().Segments {
		require.NoError(t, store.Delete(t.Context(), ref.Objects[0].Key))
	}
	f.manifest.DeletedAt, f.manifest.ExpiredAt, f.manifest.Generations = 1, 2, nil
	f.saveManifest()
	evictEverything(cache)
	err := pages.ReadPages(t.Context(), 1, make([]byte, pages.PageSize()))
	require.Equal(t, failure.PointExpired, failure.CodeOf(err), err)
}

func TestBaseOfANewForkThatExpiresBeforeItsPinIsNotReportedAsDamage(t *testing.T) {
	f, store, _ := newLayeredFixture(t)
	head, fork := f.manifest.Compacted, chain.NewTenantID()
	first := manifest.Generation{ID: "(new)", Parent: new(f.manifest.NewParent(f.manifest.CurrentGeneration().ID, head)), Base: head}
	f.manifest.DeletedAt, f.manifest.ExpiredAt, f.manifest.Generations = 1, 2, nil
	planBase := func() error {
		f.saveManifest()
		options := PageOptions{Cache: blockcache.New(1 << 20), Options: Options{IgnoreRetention: true}}
		_, err := NewReader(store, f.manifest, nil).NewForkReader(fork, "fork", first).PlanPages(t.Context(), head, options)
		return err
	}
	require.Equal(t, failure.PointExpired, failure.CodeOf(planBase()))

	f.manifest.Pins = []manifest.Pin{{Fork: fork, Txid: head.Txid, IsShared: true}}
	require.Equal(t, failure.ObjectMissing, failure.CodeOf(planBase()), "a pinned txid must remain")
}

func TestPagesOfAnExpiredTenantAreNotReportedAsDamage(t *testing.T) {
	f, store, _ := newLayeredFixture(t)
	head := f.manifest.Compacted
	f.manifest.DeletedAt, f.manifest.ExpiredAt, f.manifest.Generations = 1, 2, nil
	f.saveManifest()
	reader := NewReader(store, f.manifest, nil)
	options := PageOptions{Cache: blockcache.New(1 << 20), Options: Options{IgnoreRetention: true}}
	_, planErr := reader.PlanPages(t.Context(), head, options)
	_, openErr := reader.OpenPages(t.Context(), head, options)
	for _, err := range []error{planErr, openErr} {
		require.Equal(t, failure.PointExpired, failure.CodeOf(err), err)
	}
}
