package register_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestOverwriteExceedsMinRevisionWithOrWithoutAStoredValue(t *testing.T) {
	store, stored := memstore.New(), register.Value{}
	for _, minRevision := range []uint64{40, 80} {
		_, err := register.Overwrite(t.Context(), store, key, stored, minRevision, []byte("copied"))
		require.NoError(t, err)
		stored, err = register.Read(t.Context(), store, key)
		require.NoError(t, err)
		require.Greater(t, stored.Revision, minRevision)
	}
}
