package catalog_test

import (
	"context"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// hidingStore lists no key with an element that ends in suffix. For ".versions" it sorts by path element, as SeaweedFS does.
type hidingStore struct {
	objectstore.Store
	suffix string
}

func (s hidingStore) compareKeys(a, b string) int {
	if s.suffix == ".versions" {
		return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
	}
	return strings.Compare(a, b)
}

func (s hidingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		var objects []objectstore.ObjectInfo
		for object, err := range s.Store.List(ctx, prefix, "") {
			if err != nil {
				yield(object, err)
				return
			}
			if !strings.Contains(object.Key+"/", s.suffix+"/") && s.compareKeys(object.Key, startAfter) > 0 {
				objects = append(objects, object)
			}
		}
		slices.SortFunc(objects, func(a, b objectstore.ObjectInfo) int { return s.compareKeys(a.Key, b.Key) })
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

func TestExistingTenantWithAReservedSuffixIsListed(t *testing.T) {
	f := listingFixture{t, memstore.New()}
	names := []string{
		"a.versions", "app", "app-2", "app-2.versions", "app-2__XLDIR__", "app.versions", "app.versions-2", "app.versions.versions",
		"app__XLDIR__", "app__XLDIR__-2", "app__XLDIR__-2__XLDIR__", "shop", "z.versions", "z__XLDIR__",
	}
	for _, name := range names {
		require.NoError(t, catalog.RecordHolder(t.Context(), f.store, name, f.createTenant(name)))
	}
	for _, suffix := range []string{".versions", "__XLDIR__", "none"} {
		store := hidingStore{f.store, suffix}
		slices.SortFunc(names, func(a, b string) int { return store.compareKeys(a+"/", b+"/") })
		for limit := 1; limit <= len(names); limit++ {
			var listed []string
			for after := ""; len(listed) <= len(names); {
				tenants, next, err := catalog.ListTenants(t.Context(), store, after, limit, false)
				require.NoError(t, err)
				for _, tenant := range tenants {
					listed = append(listed, tenant.Name)
				}
				if after = next; next == "" {
					break
				}
			}
			require.Equal(t, names, listed, "suffix %s, limit %d", suffix, limit)
		}
	}
}
