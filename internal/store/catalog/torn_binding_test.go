package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestTornFirstBindingLeavesTheNameFree(t *testing.T) {
	ctx, store := t.Context(), memstore.New()
	require.NoError(t, catalog.BindName(ctx, store, "orders", chain.NewTenantID()))
	// This is the state after a torn write of the first copy.
	keys := register.CopyKeys(catalog.NameKey("orders"))
	require.NoError(t, store.Damage(keys[0], memstore.DamageTruncate))
	require.NoError(t, store.Damage(keys[1], memstore.DamageDelete))

	_, err := catalog.ResolveName(ctx, store, "orders")
	require.Equal(t, failure.TenantNotFound, failure.CodeOf(err), err)
}
