package compaction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/layer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
)

// buildManifest returns a manifest of a 1 GiB database with one level-1 segment of each size in MiB.
func buildManifest(t *testing.T, sizes ...int64) *manifest.Manifest {
	t.Helper()
	m := &manifest.Manifest{PageSize: 4096, Generations: []manifest.Generation{{ID: "root"}}}
	for _, size := range sizes {
		txid := m.Compacted.Txid + 1
		require.NoError(t, AppendSegment(m, segment.Ref{
			Level: 1, FirstTxid: txid, Last: chain.Position{Txid: txid, PageCount: 1 << 18},
			Objects: []chain.ObjectRef{{Key: fmt.Sprint(txid), Size: size << 20}}, History: segment.Section{RawBytes: size << 20},
		}))
	}
	return m
}

func TestBatchIsBoundedByBytesGenerationBaseAndBulkPiece(t *testing.T) {
	pieces := make([]stream.Piece, 10_000)
	for index := range pieces {
		pieces[index] = stream.Piece{FirstTxid: chain.Txid(10*index + 1), LastTxid: chain.Txid(10*index + 10), Length: 1 << 20}
	}
	m := buildManifest(t)
	require.Equal(t, chain.Txid(320), PlanBatch(m, pieces, 100_000).Through)

	pieces[2].Segment = &segment.Ref{}
	require.Equal(t, chain.Txid(20), PlanBatch(m, pieces, 100_000).Through)
	m.Compacted.Txid = 20
	require.Equal(t, Batch{After: 20, Through: 30, Pieces: pieces[2:3], Bulk: pieces[2].Segment}, PlanBatch(m, pieces, 100_000))

	m.Generations = append(m.Generations, manifest.Generation{Base: chain.Position{Txid: 25}})
	require.Equal(t, Batch{After: 20, Through: 25, Pieces: pieces[2:3]}, PlanBatch(m, pieces, 100_000))
}

func TestMergeInputsAreBoundedAndLargeSegmentsMoveAlone(t *testing.T) {
	for _, testCase := range []struct {
		sizes                        []int64
		expectedCount, expectedLevel int
	}{
		{[]int64{1, 1, 1}, 0, 0},
		{[]int64{1, 1, 1, 1, 1, 1, 1, 1}, 8, 2},
		{[]int64{7, 7, 7, 7, 7, 7, 7, 7, 7, 7}, 9, TopLevel},
		{[]int64{16, 16, 16, 16, 16, 16}, 0, 0},
		{[]int64{1, 1, 5000}, 2, TopLevel},
	} {
		merge, _ := PlanMerge(buildManifest(t, testCase.sizes...), 0)
		require.Len(t, merge.Inputs, testCase.expectedCount, "%v", testCase.sizes)
		require.Equal(t, testCase.expectedLevel, merge.Level, "%v", testCase.sizes)
	}
}

func TestLargeSegmentReachesTopLevelWithoutRewrite(t *testing.T) {
	m := buildManifest(t, 16, 16, 1)
	segments := m.Generations[0].Segments
	require.Equal(t, TopLevel, segments[0].Level)
	require.Equal(t, 1, segments[2].Level)

	segments[0].Level, segments[1].Level = 2, 2
	merge, _ := PlanMerge(m, 0)
	require.Equal(t, Merge{Generation: "root", Inputs: segments[:1], Level: TopLevel}, merge)
}

func TestChangesWithOutdatedInputsAreRefused(t *testing.T) {
	m := buildManifest(t, 1, 1)
	merge, _ := PlanMerge(m.Clone(), 2)
	output := segment.Ref{FirstTxid: 1, Last: m.Compacted, Objects: []chain.ObjectRef{{Key: "output"}}}
	require.ErrorIs(t, AppendSegment(m, output), ErrStale)
	require.NoError(t, ReplaceSegments(m, merge, output, 1))
	require.Equal(t, []string{"1", "2"}, m.Garbage[0].Keys)
	require.ErrorIs(t, ReplaceSegments(m, merge, output, 1), ErrStale)
}

