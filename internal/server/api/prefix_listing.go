package api

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// tenantLister returns the page of tenants that follows the name after, and the cursor of the next page.
type tenantLister func(after string) ([]adminapi.TenantEntry, string, error)

// listWithPrefix is list for the names that start with prefix.
func (list tenantLister) listWithPrefix(cursor, prefix string) ([]adminapi.TenantEntry, string, error) {
	tenants, next, err := list(advanceCursor(cursor, prefix))
	// In byte order "shop/" is between the cursor "shop.~" and the prefix "shop0", and must not take up the page.
	if stem, hasZero := strings.CutSuffix(prefix, "0"); hasZero && stem != "" && err == nil &&
		(next == stem || len(tenants) > 0 && tenants[0].Name == stem) {
		tenants, next, err = list(stem)
	}
	if !strings.HasPrefix(next, prefix) {
		next = ""
	}
	return slices.DeleteFunc(tenants, func(tenant adminapi.TenantEntry) bool { return !strings.HasPrefix(tenant.Name, prefix) }), next, err
}

// advanceCursor moves cursor past every name that is listed before the names with prefix.
func advanceCursor(cursor, prefix string) string {
	if cursor+"/" > prefix {
		return cursor
	}
	preceding := []byte(prefix + "~") // "~" follows every character of a name.
	preceding[len(prefix)-1]--
	return strings.ReplaceAll(string(preceding), "/", ".") // SeaweedFS sorts a slash before every other character.
}
