package garbage

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListBranchKeys returns the objects that the unexpired branches of m reference. A branch whose own object is lost has none.
func ListBranchKeys(ctx context.Context, store objectstore.Store, m *manifest.Manifest) (map[string]bool, error) {
	referenced := map[string]bool{}
	for _, branch := range m.ListBranches() {
		if branch.HasExpired(m) {
			continue
		}
		stored, err := catalog.ReadBranch(ctx, store, m.Tenant, branch.Revision)
		if failure.IsDamage(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		former := stored.Manifest
		all := manifest.Garbage{Archives: former.Archives, Generations: slices.Concat(former.Held, former.Recovered, former.Generations)}
		all.Generations = append(all.Generations, manifest.Generation{Segments: former.SkippedData.Segments})
		for keys, err := range listEntryKeys(ctx, store, all, nil) {
			if err != nil {
				return nil, err
			}
			for _, key := range keys {
				referenced[key] = true
			}
		}
	}
	return referenced, nil
}
