package catalog

import (
	"context"
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListTenantIDs returns the tenants that have objects in the store, including those that have lost their names.
func ListTenantIDs(ctx context.Context, store objectstore.Store) (tenants []chain.TenantID, err error) {
	// A tenant can have more objects than a page of the listing, so the listing restarts after such a tenant.
	const maxSkippedCount = 1000
	tenantPrefix := layout.Manifest.FormatKey()
	for startAfter, isComplete := "", false; !isComplete; {
		previous, skippedCount := "", 0
		isComplete = true
		for object, err := range store.List(ctx, tenantPrefix, startAfter) {
			if err != nil {
				return nil, fmt.Errorf("list tenants: %w", err)
			}
			name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, tenantPrefix), "/")
			var id chain.TenantID
			if name != previous && id.UnmarshalText([]byte(name)) == nil {
				tenants, previous, skippedCount = append(tenants, id), name, 0
			} else if skippedCount++; skippedCount > maxSkippedCount {
				startAfter, isComplete = max(object.Key, tenantPrefix+name+"/~"), false
				break
			}
		}
	}
	return tenants, nil
}
