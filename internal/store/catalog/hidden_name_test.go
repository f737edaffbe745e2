package catalog_test

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// hidingStore lists no key in a directory that ends in ".versions", as SeaweedFS does.
type hidingStore struct{ objectstore.Store }

func (s hidingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		for object, err := range s.Store.List(ctx, prefix, startAfter) {
			if !strings.Contains(object.Key, ".versions/") && !yield(object, err) {
				return
			}
		}
	}
}

func TestExistingTenantWithAReservedSuffixIsListed(t *testing.T) {
	f := listingFixture{t, memstore.New()}
	id := f.createTenant("app.versions")
	require.NoError(t, catalog.RecordHolder(t.Context(), f.store, "app.versions", id))
	tenants, _, err := catalog.ListTenants(t.Context(), hidingStore{f.store}, "", 10, false)
	require.NoError(t, err)
	if len(tenants) != 1 {
		err = fmt.Errorf("the listing has %d tenants, expected 1", len(tenants))
	}
	knownbug.ExpectFailure(t, "n301", "the listing has 0 tenants", err)
}
