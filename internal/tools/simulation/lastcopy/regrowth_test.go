package lastcopy

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestRegrownForkFromWithinALayerIsReconstructibleIfAndOnlyIfItRestores(t *testing.T) {
	const pageSize, pageCount, forkTxid = 512, 12, 3
	ctx, store, sourceID, forkID := t.Context(), memstore.New(), chain.NewTenantID(), chain.NewTenantID()
	history := historytest.New(1, pageSize, pageCount)
	history.ImageInterval = 1
	createManifest := func(tenant chain.TenantID, generation manifest.Generation) *manifest.Manifest {
		created, err := catalog.CreateManifest(ctx, store, &manifest.Manifest{
			Tenant: tenant, Name: "shop", PageSize: pageSize, Compacted: history.GetHead(), Generations: []manifest.Generation{generation},
		})
		require.NoError(t, err)
		return created.Manifest
	}
	uploaded, err := snapshot.Upload(ctx, store, sourceID, "first", history.GetState(0), snapshot.Options{})
	require.NoError(t, err)
	first := manifest.Generation{ID: "first", Base: history.GetHead(), Snapshot: &uploaded}
	for _, pageCounts := range [][]int{{pageCount}, {1}, {1, 1}} {
		after := history.GetHead().Txid
		for _, count := range pageCounts {
			history.CommitRewrite(count)
		}
		refs, err := segmentstore.UploadLayers(ctx, store, sourceID, history.ReadRecords(after, history.GetHead().Txid),
			segmentstore.UploadOptions{Level: 1, BlockSize: 2048})
		require.NoError(t, err)
		first.Segments = append(first.Segments, refs...)
	}
	source := createManifest(sourceID, first)

	history = history.Fork(1, forkTxid)
	base := history.GetHead()
	history.Commit(pageCount)
	ref, err := segmentstore.Upload(ctx, store, forkID, history.ReadRecords(forkTxid, forkTxid+1), segmentstore.UploadOptions{})
	require.NoError(t, err)
	fork := createManifest(forkID, manifest.Generation{
		ID: "fork", Base: base, Parent: new(source.NewParent("first", base)), IsShared: true, Segments: []segment.Ref{ref},
	})

	key := first.Segments[0].Objects[0].Key
	intact, err := store.Get(ctx, key)
	require.NoError(t, err)
	damaged, blockSizes := bytes.Clone(intact.Data), findBlocks(intact.Data)
	offsets := slices.Sorted(maps.Keys(blockSizes))
	damaged[offsets[1]+blockSizes[offsets[1]]/2] ^= 0xff
	_, err = store.Put(ctx, key, damaged, objectstore.PutOptions{})
	require.NoError(t, err)
	require.Positive(t, compareWithRestores(t, store, key, source, fork))
}
