package tenant

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ManifestVersions has, for each tenant that a node owns or has moved away, a version that its manifest has reached.
// The data directory keeps it, and so shows a rollback of both a manifest and its witness.
type ManifestVersions map[chain.TenantID]manifest.Version

// maxHandoffCount bounds the versions of tenants that have moved away.
const maxHandoffCount = 256

// handoffVersions holds the ownership epochs that this incarnation's moves have committed.
type handoffVersions struct {
	mutex    sync.Mutex
	versions ManifestVersions
}

// IsHandoffVersion reports whether version is that of a tenant that has moved away. It has only an ownership epoch.
func IsHandoffVersion(version manifest.Version) bool { return version.Revision == 0 }

// RecordHandoff keeps this node from serving the tenant id again from a manifest that precedes ownershipEpoch.
func (h *host) RecordHandoff(id chain.TenantID, ownershipEpoch uint64) {
	h.handoffs.mutex.Lock()
	defer h.handoffs.mutex.Unlock()
	next := ManifestVersions{id: {Incarnation: manifest.Incarnation{OwnershipEpoch: ownershipEpoch}}}
	for earlierID, version := range h.listHandoffsLocked() {
		if earlierID != id && len(next) < maxHandoffCount {
			next[earlierID] = version
		} else {
			h.registry.changes.versions.addTenant(earlierID)
		}
	}
	h.handoffs.versions = next
	h.registry.changes.versions.addTenant(id)
}

// listHandoffs returns the versions of the tenants that have moved away. The result is not modified.
func (h *host) listHandoffs() ManifestVersions {
	h.handoffs.mutex.Lock()
	defer h.handoffs.mutex.Unlock()
	return h.listHandoffsLocked()
}

func (h *host) listHandoffsLocked() ManifestVersions {
	if h.handoffs.versions == nil {
		h.handoffs.versions = maps.Clone(h.KnownVersions)
		maps.DeleteFunc(h.handoffs.versions, func(_ chain.TenantID, version manifest.Version) bool { return !IsHandoffVersion(version) })
	}
	return h.handoffs.versions
}

// ListManifestVersions returns the Options.KnownVersions of the next Manager. It also works after Close.
func (m *Manager) ListManifestVersions() ManifestVersions {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(m.host.KnownVersions)), maps.Keys(m.host.listHandoffs()))
	for _, executor := range m.host.registry.listExecutors() {
		ids = append(ids, executor.id)
	}
	versions := m.findVersions(ids)
	maps.DeleteFunc(versions, func(_ chain.TenantID, version manifest.Version) bool {
		return version == manifest.Version{}
	})
	return versions
}

// TakeChangedVersions returns the entries of ListManifestVersions that may have changed since the last call.
// A removed one is zero.
func (m *Manager) TakeChangedVersions() ManifestVersions {
	return m.findVersions(m.host.registry.changes.versions.takeTenants())
}

func (m *Manager) findVersions(ids []chain.TenantID) ManifestVersions {
	versions, known, handoffs := ManifestVersions{}, m.host.KnownVersions, m.host.listHandoffs()
	for _, id := range ids {
		version, hasMoved := handoffs[id]
		if !hasMoved && !m.loaded.Load() {
			version = known[id]
		}
		if executor := m.host.registry.findExecutor(id); executor != nil {
			reached := known[id]
			if tenant := executor.getTenant(); tenant != nil && tenant.getBackup() != nil {
				reached = tenant.getBackup().GetManifestVersion()
			}
			if reached.Compare(version) > 0 {
				version = reached
			}
		}
		versions[id] = version
	}
	return versions
}

// checkKnownVersion returns damage if this node has seen a later manifest than current.
func (h *host) checkKnownVersion(current *catalog.Verified) error {
	id := current.Manifest.Tenant
	if err := cmp.Or(current.CheckNotBefore(h.KnownVersions[id]), current.CheckNotBefore(h.listHandoffs()[id])); err != nil {
		return fmt.Errorf("%w; put the newest version of both copies back, or accept this one: "+
			"delete %s, stop node %s, remove the file store-binding from its data_dir, and start it",
			err, catalog.DescribeBounds(id), h.Config.NodeID)
	}
	return nil
}

// storeLoadBound lets every node notice a rollback to before this load. Audits repeat it until it has succeeded.
func (t *Tenant) storeLoadBound(ctx context.Context) {
	current := t.getBackup().GetStoredManifest()
	if t.hasLoadBound.Load() || !current.Manifest.IsWitnessed || current.Manifest.IsTombstone() {
		return
	}
	if err := catalog.StoreLoadBound(ctx, t.host.Store, current.GetStored()); err != nil {
		slog.Debug("the version of a manifest is recorded at the next audit", "tenant", t.name, "error", err)
		return
	}
	t.hasLoadBound.Store(true)
}
