package tenant

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/listing"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ListEntries is catalog.ListTenants with the entries of the admin API. describeServed, if not nil,
// returns the entries of those names that need no read.
func ListEntries(
	ctx context.Context, store objectstore.Store, after string, limit int, includeDeleted bool,
	describeServed func(ctx context.Context, names []string) map[string]adminapi.TenantEntry,
) (entries []adminapi.TenantEntry, next string, err error) {
	var served map[string]adminapi.TenantEntry
	findServed := func(names []string) map[string]chain.TenantID {
		if describeServed != nil {
			served = describeServed(ctx, names)
		}
		ids := map[string]chain.TenantID{}
		for name, entry := range served {
			ids[name] = entry.ID
		}
		return ids
	}
	tenants, next, err := catalog.ListUnservedTenants(ctx, store, after, limit, includeDeleted, findServed)
	entries = make([]adminapi.TenantEntry, len(tenants))
	for index, listed := range tenants {
		if listed.IsServed {
			entries[index] = served[listed.Name]
		} else if listed.Manifest != nil { // Otherwise the tenant's status names the damaged object.
			entries[index] = DescribeEntry(listed.Manifest)
		}
		entries[index].Name, entries[index].NameReused = listed.Name, listed.IsFormer
		entries[index].NameUnconfirmed = listed.IsNameUnconfirmed
	}
	return entries, next, err
}

// ListLiveTenants returns the tenants that hold their names here, and those that have just departed.
// isComplete is false if this node may own another one. It fails unless this node certainly owns its tenants.
func (m *Manager) ListLiveTenants(ctx context.Context) (live []listing.Tenant, isComplete bool, _ error) {
	if err := m.host.Leader.ConfirmOwnership(ctx); err != nil {
		return nil, false, err
	}
	// A tenant moves from each of these lists to the next.
	isComplete = m.loaded.Load() && len(m.listFailedLoads()) == 0 &&
		!slices.ContainsFunc(m.host.registry.listExecutors(), (*executor).isLoadOverdue)
	named, departed := m.host.registry.listNamedTenants()
	for _, tenant := range named {
		if !tenant.IsDeleted() {
			live = append(live, listedTenant{tenant})
		}
	}
	for _, tenant := range departed {
		live = append(live, departedTenant{listedTenant{tenant}})
	}
	return live, isComplete, nil
}

// isLoadOverdue reports whether this node may own the tenant without serving it, while no other node says so:
// a former owner does for listing.DepartureTime, and a failover until its claims have returned.
func (e *executor) isLoadOverdue() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isLoading := e.state.Ownership == lifecycle.Loading && e.state.Task != lifecycle.Creation
	return (isLoading || e.state.Ownership == lifecycle.Incoming) && time.Since(e.arrivedAt) > listing.DepartureTime/2
}

// listedTenant implements listing.Tenant.
type listedTenant struct{ tenant *Tenant }

func (l listedTenant) GetName() string { return l.tenant.name }

func (l listedTenant) Describe() adminapi.TenantEntry {
	status := l.tenant.LocalStatus()
	return adminapi.TenantEntry{
		Name: status.Name, ID: status.ID, Owner: status.Owner, CreatedAt: status.CreatedAt, ForkStatus: status.ForkStatus,
		TenantMeasures: &adminapi.TenantMeasures{
			SizeBytes: status.SizeBytes, LagSeconds: status.LagSeconds, Protected: status.Protected,
		},
	}
}

// departedTenant implements listing.DepartedTenant.
type departedTenant struct{ listedTenant }

func (d departedTenant) GetNextOwner() string {
	return d.tenant.getBackup().Manifest().Owner.Stream.Node
}
