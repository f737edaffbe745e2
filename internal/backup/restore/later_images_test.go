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

const layeredPageSize, layeredPageCount = 512, 12

// layeredTenant is one generation, whose segments a test appends.
type layeredTenant struct {
	*historytest.History
	t          *testing.T
	store      *memstore.Store
	id         chain.TenantID
	generation manifest.Generation
}

func newLayeredTenant(t *testing.T) *layeredTenant {
	l := &layeredTenant{History: historytest.New(1, layeredPageSize, layeredPageCount), t: t, store: memstore.New(), id: chain.NewTenantID()}
	l.ImageInterval = 1
	uploaded, err := snapshot.Upload(t.Context(), l.store, l.id, "first", l.GetState(0), snapshot.Options{})
	require.NoError(t, err)
	l.generation = manifest.Generation{ID: "first", Base: l.GetHead(), Snapshot: &uploaded}
	return l
}

// appendLayer stores a layer with one rewrite of the database for each of pageCounts.
func (l *layeredTenant) appendLayer(pageCounts ...int) {
	after := l.GetHead().Txid
	for _, pageCount := range pageCounts {
		l.CommitRewrite(pageCount)
	}
	refs, err := segmentstore.UploadLayers(l.t.Context(), l.store, l.id, l.ReadRecords(after, l.GetHead().Txid),
		segmentstore.UploadOptions{Level: 1, BlockSize: 2048})
	require.NoError(l.t, err)
	l.generation.Segments = append(l.generation.Segments, refs...)
}

// damageFirstLayer flips a byte in the middle of the first layer, and returns a reader for which txid 1 fails.
func (l *layeredTenant) damageFirstLayer() *Reader {
	ctx, key := l.t.Context(), l.generation.Segments[0].Objects[0].Key
	created, err := catalog.CreateManifest(ctx, l.store, &manifest.Manifest{
		Tenant: l.id, Name: "shop", PageSize: layeredPageSize, Compacted: l.GetHead(), Generations: []manifest.Generation{l.generation},
	})
	require.NoError(l.t, err)
	object, err := l.store.Get(ctx, key)
	require.NoError(l.t, err)
	damaged := bytes.Clone(object.Data)
	damaged[len(damaged)/2] ^= 0xff
	_, err = l.store.Put(ctx, key, damaged, objectstore.PutOptions{})
	require.NoError(l.t, err)

	reader := NewReader(l.store, created.Manifest, nil)
	_, err = reader.Verify(ctx, chain.AtTxid(1), Options{})
	require.True(l.t, failure.IsDamage(err), "%v", err)
	return reader
}

func TestImagesWithinALayerReplaceThePagesOfAnEarlierDamagedBlock(t *testing.T) {
	ctx, tenant := t.Context(), newLayeredTenant(t)
	tenant.appendLayer(layeredPageCount)
	tenant.appendLayer(layeredPageCount, layeredPageCount) // Txid 2 replaces every page, and is not the end of its layer.
	reader := tenant.damageFirstLayer()
	result, err := reader.Verify(ctx, chain.AtTxid(2), Options{})
	require.NoError(t, err)

	pages, err := reader.OpenPages(ctx, result.Position, PageOptions{Cache: blockcache.New(1 << 20)})
	require.NoError(t, err)
	defer pages.Close()
	content := make([]byte, layeredPageCount*layeredPageSize)
	require.NoError(t, pages.ReadPages(ctx, 1, content))
	require.Equal(t, tenant.GetState(2).Position().Checksum, chain.SumPages(1, content, layeredPageSize))
}

func TestRegrowthAfterTheLayersReadsNoDamagedBlockOfATruncatedPage(t *testing.T) {
	tenant := newLayeredTenant(t)
	tenant.appendLayer(layeredPageCount)
	tenant.appendLayer(1)
	tenant.Commit(layeredPageCount)
	ref, err := segmentstore.Upload(t.Context(), tenant.store, tenant.id, tenant.ReadRecords(2, 3), segmentstore.UploadOptions{})
	require.NoError(t, err)
	tenant.generation.Segments = append(tenant.generation.Segments, ref)

	result, err := tenant.damageFirstLayer().Verify(t.Context(), chain.AtTxid(3), Options{})
	require.NoError(t, err)
	require.Equal(t, tenant.GetHead(), result.Position)
}
