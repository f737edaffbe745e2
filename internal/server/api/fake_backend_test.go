package api

import (
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

// Route caches remote routes until a refresh, as a real node does.
func (n *fakeNode) Route(_ context.Context, name string, refresh bool) (Route, error) {
	defer n.cluster.lock()()
	tenant := n.cluster.tenants[name]
	switch {
	case tenant == nil:
		return Route{}, failure.Errorf(failure.TenantNotFound, "tenant %q does not exist", name)
	case n.fixedRoute.URL != "":
		return Route{Owner: n.fixedRoute}, nil
	case tenant.owner == n:
		return Route{Local: tenant}, nil
	case refresh || n.routes[name].URL == "":
		n.routes[name] = tenant.owner.address
	}
	return Route{Owner: n.routes[name]}, nil
}

// RouteByID finds nothing. test/lifecycle covers it on whole nodes.
func (n *fakeNode) RouteByID(_ context.Context, id chain.TenantID) (Route, error) {
	return Route{}, failure.Errorf(failure.TenantNotFound, "no tenant has the id %s", id)
}

func (n *fakeNode) ReadManifest(_ context.Context, id chain.TenantID) (*manifest.Manifest, error) {
	defer n.cluster.lock()()
	for _, tenant := range n.cluster.tenants {
		if tenant.id == id && !n.cluster.isStoreDown.Load() {
			stored := &manifest.Manifest{Tenant: id, Tokens: tenant.tokens}
			if deletedAt := tenant.deletedAt.Load(); deletedAt != nil {
				stored.DeletedAt = chain.TimeOf(*deletedAt)
			}
			return stored, nil
		}
	}
	return nil, failure.Errorf(failure.Unavailable, "the manifest of tenant %s is unreadable", id)
}

// PlaceTenant selects the last node that is not excluded. It does not know which nodes are down or draining.
func (n *fakeNode) PlaceTenant(_ context.Context, excluded []string) (peer.Address, error) {
	for _, node := range slices.Backward(n.cluster.nodes) {
		if !slices.Contains(excluded, node.id) {
			return node.address, nil
		}
	}
	return peer.Address{}, failure.Errorf(failure.Unavailable, "no node accepts a tenant")
}

func (n *fakeNode) IsDraining() bool { return n.isDraining.Load() }

func (n *fakeNode) addTenant(name string, options enginetest.Options) (*fakeTenant, error) {
	defer n.cluster.lock()()
	if existing := n.cluster.tenants[name]; existing != nil && !existing.Deleted() {
		return nil, failure.Errorf(failure.TenantExists, "tenant %q exists", name)
	}
	tenant := &fakeTenant{cluster: n.cluster, id: chain.NewTenantID(), name: name, owner: n, fixture: enginetest.Open(n.cluster.t, options)}
	n.cluster.tenants[name] = tenant
	return tenant, nil
}

func (n *fakeNode) Create(_ context.Context, name string, options adminapi.CreateRequest) (Tenant, error) {
	return n.addTenant(name, enginetest.Options{PageSize: options.PageSize, AutoVacuum: options.AutoVacuum})
}

func (n *fakeNode) Import(
	ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
) (_ Tenant, report adminapi.ImportReport, err error) {
	content, err := io.ReadAll(input)
	if err != nil {
		return nil, report, err
	}
	path := filepath.Join(n.cluster.t.TempDir(), "import.db")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return nil, report, err
	}
	report, err = importer.PrepareDatabase(ctx, path, options.Format, importer.Options{FS: vfs.OS, MemoryBytes: 64 << 20})
	if err != nil || options.DryRun {
		return nil, report, err
	}
	tenant, err := n.addTenant(name, enginetest.Options{ImportPath: path})
	return tenant, report, err
}

func (n *fakeNode) Fork(ctx context.Context, request ForkRequest) (Tenant, chain.Position, error) {
	if n.IsDraining() {
		return nil, chain.Position{}, failure.Errorf(failure.NotOwner, "node %s is draining", n.id)
	}
	if err := n.cluster.runJob(ctx); err != nil {
		return nil, chain.Position{}, err
	}
	fork, err := n.addTenant(request.Name, enginetest.Options{})
	return fork, resolveFakePoint(request.Point), err
}

func (n *fakeNode) ListTenants(_ context.Context, after string, limit int, _ bool) (entries []adminapi.TenantEntry, next string, _ error) {
	defer n.cluster.lock()()
	for _, name := range slices.Sorted(maps.Keys(n.cluster.tenants)) {
		if len(entries) == limit {
			return entries, entries[limit-1].Name, nil
		}
		if tenant := n.cluster.tenants[name]; name > after {
			entries = append(entries, adminapi.TenantEntry{Name: name, ID: tenant.id, DeletedAt: tenant.deletedAt.Load()})
		}
	}
	return entries, "", nil
}

func (n *fakeNode) ListNodes(context.Context) (nodes []adminapi.Node, _ error) {
	for _, node := range slices.Backward(n.cluster.nodes) {
		nodes = append(nodes, node.NodeStatus().Node)
	}
	return nodes, nil
}

func (n *fakeNode) LocalStatuses() []adminapi.TenantStatus { return n.statuses }

func (n *fakeNode) Positions() []adminapi.TenantPosition { return nil }

func (n *fakeNode) NodeStatus() adminapi.NodeStatus {
	return adminapi.NodeStatus{Node: adminapi.Node{ID: n.id, URL: n.server.URL}}
}

func (n *fakeNode) Health(context.Context) adminapi.Health { return n.health }

func (n *fakeNode) Drain(ctx context.Context) (adminapi.DrainResult, error) {
	return adminapi.DrainResult{Node: n.id}, n.cluster.runJob(ctx)
}

func (n *fakeNode) RemoveNode(context.Context, string) error { return nil }

func (n *fakeNode) AcceptLoss(_ context.Context, node string, dryRun bool) (adminapi.AcceptLossResult, error) {
	return adminapi.AcceptLossResult{Node: node, DryRun: dryRun}, nil
}

func (t *fakeTenant) AdmitRequest(context.Context) error { return nil }

func (n *fakeNode) ExplainNameReuse(_ context.Context, _ string, _ chain.Point, err error) error {
	return err
}
