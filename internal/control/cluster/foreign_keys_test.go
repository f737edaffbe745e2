package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestForeignKeysAreNotNodes(t *testing.T) {
	store := memstore.New()
	for _, key := range []string{"nodes/", "nodes/README.txt", "nodes/old/notes.txt", getRecordKey("node-1") + ".1"} {
		_, err := store.Put(t.Context(), key, []byte("content"), objectstore.PutOptions{})
		require.NoError(t, err)
	}
	nodes, err := ListNodeIDs(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []string{"node-1"}, nodes)
}
