package register_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestRollbackBetweenTwoTornWritesLeavesAValidCopy(t *testing.T) {
	store := memstore.New()
	previous := swapValue(t, store, swapValue(t, store, register.Value{}, "first"), "second")
	former, err := store.Get(t.Context(), key+".0")
	require.NoError(t, err)
	delayedWrites := map[string]func() error{key + ".0": interruptSwap(t, store, previous, "third", key+".0")}
	delayedWrites[key+".1"] = interruptSwap(t, store, previous, "fourth", key+".1")

	_, err = store.Put(t.Context(), key+".0", former.Data, objectstore.PutOptions{})
	require.NoError(t, err)
	for copyKey, applyWrite := range delayedWrites {
		if applyWrite() == nil {
			require.NoError(t, store.Damage(copyKey, memstore.DamageTruncate))
		}
	}
	_, err = register.Read(t.Context(), store, key)
	knownbug.ExpectFailure(t, "t242", "is corrupt", err)
}
