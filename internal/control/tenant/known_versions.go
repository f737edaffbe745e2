package tenant

import (
	"fmt"
	"maps"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ManifestVersions has, for each tenant that a node owns, a version that its manifest has reached.
// The data directory keeps it, and so shows a rollback of both a manifest and its witness.
type ManifestVersions map[chain.TenantID]manifest.Version

// ListManifestVersions returns the Options.KnownVersions of the next Manager. It also works after Close.
func (m *Manager) ListManifestVersions() ManifestVersions {
	versions, known := ManifestVersions{}, m.host.KnownVersions
	if !m.loaded.Load() {
		maps.Copy(versions, known)
	}
	for _, executor := range m.host.registry.listExecutors() {
		if tenant := executor.getTenant(); tenant != nil && tenant.getBackup() != nil {
			versions[executor.id] = tenant.getBackup().GetManifestVersion()
		} else if version, isKnown := known[executor.id]; isKnown {
			versions[executor.id] = version
		}
	}
	return versions
}

// checkKnownVersion returns damage if this node has seen a later manifest than current.
func (h *host) checkKnownVersion(current *catalog.Versioned) error {
	if err := current.CheckNotBefore(h.KnownVersions[current.Manifest.Tenant]); err != nil {
		return fmt.Errorf("%w; put the newest version of both copies back, or accept this one: "+
			"stop node %s, remove the file store-binding from its data_dir, and start it", err, h.Config.NodeID)
	}
	return nil
}
