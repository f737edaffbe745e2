package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestUnreadableHolderDoesNotFreeItsNameAndIsReplaced(t *testing.T) {
	for _, action := range []string{memstore.DamageUnreadable, memstore.DamageMetadata} {
		ctx, store, id := t.Context(), memstore.New(), chain.NewTenantID()
		require.NoError(t, catalog.RecordHolder(ctx, store, "orders", id))
		expected, err := store.Get(ctx, catalog.HolderKey("orders"))
		require.NoError(t, err)
		require.NoError(t, store.Damage(catalog.HolderKey("orders"), action))
		_, err = catalog.ResolveName(ctx, store, "orders")
		require.ErrorIs(t, err, objectstore.ErrUnreadable)

		require.NoError(t, catalog.RecordHolder(ctx, store, "orders", id))
		actual, err := store.Get(ctx, catalog.HolderKey("orders"))
		require.NoError(t, err)
		require.Equal(t, expected.Data, actual.Data)
	}
}
