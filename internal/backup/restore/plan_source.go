package restore

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// planSource plans the base of a fork's first generation in the fork's source, followed by later.
func (p *planner) planSource(ctx context.Context, fork *view, generation manifest.Generation, later []step) (*plan, error) {
	parent := generation.Parent
	var result *plan
	source, err := catalog.ReadManifest(ctx, fork.store, parent.Tenant)
	if err == nil {
		result, err = p.planPath(ctx, newView(fork.store, source.Manifest, nil), parent.Txid)
	}
	if err != nil {
		return nil, fmt.Errorf("generation %s starts from txid %d of tenant %q: %w", generation.ID, parent.Txid, parent.TenantName, err)
	}
	result.steps = slices.Concat(result.steps, later)
	return result, nil
}
