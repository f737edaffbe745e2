package mirror

import (
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const listingRetryInterval = 500 * time.Millisecond

// WaitForFreshListing returns once a listing of store shows an object that the call has written, so that it
// also shows what was written earlier. The result is a time of the store that follows the write of that object.
func WaitForFreshListing(ctx context.Context, store objectstore.Store) (chain.Time, error) {
	key := layout.Probe.FormatKey(chain.NewTenantID())
	if _, err := store.Put(ctx, key, []byte(key), objectstore.PutOptions{}); err != nil {
		return 0, err
	}
	for {
		for object, err := range store.List(ctx, key, "") {
			if err != nil {
				return 0, err
			}
			// The store's times are truncated to seconds.
			return chain.TimeOf(object.LastModified.Add(time.Second)), deletion.DeleteDisposable(ctx, store, key)
		}
		if !contextutil.Sleep(ctx, listingRetryInterval) {
			return 0, ctx.Err()
		}
	}
}
