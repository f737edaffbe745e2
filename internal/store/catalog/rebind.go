package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// RebindName is BindName for a tenant that has been undeleted. It first advances
// the binding's revision, which fails any BindName that saw the tenant as deleted.
func RebindName(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
	current, err := register.Heal(ctx, store, NameKey(name))
	if err == nil {
		_, err = register.Swap(ctx, store, NameKey(name), current, current.Data)
	}
	if err != nil {
		return err
	}
	return BindName(ctx, store, name, id)
}
