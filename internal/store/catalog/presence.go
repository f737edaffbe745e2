package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// CheckHasTenants tells a mistyped URL from the bucket of an earlier release. It is for a store without a cluster record.
func CheckHasTenants(ctx context.Context, store objectstore.Store) error {
	for _, err := range store.List(ctx, layout.Manifest.FormatKey(), "") {
		return err
	}
	return failure.Errorf(failure.NotFound, "the store has no cluster record and no object under %s; check its URL",
		store.BucketKey(layout.Manifest.FormatKey()))
}
