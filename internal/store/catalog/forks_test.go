package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestListForksPagesThroughLiveForksAndRemovesTheEntriesOfRefusedOnes(t *testing.T) {
	f, source, refused := listingFixture{t, memstore.New()}, chain.NewTenantID(), chain.NewTenantID()
	_, err := catalog.FenceManifest(t.Context(), f.store, refused, 1)
	require.NoError(t, err)
	forks := map[string]chain.TenantID{"refused": refused, "unfinished": chain.NewTenantID()}
	for _, name := range []string{"a", "a-2", "b", "c", "deleted"} {
		forks[name] = f.createTenant(name)
	}
	f.setDeletionTime(forks["deleted"], 1)
	for name, id := range forks {
		require.NoError(t, catalog.ForkEntry{Source: source, Fork: id, Name: name}.Write(t.Context(), f.store))
	}
	keyCount := len(f.store.Keys())

	var names []string
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page, nextCursor, err := catalog.ListForks(t.Context(), f.store, source, "", cursor, 2)
		require.NoError(t, err)
		for _, fork := range page {
			require.NotEqual(t, forks["deleted"], fork.Tenant)
			names = append(names, findName(forks, fork.Tenant))
		}
		cursor = nextCursor
	}
	require.Equal(t, []string{"a-2", "a", "b", "c"}, names)
	require.Len(t, f.store.Keys(), keyCount-1)
}

func findName(tenants map[string]chain.TenantID, id chain.TenantID) string {
	for name, candidate := range tenants {
		if candidate == id {
			return name
		}
	}
	return ""
}
