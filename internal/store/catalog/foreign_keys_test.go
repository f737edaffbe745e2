package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestForeignKeysAreNotNames(t *testing.T) {
	store := memstore.New()
	for _, key := range []string{"README.txt", "a copy/index.0", "a/index.0", "a/notes.txt", "b/index.1"} {
		_, err := store.Put(t.Context(), namePrefix+key, []byte("content"), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	for after, expected := range map[string][]string{"": {"a", "b"}, "a": {"b"}} {
		names, err := ListNames(t.Context(), store, after, 10)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
}
