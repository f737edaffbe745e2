package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// newSortedLister lists names as a store does that compares separator in place of each slash of a key.
func newSortedLister(names []string, separator string, limit int) tenantLister {
	compareNames := func(first, second string) int {
		return strings.Compare(strings.ReplaceAll(first+"/", "/", separator), strings.ReplaceAll(second+"/", "/", separator))
	}
	sorted := slices.SortedFunc(slices.Values(names), compareNames)
	return func(after string) (page []adminapi.TenantEntry, next string, _ error) {
		for _, name := range sorted {
			if len(page) == limit {
				return page, page[limit-1].Name, nil
			} else if after == "" || compareNames(name, after) > 0 {
				page = append(page, adminapi.TenantEntry{Name: name})
			}
		}
		return page, "", nil
	}
}

func TestPrefixListingIsCompleteInTheOrderOfEachStore(t *testing.T) {
	names := []string{"0", "042", "a", "a-", "a-0", "a-1", "a.", "a.0", "a.b", "a0", "a0-1", "a00", "a01", "a1", "b"}
	for store, separator := range map[string]string{"S3": "/", "SeaweedFS": "\x00"} {
		for _, limit := range []int{1, 2, 100} {
			for _, prefix := range append([]string{""}, names...) {
				var listed []string
				for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
					page, next, err := newSortedLister(names, separator, limit).listWithPrefix(cursor, prefix)
					require.NoError(t, err)
					require.True(t, !isFirst || len(page) > 0, "%s has an empty first page for prefix %q, limit %d", store, prefix, limit)
					for _, tenant := range page {
						listed = append(listed, tenant.Name)
					}
					cursor = next
				}
				expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
				require.ElementsMatch(t, expected, listed, "%s, prefix %q, limit %d", store, prefix, limit)
			}
		}
	}
}
