package cluster

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

// MayOwnTenants is false only if the store shows that no live tenant names the newest stream of node.
// Record.Draining does not show that: it is set when a drain begins, and the drain may fail.
func (m *Membership) MayOwnTenants(ctx context.Context, node string) bool {
	record, err := readOrRebuildRecord(ctx, m.store, node)
	if err != nil {
		return true
	}
	names, err := ListTenantNames(ctx, m.store, record.Stream())
	if !stream.IsIndexLost(err) {
		return err != nil || len(names) > 0
	}
	manifests, err := FindOwnedManifests(ctx, m.store, record.Stream())
	return err != nil || len(slices.DeleteFunc(manifests, (*manifest.Manifest).IsDeleted)) > 0
}
