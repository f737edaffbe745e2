package segmentstore

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

// smallBlocks gives a short history many blocks and objects, and page 1 many blocks of its own.
var smallBlocks = UploadOptions{Level: 1, BlockSize: 700, ObjectSize: 20_000}

// newMixedHistory returns 121 transactions with images, truncations, and a rewrite at txid 61.
func newMixedHistory(pageSize int) *historytest.History {
	history := historytest.New(1, pageSize, 12)
	history.ImageInterval = 25
	history.CommitRandom(60)
	history.CommitRewrite(9)
	history.CommitRandom(60)
	return history
}

func setTransposeLimit(t *testing.T, byteCount int) {
	previous := maxTransposeBytes
	maxTransposeBytes = byteCount
	t.Cleanup(func() { maxTransposeBytes = previous })
}

func uploadLayers(t *testing.T, store objectstore.Store, records chain.Records, options UploadOptions) (layers []*Layer) {
	refs, err := UploadLayers(t.Context(), store, testTenant, records, options)
	require.NoError(t, err)
	for _, ref := range refs {
		opened, err := OpenLayer(t.Context(), store, ref)
		require.NoError(t, err)
		layers = append(layers, opened)
	}
	return layers
}

func mergeLayers(t *testing.T, store objectstore.Store, inputs []*Layer) *Layer {
	ref, err := MergeLayers(t.Context(), store, testTenant, inputs, smallBlocks)
	require.NoError(t, err)
	merged, err := OpenLayer(t.Context(), store, ref)
	require.NoError(t, err)
	return merged
}

// getPage returns a copy of a page, which is arbitrary beyond the end of state.
func getPage(t *testing.T, state historytest.State, page uint32) []byte {
	image := bytes.Repeat([]byte{0xa5}, state.PageSize())
	if page <= state.Position().PageCount {
		require.NoError(t, state.ReadPages(t.Context(), page, image))
	}
	return image
}

func requireExactLayer(t *testing.T, store objectstore.Store, l *Layer, history *historytest.History) {
	t.Helper()
	ctx, base := t.Context(), history.GetState(l.Ref.FirstTxid-1)
	require.True(t, l.Ref.Layer.Continues(base.Position()))
	require.Equal(t, history.GetState(l.Ref.FirstTxid).Position().Time, l.Ref.FirstTime)
	records, err := historytest.CollectRecords(ReadRecords(ctx, store, testTenant, l.Ref))
	require.NoError(t, err)
	require.Equal(t, historytest.RemoveHashes(history.ListRecords(l.Ref.FirstTxid-1, l.Ref.Last.Txid)), records)
	for _, object := range l.Ref.Objects {
		require.NoError(t, CheckLayerObject(ctx, store, l.Ref, object, nil))
	}
	var blocks [][]layer.Run
	for runs, err := range l.ReadBlocks(ctx, store, l.selectBlocksByTxid(0, math.MaxUint64), ReadOptions{}) {
		require.NoError(t, err)
		blocks = append(blocks, runs)
	}
	selectBlocks := func(indexes []int) (selected [][]layer.Run) {
		for _, index := range indexes {
			selected = append(selected, blocks[index])
		}
		return selected
	}
	for txid := l.Ref.FirstTxid; txid <= l.Ref.Last.Txid; txid++ {
		state := history.GetState(txid)
		position, err := l.FindTxid(ctx, store, txid)
		require.NoError(t, err)
		require.Equal(t, state.Position(), position)
		wide := slices.Concat(selectBlocks(l.Index.SelectReplayBlocks(1, position.PageCount, txid))...)
		selected := selectBlocks(l.Index.SelectBlocks(1, position.PageCount, txid))
		for page := uint32(1); page <= position.PageCount; page++ {
			isOfOtherPage := func(run layer.Run) bool { return run.Page != page }
			narrow := slices.Concat(selectBlocks(l.Index.SelectReplayBlocks(page, page, txid))...)
			images := [3][]byte{getPage(t, base, page), getPage(t, base, page), getPage(t, base, page)}
			require.NoError(t, layer.Replay(images[0], slices.DeleteFunc(narrow, isOfOtherPage), txid))
			require.NoError(t, layer.Replay(images[1], slices.DeleteFunc(slices.Clone(wide), isOfOtherPage), txid))
			for _, runs := range selected {
				require.NoError(t, layer.Apply(images[2], slices.DeleteFunc(slices.Clone(runs), isOfOtherPage), txid))
			}
			for _, image := range images {
				require.True(t, bytes.Equal(getPage(t, state, page), image), "page %d at txid %d", page, txid)
			}
		}
	}
}

