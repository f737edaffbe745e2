package register

import (
	"context"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Rewrite replaces stored, a result of IgnoreLoss that is older than known, with the data of known at the revision of known.
// It is for a record that many readers restore: one that has missed a change must not outrank one that has seen it.
func Rewrite(ctx context.Context, store objectstore.Store, key string, stored, known Value) (Value, error) {
	return Overwrite(ctx, store, key, stored, max(known.Revision, recreationRevisionStep)-recreationRevisionStep, known.Data)
}
