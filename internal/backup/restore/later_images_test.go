package restore

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestImagesWithinALayerReplaceThePagesOfAnEarlierDamagedBlock(t *testing.T) {
	const pageSize, pageCount = 512, 12
	ctx, store, tenant := t.Context(), memstore.New(), chain.NewTenantID()
	history := historytest.New(1, pageSize, pageCount)
	history.ImageInterval = 1
	uploaded, err := snapshot.Upload(ctx, store, tenant, "first", history.GetState(0), snapshot.Options{})
	require.NoError(t, err)
	first := manifest.Generation{ID: "first", Base: history.GetHead(), Snapshot: &uploaded}
	// Txid 2 replaces every page, and is not the end of its layer.
	for _, transactionCount := range []int{1, 2} {
		after := history.GetHead().Txid
		for range transactionCount {
			history.CommitRewrite(pageCount)
		}
		refs, err := segmentstore.UploadLayers(ctx, store, tenant, history.ReadRecords(after, history.GetHead().Txid),
			segmentstore.UploadOptions{Level: 1, BlockSize: 2048})
		require.NoError(t, err)
		first.Segments = append(first.Segments, refs...)
	}
	created, err := catalog.CreateManifest(ctx, store, &manifest.Manifest{
		Tenant: tenant, Name: "shop", PageSize: pageSize, Compacted: history.GetHead(), Generations: []manifest.Generation{first},
	})
	require.NoError(t, err)
	key := first.Segments[0].Objects[0].Key
	object, err := store.Get(ctx, key)
	require.NoError(t, err)
	damaged := bytes.Clone(object.Data)
	damaged[len(damaged)/2] ^= 0xff
	_, err = store.Put(ctx, key, damaged, objectstore.PutOptions{})
	require.NoError(t, err)

	reader := NewReader(store, created.Manifest, nil)
	_, err = reader.Verify(ctx, chain.AtTxid(1), Options{})
	require.True(t, failure.IsDamage(err), "%v", err)
	result, err := reader.Verify(ctx, chain.AtTxid(2), Options{})
	require.NoError(t, err)

	pages, err := reader.OpenPages(ctx, result.Position, PageOptions{Cache: blockcache.New(1 << 20)})
	require.NoError(t, err)
	defer pages.Close()
	content := make([]byte, pageCount*pageSize)
	require.NoError(t, pages.ReadPages(ctx, 1, content))
	require.Equal(t, history.GetState(2).Position().Checksum, chain.SumPages(1, content, pageSize))
}