func TestEveryPageAtEveryTxidIsExactBeforeAndAfterAMerge(t *testing.T) {
	for _, pageSize := range []int{512, 4096, 65536} {
		t.Run(fmt.Sprint(pageSize), func(t *testing.T) {
			setTransposeLimit(t, 40*pageSize)
			store, history := memstore.New(), newMixedHistory(pageSize)
			layers := uploadLayers(t, store, history.ReadRecords(0, 121), smallBlocks)
			require.Greater(t, len(layers), 2)
			for _, l := range append(layers, mergeLayers(t, store, layers)) {
				requireExactLayer(t, store, l, history)
			}
		})
	}
}

func TestTransactionBeyondTheMemoryLimitIsStreamedInBothDirections(t *testing.T) {
	setTransposeLimit(t, 600<<10)
	store, history := memstore.New(), newBulkHistory()
	layers := uploadLayers(t, store, history.ReadRecords(0, 41), UploadOptions{Level: 1})
	require.True(t, slices.ContainsFunc(layers, func(l *Layer) bool { return l.Ref.FirstTxid == 21 && l.Ref.Last.Txid == 21 }))
	merged := mergeLayers(t, store, layers)
	for _, txids := range [][2]chain.Txid{{0, 41}, {20, 21}, {7, 30}, {40, 41}} {
		records, err := historytest.CollectRecords(merged.ReadRecords(t.Context(), store, txids[0], txids[1]))
		require.NoError(t, err)
		require.Equal(t, historytest.RemoveHashes(history.ListRecords(txids[0], txids[1])), records)
	}
}

func TestUploadOfABulkTransactionHoldsLittleOfIt(t *testing.T) {
	const partCount, pagesPerPart = 512, 64
	store, image := memstore.New(), new(patch.Encoder).Encode(nil, nil, bytes.Repeat([]byte("page"), testPageSize/4))
	setTransposeLimit(t, 1<<20)
	var heapBytes []uint64
	records := func(yield func(chain.Record, error) bool) {
		for part := range uint32(partCount) {
			record := chain.Record{Part: part, Final: part == partCount-1, HasHashes: true}
			record.Txid, record.PageCount = 1, partCount*pagesPerPart
			for index := range uint32(pagesPerPart) {
				record.Patches = append(record.Patches, chain.PagePatch{Page: 1 + part*pagesPerPart + index, Data: image})
			}
			if part == 0 || record.Final {
				var stats runtime.MemStats
				runtime.GC()
				runtime.GC() // The second collection empties the pools of encoders.
				runtime.ReadMemStats(&stats)
				heapBytes = append(heapBytes, stats.HeapAlloc)
			}
			require.True(t, yield(record, nil))
		}
	}
	require.Greater(t, uploadLayers(t, store, records, UploadOptions{Level: 1})[0].Ref.Layer.RawBytes, int64(128<<20))
	require.Less(t, heapBytes[1], heapBytes[0]+48<<20)
}

func TestHotPageIsReadFromItsLastImage(t *testing.T) {
	store, history := memstore.New(), historytest.New(1, 512, 4)
	history.ImageInterval = 20
	for range 500 {
		history.Commit(4, 2)
	}
	index := uploadLayers(t, store, history.ReadRecords(0, 500), smallBlocks)[0].Index
	require.Greater(t, len(index.Blocks), 20)
	for txid := chain.Txid(1); txid <= 500; txid++ {
		require.LessOrEqual(t, len(index.SelectReplayBlocks(2, 2, txid)), 2)
	}
	require.Equal(t, []uint32{2}, slices.Collect(index.ListReplacedPages(1, 4)))
	require.Empty(t, index.SelectReplayBlocks(3, 4, 500))
}

func TestLayerFindsTimesAndChangedPages(t *testing.T) {
	store, history := memstore.New(), newMixedHistory(512)
	l := uploadLayers(t, store, history.ReadRecords(0, 121), smallBlocks)[0]
	for txid := chain.Txid(1); txid <= 121; txid++ {
		commitTime := history.GetState(txid).Position().Time
		for _, limit := range []chain.Time{commitTime - 1, commitTime} {
			expected := chain.Txid(121)
			for expected > 0 && history.GetState(expected).Position().Time > limit {
				expected--
			}
			position, ok, err := l.FindTime(t.Context(), store, limit)
			require.NoError(t, err)
			require.Equal(t, expected > 0, ok)
			require.Equal(t, expected, position.Txid)
		}
		for _, after := range []chain.Txid{0, txid / 2, txid - 1} {
			var expected []uint32
			for _, record := range history.ListRecords(after, txid) {
				for _, change := range record.Patches {
					expected = append(expected, change.Page)
				}
			}
			slices.Sort(expected)
			pages, err := l.ListPages(t.Context(), store, after, txid)
			require.NoError(t, err)
			require.Equal(t, slices.Compact(expected), pages)
		}
	}
}

