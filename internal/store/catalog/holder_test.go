package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestRolledBackNameMeansItsHolderWhoseManifestIsLost(t *testing.T) {
	ctx, f := t.Context(), listingFixture{t, memstore.New()}
	f.setDeletionTime(f.createTenant("orders"), 1)
	nameKeys := register.CopyKeys(catalog.NameKey("orders"))
	formerBinding, err := f.store.Get(ctx, nameKeys[0])
	require.NoError(t, err)
	successor := f.createTenant("orders")
	require.NoError(t, catalog.RecordHolder(ctx, f.store, "orders", successor))
	for copyIndex, manifestKey := range register.CopyKeys(catalog.ManifestKey(successor)) {
		require.NoError(t, f.store.Delete(ctx, manifestKey))
		_, err := f.store.Put(ctx, nameKeys[copyIndex], formerBinding.Data, objectstore.PutOptions{})
		require.NoError(t, err)
	}
	resolved, err := catalog.ResolveName(ctx, f.store, "orders")
	require.NoError(t, err)
	require.Equal(t, successor, resolved)

	_, err = catalog.FenceManifest(ctx, f.store, successor, 2)
	require.NoError(t, err)
	resolved, err = catalog.ResolveName(ctx, f.store, "orders")
	require.NoError(t, err)
	require.Equal(t, successor, resolved)
}
