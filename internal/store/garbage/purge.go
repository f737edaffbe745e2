package garbage

import (
	"context"
	"iter"
	"slices"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ProvePurged yields the garbage, the listed data objects and the branches of a tenant if m, its manifest in store, is the tombstone
// of a purge. No later manifest references an object, so even an outdated read of m is a proof.
func ProvePurged(ctx context.Context, store objectstore.Store, m *manifest.Manifest) iter.Seq2[deletion.Proof, error] {
	return func(yield func(deletion.Proof, error) bool) {
		if !m.IsPurged() {
			return
		}
		for _, entry := range m.Garbage {
			for keys, err := range listEntryKeys(ctx, store, entry, nil) {
				if !yield(proveOwnKeys(m.Tenant, layout.DeleteWithTenant, slices.Clone(keys)), err) {
					return
				}
			}
		}
		for _, prefix := range []string{m.Tenant.KeyPrefix(), layout.MirrorBranch.FormatKey(m.Tenant)} {
			for keys, err := range ListKeys(ctx, store, prefix, batchSize) {
				if !yield(proveOwnKeys(m.Tenant, layout.DeleteWithTenant, keys), err) {
					return
				}
			}
		}
	}
}
