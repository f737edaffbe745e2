package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListEntries is catalog.ListTenants with the entries of the admin API.
func ListEntries(
	ctx context.Context, store objectstore.Store, after string, limit int, includeDeleted bool,
) (entries []adminapi.TenantEntry, next string, err error) {
	tenants, next, err := catalog.ListTenants(ctx, store, after, limit, includeDeleted)
	entries = make([]adminapi.TenantEntry, len(tenants))
	for index, listed := range tenants {
		if listed.Manifest != nil { // Otherwise the tenant's status names the damaged object.
			entries[index] = DescribeEntry(listed.Manifest)
		}
		entries[index].Name, entries[index].NameReused = listed.Name, listed.IsFormer
		entries[index].NameUnconfirmed = listed.IsNameUnconfirmed
	}
	return entries, next, err
}
