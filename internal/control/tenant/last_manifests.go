package tenant

import (
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ListLastManifests returns the manifest that each loaded or inherited tenant last read or wrote. It also works after Close.
func (m *Manager) ListLastManifests() (manifests []*catalog.Verified) {
	for _, entry := range collectManifests(m) {
		manifests = append(manifests, entry.last)
	}
	return manifests
}

// IsAcquiringAny reports whether a running task may make this node the owner of one of tenants that it has not loaded.
func (m *Manager) IsAcquiringAny(tenants ManifestVersions) bool {
	for _, executor := range m.host.registry.listExecutors() {
		if _, isListed := tenants[executor.id]; !isListed {
			continue
		}
		if state := executor.GetState(); state.Task != lifecycle.NoTask && !state.IsServed() {
			return true
		}
	}
	return false
}
