package catalog

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// BranchKey returns the key of the former mirrored manifest of id that had revision.
func BranchKey(id chain.TenantID, revision uint64) string {
	return layout.MirrorBranch.FormatKey(id, revision)
}

// ReadBranch returns the manifest at BranchKey.
func ReadBranch(ctx context.Context, store objectstore.Store, id chain.TenantID, revision uint64) (former *Stored, err error) {
	_, err = objectstore.GetValidated(ctx, store, BranchKey(id, revision), func(data []byte) (err error) {
		former, err = DecodeManifestCopy(id, data)
		return err
	})
	return former, err
}
