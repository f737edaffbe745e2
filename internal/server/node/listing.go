package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/listing"
	"bilberry.dev/bilberry/internal/control/tenant"
)

func (b backend) ListTenants(
	ctx context.Context, after string, limit int, includeDeleted bool,
) ([]adminapi.TenantEntry, string, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return nil, "", err
	}
	return tenant.ListEntries(ctx, b.store, after, limit, includeDeleted, b.newListing().Describe)
}

func (b backend) FindTenants(
	ctx context.Context, query adminapi.TenantQuery, cursor string, limit int,
) (adminapi.TenantList, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return adminapi.TenantList{}, err
	}
	return b.newListing().FindTenants(ctx, query, cursor, limit)
}

func (n *node) newListing() *listing.Service {
	return &listing.Service{Members: n.membership, ListLocal: n.listLocalTenants}
}

func (n *node) listLocalTenants(ctx context.Context) (tenants []listing.Tenant, missingNodes []string, _ error) {
	manager, err := n.getManager()
	if err != nil {
		return nil, nil, err
	}
	missingNodes = n.failover.ListFailingOverNodes()
	tenants, isComplete, err := manager.ListLiveTenants(ctx)
	if !isComplete {
		missingNodes = append(missingNodes, n.config.NodeID)
	}
	return tenants, missingNodes, err
}
