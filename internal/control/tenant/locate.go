package tenant

import (
	"context"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
)

// locateTenant answers cluster.LocateMethod. failure.NotOwner is a denial, on which a creation may take the name.
func (m *Manager) locateTenant(_ context.Context, name string) (chain.TenantID, error) {
	mayBeLoading := m.mayBeLoading(name) // A load may end during this call.
	if tenant := m.FindByName(name); tenant != nil {
		return tenant.id, nil
	}
	var id chain.TenantID
	if text, isID := strings.CutPrefix(name, "id:"); isID && id.UnmarshalText([]byte(text)) == nil && m.host.registry.findByID(id) != nil {
		return id, nil
	}
	if mayBeLoading {
		return chain.TenantID{}, failure.Errorf(failure.Unavailable, "node %s is loading a tenant that may be %q", m.host.Config.NodeID, name)
	}
	return chain.TenantID{}, failure.Errorf(failure.NotOwner, "node %s does not serve tenant %q", m.host.Config.NodeID, name)
}

func (m *Manager) mayBeLoading(name string) bool {
	if !m.loaded.Load() {
		return true
	}
	for _, executor := range m.host.registry.listExecutors() {
		if state := executor.getState(); state.Ownership != lifecycle.Loading || state.Task == lifecycle.Creation {
			continue
		}
		known := executor.tenantName.Load()
		if tenant := executor.getTenant(); tenant != nil {
			known = &tenant.name
		}
		if known == nil || *known == name || "id:"+executor.id.String() == name {
			return true
		}
	}
	return false
}