func TestRecordsWithoutBalancedHashesMakeNoLayer(t *testing.T) {
	records := newMixedHistory(512).ListRecords(0, 9)
	withoutPatch := slices.Clone(records)
	withoutPatch[4].Patches = withoutPatch[4].Patches[1:]
	for expected, records := range map[error][]chain.Record{
		layer.ErrNoHashes:   slices.Concat(records[:4], historytest.RemoveHashes(records[4:])),
		layer.ErrUnbalanced: withoutPatch,
	} {
		store := memstore.New()
		_, err := UploadLayers(t.Context(), store, testTenant, parallel.FromSlice(records), smallBlocks)
		require.ErrorIs(t, err, expected)
		require.Empty(t, store.Keys())
	}
}

// A run keeps only the previous hash of its first patch, so one on a later patch is lost from the output.
func TestOutputThatDiffersFromItsInputIsRejected(t *testing.T) {
	store, history := memstore.New(), historytest.New(1, 512, 4)
	history.Commit(4, 2)
	history.Commit(4, 2)
	records := history.ListRecords(0, 2)
	records[1].Patches[0].PreviousHash = 1
	_, err := UploadLayers(t.Context(), store, testTenant, parallel.FromSlice(records), smallBlocks)
	require.ErrorIs(t, err, ErrNotEquivalent)

	inputs := slices.Concat(uploadLayers(t, store, parallel.FromSlice(records[:1]), smallBlocks),
		uploadLayers(t, store, parallel.FromSlice(records[1:]), smallBlocks))
	_, err = MergeLayers(t.Context(), store, testTenant, inputs, smallBlocks)
	require.ErrorIs(t, err, ErrNotEquivalent)
}

func TestMergeRefusesInputsThatAreDamagedOrNotConsecutive(t *testing.T) {
	setTransposeLimit(t, 20_000)
	store := memstore.New()
	layers := uploadLayers(t, store, newMixedHistory(512).ReadRecords(0, 121), smallBlocks)
	_, err := MergeLayers(t.Context(), store, testTenant, []*Layer{layers[0], layers[2]}, smallBlocks)
	require.ErrorContains(t, err, "does not continue")

	key := layers[1].Ref.Objects[0].Key
	require.NoError(t, store.Damage(key, memstore.DamageFlip))
	_, err = MergeLayers(t.Context(), store, testTenant, layers, smallBlocks)
	require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
	require.Equal(t, key, failure.From(err).Key)
}

func TestCorruptIndexIsDerivedFromTheBlocks(t *testing.T) {
	store, history := memstore.New(), newMixedHistory(512)
	intact := uploadLayers(t, store, history.ReadRecords(0, 121), smallBlocks)[0]
	last := intact.Ref.Objects[len(intact.Ref.Objects)-1]
	object, err := store.Get(t.Context(), last.Key)
	require.NoError(t, err)
	object.Data[len(object.Data)-20] ^= 1
	_, err = store.Put(t.Context(), last.Key, object.Data, objectstore.PutOptions{IfMatch: object.ETag})
	require.NoError(t, err)

	derived, err := OpenLayer(t.Context(), store, intact.Ref)
	require.NoError(t, err)
	require.Equal(t, intact, derived)
	require.True(t, failure.IsDamage(CheckLayerObject(t.Context(), store, intact.Ref, last, nil)))

	require.NoError(t, store.Damage(intact.Ref.Objects[0].Key, memstore.DamageFlip))
	_, err = OpenLayer(t.Context(), store, intact.Ref)
	require.Equal(t, last.Key, failure.From(err).Key)
}

func TestDescribedLayersEqualTheirReferencesUnlessAnObjectIsMissing(t *testing.T) {
	setTransposeLimit(t, 20_000)
	store := memstore.New()
	layers := uploadLayers(t, store, newMixedHistory(512).ReadRecords(0, 121), smallBlocks)
	merged := mergeLayers(t, store, layers).Ref
	require.Greater(t, len(merged.Objects), 2)
	var expected []segment.Ref
	for _, l := range layers {
		expected = append(expected, l.Ref)
	}
	described, err := DescribeLayers(t.Context(), store, store.Keys())
	require.NoError(t, err)
	require.ElementsMatch(t, append(expected, merged), described)

	require.NoError(t, store.Damage(merged.Objects[1].Key, memstore.DamageFlip))
	described, err = DescribeLayers(t.Context(), store, store.Keys())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, described)
}
