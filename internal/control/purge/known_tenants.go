package purge

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// KnownTenants has the tenants that a process knows to be purged. If the bucket is emptied, nothing else keeps
// a former owner, which was cut off during the purge, from rebuilding one. The zero value is empty.
type KnownTenants struct{ ids sync.Map }

// Contains reports whether id is known to be purged.
func (k *KnownTenants) Contains(id chain.TenantID) bool {
	_, isKnown := k.ids.Load(id)
	return isKnown
}

func (k *KnownTenants) addTenant(id chain.TenantID) { k.ids.Store(id, nil) }

// loadRecentPurges adds those that precede this process. Their notices are written only after the tombstone.
func (k *KnownTenants) loadRecentPurges(ctx context.Context, store objectstore.Store) error {
	ids, err := catalog.ListPurgeNotices(ctx, store, layout.MirrorPurgeNotice.FormatKey())
	for _, id := range ids {
		k.addTenant(id)
	}
	return err
}
