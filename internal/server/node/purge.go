package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/purge"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
)

func (n *node) startPurgeService(current *runningEpoch) *purge.Service {
	return purge.Start(current.lifetime, purge.Options{
		Store: n.store, Membership: n.membership, Tenants: current.Tenants, Log: current.log, Logs: n.replication, Known: &n.knownPurges,
		EraseOperations: n.operations.EraseOperations, GCGrace: n.config.GCGrace,
		Streams: &stream.Eraser{
			Store: n.store, Clock: n.clock.Now, CompactedTxid: n.readCompactedTxid,
			Writer: current.Writer, CompactTail: current.Tenants.CompactTail,
		},
	})
}

func (n *node) getPurgeService() (*purge.Service, error) {
	if current := n.current.Load(); current != nil {
		return current.purges, nil
	}
	return nil, n.newNotReadyError()
}

func (b backend) FindPurgeableTenant(ctx context.Context, name string, id chain.TenantID) (*manifest.Manifest, error) {
	service, err := b.getPurgeService()
	if err != nil {
		return nil, err
	}
	return service.FindTenant(ctx, name, id)
}

func (b backend) PurgeTenant(ctx context.Context, planned *manifest.Manifest, request adminapi.PurgeRequest) (adminapi.PurgeResult, error) {
	service, err := b.getPurgeService()
	if err != nil {
		return adminapi.PurgeResult{}, err
	}
	return service.PurgeTenant(ctx, planned, request)
}
