package cluster

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

// MayOwnTenants is false only if the store shows that no live tenant names the newest stream of node.
// Record.Draining does not show that: it is set when a drain begins, and the drain may fail.
func (m *Membership) MayOwnTenants(ctx context.Context, node string) bool {
	record, err := ReadOrRebuildRecord(ctx, m.store, node)
	if err != nil {
		return true
	}
	names, err := ownership.ListTenantNames(ctx, m.store, record.Stream())
	if !stream.IsIndexLost(err) {
		return err != nil || len(names) > 0
	}
	manifests, err := ownership.FindOwnedManifests(ctx, m.store, record.Stream())
	return err != nil || len(slices.DeleteFunc(manifests, (*manifest.Manifest).IsDeleted)) > 0
}

// MayServeTenants is false if the store shows that the stream of node has failed over or has ended empty.
// It reads no manifest, since those may be lost.
func (m *Membership) MayServeTenants(ctx context.Context, node string) bool {
	record, err := m.reloadRecord(ctx, node)
	if err != nil {
		record = m.GetMember(node).Record
	}
	if record.Node == "" {
		// Nothing reads the record of an absent node, so a process that started after its removal has only the gossip.
		return !m.IsKnownAbsent(node)
	}
	if record.Removed {
		return false
	}
	index, err := stream.ReadIndex(ctx, m.store, record.Stream())
	return err != nil || index.State != pack.StateAbandoned && (index.State != pack.StateSealed || hasAttachedTenant(index))
}

func hasAttachedTenant(index pack.Index) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(index.Tenants)), func(tenant pack.Tenant) bool { return tenant.Attached })
}
