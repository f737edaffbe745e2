package register_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestTruncatedCopyOfAChangedRegisterIsNotTakenForATornCreation(t *testing.T) {
	store := memstore.New()
	swapValue(t, store, swapValue(t, store, register.Value{}, "first"), "second")
	require.NoError(t, store.Damage(key+".0", memstore.DamageTruncate))
	require.NoError(t, store.Delete(t.Context(), key+".1"))

	_, err := register.Read(t.Context(), store, key)
	require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
	_, err = register.Swap(t.Context(), store, key, register.Value{}, []byte("created again"))
	require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
}

func TestLatePlaceholderCostsOneCopyAndNoValue(t *testing.T) {
	for _, copyKey := range register.CopyKeys(key) {
		store := memstore.New()
		committed := swapValue(t, store, swapValue(t, store, register.Value{}, "first"), "second")
		_, err := store.Put(t.Context(), copyKey, make([]byte, 82), objectstore.PutOptions{})
		require.NoError(t, err)

		require.Equal(t, []string{copyKey}, requireData(t, store, "second").Degraded)
		swapValue(t, store, committed, "third")
		require.Empty(t, requireData(t, store, "third").Degraded)
	}
}