func TestSegmentThatPassesTheBaseOfALaterGenerationIsStale(t *testing.T) {
	m := buildManifest(t, 1)
	m.Generations = append(m.Generations, manifest.Generation{ID: "later", Base: chain.Position{Txid: 5}})
	require.ErrorIs(t, AppendSegment(m, segment.Ref{FirstTxid: 2, Last: chain.Position{Txid: 6}}), ErrStale)
	require.NoError(t, AppendSegment(m, segment.Ref{FirstTxid: 2, Last: chain.Position{Txid: 5}}))
}

func TestMergedSectionsPostponeTheNextGeneration(t *testing.T) {
	m := buildManifest(t, 500, 500, 500, 500, 500, 500)
	require.True(t, ExceedsReplayBudget(m))
	for index := range m.Generations[0].Segments {
		m.Generations[0].Segments[index].Merged = segment.Section{Size: 1, RawBytes: 1 << 20}
	}
	require.False(t, ExceedsReplayBudget(m))
}

// buildLayerManifest is buildManifest with layers.
func buildLayerManifest(t *testing.T, sizes ...int64) *manifest.Manifest {
	m := buildManifest(t, sizes...)
	for index := range sizes {
		ref := &m.Generations[0].Segments[index]
		ref.Layer, ref.History = layer.Summary{IndexSize: 1, RawBytes: ref.History.RawBytes}, segment.Section{}
	}
	return m
}

func TestLayersOfABusyTenantAreMergedOnce(t *testing.T) {
	repeatSize := func(size int64, count int) []int64 { return slices.Repeat([]int64{size}, count) }
	for name, testCase := range map[string]struct {
		sizes         []int64
		forcedTxid    chain.Txid
		expectedCount int
	}{
		"too few":            {sizes: repeatSize(12, 63)},
		"enough":             {sizes: repeatSize(12, 70), expectedCount: 64},
		"1 GiB":              {sizes: repeatSize(32, 40), expectedCount: 32},
		"merged already":     {sizes: repeatSize(768, 70), forcedTxid: 70},
		"idle":               {sizes: repeatSize(12, 8), forcedTxid: 8, expectedCount: 8},
		"idle and few":       {sizes: repeatSize(12, 7), forcedTxid: 7},
		"before a bulk load": {sizes: append(repeatSize(12, 9), 500, 12), expectedCount: 9},
	} {
		merge, _ := PlanMerge(buildLayerManifest(t, testCase.sizes...), testCase.forcedTxid)
		require.Len(t, merge.Inputs, testCase.expectedCount, name)
	}
}

func TestMergeEndsBeforeASegmentThatItCannotJoin(t *testing.T) {
	for name, change := range map[string]func(*manifest.Manifest, *segment.Ref){
		"txid order":     func(_ *manifest.Manifest, ref *segment.Ref) { ref.Layer = layer.Summary{} },
		"other checksum": func(_ *manifest.Manifest, ref *segment.Ref) { ref.Layer.BaseChecksum++ },
		"damaged":        func(m *manifest.Manifest, ref *segment.Ref) { m.Damaged = []manifest.Damage{{Key: ref.Objects[0].Key}} },
	} {
		for _, size := range []int64{1, 12} {
			m := buildLayerManifest(t, slices.Repeat([]int64{size}, 12)...)
			change(m, &m.Generations[0].Segments[9])
			merge, _ := PlanMerge(m, 0)
			require.Len(t, merge.Inputs, 9, name)
		}
	}
}

func TestLayersPostponeTheNextGeneration(t *testing.T) {
	require.False(t, ExceedsReplayBudget(buildLayerManifest(t, 5000, 5000)))
	require.True(t, ExceedsReplayBudget(buildLayerManifest(t, 6000, 6000)))
}
