package catalog

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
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

// ReadUnreachedBranch returns the branch of m that the recovery with the stream recovery has made, or nil if none is intact.
func ReadUnreachedBranch(ctx context.Context, store objectstore.Store, m *manifest.Manifest, recovery chain.StreamID) (*manifest.Manifest, error) {
	for _, branch := range slices.Backward(m.Branches) {
		former, err := ReadBranch(ctx, store, m.Tenant, branch.Revision)
		if failure.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if state := former.Manifest.Mirror; state != nil && state.Unreached != nil && state.Unreached.Recovery == recovery {
			return former.Manifest, nil
		}
	}
	return nil, nil
}
