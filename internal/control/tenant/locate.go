package tenant

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/directory"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/peer"
)

// locateTenant answers routing.LocateMethod. failure.NotOwner is a denial, on which a creation may take the name.
func (m *Manager) locateTenant(_ context.Context, key string) (chain.TenantID, error) {
	loading, loadErr := m.listLoadingTenants() // A load may end during this call.
	if tenant := m.FindByName(key); tenant != nil {
		return tenant.id, nil
	}
	id, isID := directory.ParseIDKey(key)
	if isID && m.host.registry.findByID(id) != nil {
		return id, nil
	}
	isKey := func(entry directory.Entry) bool { return entry.Name == key || isID && entry.Tenant == id }
	if loadErr != nil || slices.ContainsFunc(loading, isKey) {
		return chain.TenantID{}, failure.Errorf(failure.Unavailable, "node %s is loading a tenant that may be %q", m.host.Config.NodeID, key)
	}
	return chain.TenantID{}, failure.Errorf(failure.NotOwner, "node %s does not serve tenant %q", m.host.Config.NodeID, key)
}

// listLoadingTenants returns the ids and names of the tenants that this node owns and does not serve yet.
// It fails while one of those names is unknown.
func (m *Manager) listLoadingTenants() (loading []directory.Entry, _ error) {
	if !m.loaded.Load() {
		return nil, failure.Errorf(failure.Unavailable, "node %s is loading its tenants", m.host.Config.NodeID)
	}
	for _, executor := range m.host.registry.listExecutors() {
		if state := executor.GetState(); state.Ownership != lifecycle.Loading || state.Task == lifecycle.Creation {
			continue
		}
		name := executor.tenantName.Load()
		if tenant := executor.getTenant(); tenant != nil {
			name = &tenant.name
		}
		if name == nil {
			return nil, failure.Errorf(failure.Unavailable, "node %s is loading tenant %s", m.host.Config.NodeID, executor.id)
		}
		loading = append(loading, directory.Entry{Tenant: executor.id, Name: *name})
	}
	return loading, nil
}

// listFailedLoads returns the tenants that are attached to this node's stream, and whose owner it could not read.
func (m *Manager) listFailedLoads() (ids []chain.TenantID) {
	for _, executor := range m.host.registry.listExecutors() {
		state := executor.GetState()
		isUnread := state.Ownership == lifecycle.OwnerUnknown && state.Task != lifecycle.Creation
		if isUnread && m.host.Stream.Tail(executor.id).Attached {
			ids = append(ids, executor.id)
		}
	}
	return ids
}

// listUnservedTenants is listLoadingTenants with an entry without a name for each of listFailedLoads.
func (m *Manager) listUnservedTenants() ([]directory.Entry, error) {
	if !m.loaded.Load() {
		return nil, failure.Errorf(failure.Unavailable, "node %s is loading its tenants", m.host.Config.NodeID)
	}
	failedIDs := m.listFailedLoads() // A retry moves a tenant from this list to the next.
	unserved, err := m.listLoadingTenants()
	for _, id := range failedIDs {
		unserved = append(unserved, directory.Entry{Tenant: id})
	}
	return unserved, err
}

// HandleDirectoryPeers makes names answer other nodes, with the tenants of the Manager that getManager returns.
func HandleDirectoryPeers(server *peer.Server, names *directory.Directory, getManager func() (*Manager, error)) {
	names.HandlePeers(server, func() ([]directory.Entry, error) {
		manager, err := getManager()
		if err != nil {
			return nil, err
		}
		return manager.listUnservedTenants()
	})
}

// getDirectoryState returns what the directory must say of a tenant in state, or "" if this node has nothing to register.
func getDirectoryState(state lifecycle.State) directory.State {
	switch {
	case state.Existence == lifecycle.Expired:
		return directory.Expired
	case state.HoldsName(), state.Awaited == lifecycle.RecordName: // The name is bound, and its last PUTs are being sent.
		return directory.Named
	case state.IsServed():
		return directory.Unnamed
	default:
		return ""
	}
}

// updateDirectoryLocked follows each change of e.state.
func (e *executor) updateDirectoryLocked(previous lifecycle.State) {
	switch state := getDirectoryState(e.state); {
	case state == getDirectoryState(previous), e.host.tasks.Context().Err() != nil:
	case state == "" || e.tenant == nil || e.tenant.getBackup() == nil:
		e.host.Membership.Directory.Release(e.id)
	default:
		e.host.Membership.Directory.Register(directory.Entry{
			Tenant: e.id, Name: e.tenant.name, State: state, OwnershipEpoch: e.tenant.getBackup().Manifest().Owner.Epoch,
		})
	}
}
