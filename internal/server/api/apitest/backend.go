package apitest

import (
	"context"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
	"bilberry.dev/bilberry/internal/store/attempt"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

// Route caches remote routes until a refresh, as a real node does.
func (n *Node) Route(_ context.Context, name string, refresh bool) (gateway.Route, error) {
	defer n.Cluster.lock()()
	tenant := n.Cluster.Tenants[name]
	switch {
	case tenant == nil:
		return gateway.Route{}, failure.Errorf(failure.TenantNotFound, "tenant %q does not exist", name)
	case n.FixedRoute.URL != "":
		return gateway.Route{Owner: n.FixedRoute}, nil
	case tenant.Owner == n:
		return gateway.Route{Local: tenant}, nil
	case refresh || n.Routes[name].URL == "":
		n.Routes[name] = tenant.Owner.Address
	}
	return gateway.Route{Owner: n.Routes[name]}, nil
}

// RouteByID finds nothing. test/lifecycle covers it on whole nodes.
func (n *Node) RouteByID(_ context.Context, id chain.TenantID) (gateway.Route, error) {
	return gateway.Route{}, failure.Errorf(failure.TenantNotFound, "no tenant has the id %s", id)
}

func (n *Node) ReadManifest(_ context.Context, id chain.TenantID) (*manifest.Manifest, error) {
	defer n.Cluster.lock()()
	for _, tenant := range n.Cluster.Tenants {
		if tenant.id == id && !n.Cluster.IsStoreDown.Load() {
			stored := &manifest.Manifest{Tenant: id, Tokens: tenant.tokens}
			if deletedAt := tenant.DeletedAt.Load(); deletedAt != nil {
				stored.DeletedAt = chain.TimeOf(*deletedAt)
			}
			return stored, nil
		}
	}
	return nil, failure.Errorf(failure.Unavailable, "the manifest of tenant %s is unreadable", id)
}

// PlaceTenant selects the last node that is not excluded. It does not know which nodes are down or draining.
func (n *Node) PlaceTenant(_ context.Context, excluded []string) (peer.Address, error) {
	for _, node := range slices.Backward(n.Cluster.Nodes) {
		if !slices.Contains(excluded, node.ID) {
			return node.Address, nil
		}
	}
	return peer.Address{}, failure.Errorf(failure.Unavailable, "no node accepts a tenant")
}

func (n *Node) IsDraining() bool { return n.Draining.Load() }

func (n *Node) AddTenant(name string, options enginetest.Options) (*Tenant, error) {
	defer n.Cluster.lock()()
	if existing := n.Cluster.Tenants[name]; existing != nil && !existing.IsDeleted() {
		return nil, failure.Errorf(failure.TenantExists, "tenant %q exists", name)
	}
	tenant := &Tenant{Cluster: n.Cluster, id: chain.NewTenantID(), name: name, Owner: n, Fixture: enginetest.Open(n.Cluster.T, options)}
	n.Cluster.Tenants[name] = tenant
	return tenant, nil
}

func (n *Node) Create(_ context.Context, name string, options adminapi.CreateRequest) (admin.Tenant, error) {
	return n.AddTenant(name, enginetest.Options{PageSize: options.PageSize, AutoVacuum: options.AutoVacuum})
}

func (n *Node) Import(
	ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
) (_ admin.Tenant, report adminapi.ImportReport, err error) {
	content, err := io.ReadAll(input)
	if err != nil {
		return nil, report, err
	}
	path := filepath.Join(n.Cluster.T.TempDir(), "import.db")
	if err := vfs.WriteFile(vfs.OS, path, content); err != nil {
		return nil, report, err
	}
	report, err = importer.PrepareDatabase(ctx, path, options.Format, importer.Options{FS: vfs.OS, MemoryBytes: 64 << 20})
	if err != nil || options.DryRun {
		return nil, report, err
	}
	tenant, err := n.AddTenant(name, enginetest.Options{ImportPath: path})
	return tenant, report, err
}

func (n *Node) Fork(ctx context.Context, request admin.ForkRequest) (admin.Tenant, chain.Position, error) {
	if n.IsDraining() {
		return nil, chain.Position{}, failure.Errorf(failure.NotOwner, "node %s is draining", n.ID)
	}
	if err := n.Cluster.runJob(ctx); err != nil {
		return nil, chain.Position{}, err
	}
	fork, err := n.AddTenant(request.Name, enginetest.Options{})
	return fork, ResolveFakePoint(request.Point), err
}

func (n *Node) ListTenants(_ context.Context, after string, limit int, _ bool) (entries []adminapi.TenantEntry, next string, _ error) {
	defer n.Cluster.lock()()
	for _, name := range slices.Sorted(maps.Keys(n.Cluster.Tenants)) {
		if len(entries) == limit {
			return entries, entries[limit-1].Name, nil
		}
		if tenant := n.Cluster.Tenants[name]; name > after {
			entries = append(entries, adminapi.TenantEntry{Name: name, ID: tenant.id, DeletedAt: tenant.DeletedAt.Load()})
		}
	}
	return entries, "", nil
}

func (n *Node) ListNodes(context.Context) (nodes []adminapi.Node, _ error) {
	for _, node := range slices.Backward(n.Cluster.Nodes) {
		nodes = append(nodes, node.NodeStatus().Node)
	}
	return nodes, nil
}

func (n *Node) LocalStatuses() []adminapi.TenantStatus { return n.Statuses }

func (n *Node) Positions() []adminapi.TenantPosition { return nil }

func (n *Node) NodeStatus() adminapi.NodeStatus {
	return adminapi.NodeStatus{Node: adminapi.Node{ID: n.ID, URL: n.Server.URL}}
}

func (n *Node) Health(context.Context) adminapi.Health { return n.HealthReport }

func (n *Node) Drain(ctx context.Context) (adminapi.DrainResult, error) {
	return adminapi.DrainResult{Node: n.ID}, n.Cluster.runJob(ctx)
}

func (n *Node) RemoveNode(context.Context, string) error { return nil }

func (n *Node) AcceptLoss(_ context.Context, node string, dryRun bool) (adminapi.AcceptLossResult, error) {
	return adminapi.AcceptLossResult{Node: node, DryRun: dryRun}, nil
}

func (t *Tenant) AdmitRequest(context.Context) error { return nil }

func (n *Node) ExplainNameReuse(_ context.Context, _ string, _ chain.Point, err error) error {
	return err
}

func (n *Node) ClaimAttempt(ctx context.Context, digest attempt.Digest, proposed adminapi.Operation) (adminapi.Operation, error) {
	if n.Cluster.IsStoreDown.Load() {
		return adminapi.Operation{}, failure.Errorf(failure.Unavailable, "the store is down")
	}
	return attempt.ClaimOperation(ctx, n.Cluster.store, digest, proposed)
}

func (n *Node) ReadAttempt(ctx context.Context, digest attempt.Digest) (adminapi.Operation, error) {
	if n.Cluster.IsStoreDown.Load() {
		return adminapi.Operation{}, failure.Errorf(failure.Unavailable, "the store is down")
	}
	return attempt.ReadOperation(ctx, n.Cluster.store, digest)
}

// FindTenants implements admin.Backend. It ignores the query.
func (n *Node) FindTenants(ctx context.Context, _ adminapi.TenantQuery, cursor string, limit int) (adminapi.TenantList, error) {
	entries, next, err := n.ListTenants(ctx, cursor, limit, false)
	return adminapi.TenantList{Tenants: entries, NextCursor: next}, err
}
