package node

import (
	"context"
	"io"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/acceptloss"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/ownercall"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/api"
	"bilberry.dev/bilberry/internal/server/gateway"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const (
	positionsTimeout = time.Second
	joinTimeout      = 2 * time.Second
)

// backend implements api.Backend.
type backend struct{ *node }

var _ api.Tenant = apiTenant{}

// apiTenant implements api.Tenant.
type apiTenant struct {
	*tenant.Tenant
	node *node
}

func (t apiTenant) UpdateTokens(ctx context.Context, update func(*manifest.Tokens) error) error {
	return t.node.advanceMarksAfterChange(ctx, t.Tenant.UpdateTokens(ctx, update))
}

func (t apiTenant) UpdateSettings(ctx context.Context, settings adminapi.TenantSettings) error {
	return t.node.advanceMarksAfterChange(ctx, t.Tenant.UpdateSettings(ctx, settings))
}

func (t apiTenant) Delete(ctx context.Context) error {
	return t.node.advanceMarksAfterChange(ctx, t.Tenant.Delete(ctx))
}

func (t apiTenant) Move(ctx context.Context, node string) error { return t.Place(ctx, node) }

func (t apiTenant) Export(ctx context.Context) (admin.View, error) { return t.Tenant.Export(ctx) }

func (b backend) Route(ctx context.Context, name string, refresh bool) (gateway.Route, error) {
	if current := b.current.Load(); current != nil {
		if local := current.Tenants.FindByName(name); local != nil {
			return gateway.Route{Local: apiTenant{local, b.node}}, nil
		}
	}
	if err := b.waitUntilJoined(ctx); err != nil {
		return gateway.Route{}, err
	}
	location, err := b.router.Locate(ctx, name, refresh)
	if err == nil && !refresh && b.detector.IsStuckStarting(ctx, location.Node) {
		// A node that has not joined cannot tell its caller that the tenant has failed over.
		location, err = b.router.Locate(ctx, name, true)
	}
	if err != nil || location.Node != b.config.NodeID {
		return gateway.Route{Owner: location.Address}, err
	}
	local, err := b.loadTenant(ctx, location.Tenant)
	if err != nil && !refresh && ctx.Err() == nil {
		return b.Route(ctx, name, true)
	}
	return gateway.Route{Local: apiTenant{local, b.node}}, err
}

// waitUntilJoined keeps a node that may have been given the wrong store from answering with its content.
func (b backend) waitUntilJoined(ctx context.Context) error {
	if b.storeGate.IsOpen() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if b.storeGate.WaitUntilOpen(ctx) != nil {
		return b.newNotReadyError()
	}
	return nil
}

func (b backend) loadTenant(ctx context.Context, id chain.TenantID) (*tenant.Tenant, error) {
	manager, err := b.getManager()
	if err != nil {
		return nil, err
	}
	return manager.Load(ctx, id)
}

func (b backend) PlaceTenant(ctx context.Context, excluded []string) (peer.Address, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return peer.Address{}, err
	}
	record, err := b.placement.PlaceTenant(ctx, excluded...)
	return record.Address, err
}

func (b backend) IsDraining() bool { return b.membership.Self().Draining }

func (b backend) Create(ctx context.Context, name string, options adminapi.CreateRequest) (admin.Tenant, error) {
	manager, err := b.getManager()
	if err != nil {
		return nil, err
	}
	created, err := manager.Create(ctx, name, options)
	return apiTenant{created, b.node}, err
}

func (b backend) Import(
	ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
) (admin.Tenant, adminapi.ImportReport, error) {
	manager, err := b.getManager()
	if err != nil {
		return nil, adminapi.ImportReport{}, err
	}
	imported, report, err := manager.Import(ctx, name, input, options)
	return apiTenant{imported, b.node}, report, err
}

func (b backend) Fork(ctx context.Context, request admin.ForkRequest) (admin.Tenant, chain.Position, error) {
	manager, err := b.getManager()
	if err != nil {
		return nil, chain.Position{}, err
	}
	created, position, err := manager.Fork(ctx, fork.Request{
		Source: ownercall.Reference{Name: request.SourceName, ID: request.SourceID, Owner: request.SourceOwner},
		Name:   request.Name, MayReuseName: request.MayReuseName, Creator: request.Creator,
		Point: request.Point, Lifetime: request.Lifetime, SharesLimits: request.SharesLimits,
	})
	return apiTenant{created, b.node}, position, err
}

func (b backend) ExplainNameReuse(ctx context.Context, name string, point chain.Point, pointErr error) error {
	return catalog.ExplainNameReuse(ctx, b.store, name, point, pointErr)
}

func (b backend) ListNodes(ctx context.Context) ([]adminapi.Node, error) {
	records, err := b.membership.ListRecords(ctx)
	nodes := make([]adminapi.Node, len(records))
	for index, record := range records {
		nodes[index] = describeNode(record)
	}
	return nodes, err
}

func (b backend) Positions() []adminapi.TenantPosition {
	current := b.current.Load()
	if current == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(current.lifetime, positionsTimeout)
	defer cancel()
	return current.Tenants.ListPositions(ctx)
}

func (b backend) Drain(ctx context.Context) (adminapi.DrainResult, error) {
	manager, err := b.getManager()
	if err != nil {
		return adminapi.DrainResult{}, err
	}
	movedCount, err := manager.Drain(ctx)
	if err == nil {
		b.replication.LeaveMemberSets(ctx)
		b.replication.SealUnreleasedLogs(ctx, b.isAloneWithoutStore)
		err = b.replication.CheckDiskIsRedundant(ctx, b.mayReplaceReplica)
	}
	return adminapi.DrainResult{Node: b.config.NodeID, MovedCount: movedCount}, err
}

func (b backend) AcceptLoss(ctx context.Context, nodeID string, dryRun bool) (adminapi.AcceptLossResult, error) {
	acceptor := acceptloss.Acceptor{
		Store: b.store, FS: b.files, Nodes: b.membership, Claims: b.reassigner, Logs: b.replication,
	}
	return acceptor.AcceptLoss(ctx, nodeID, dryRun)
}
