package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/failover"
	"bilberry.dev/bilberry/internal/control/fork"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/routing"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The calls that a fork makes to its creator's owner, and a former owner to the current one.
const (
	tokensMethod peer.Method[chain.TenantID, manifest.Tokens] = "tokens"
	// offerMethod reports whether the tenant is moving to the caller.
	offerMethod peer.Method[offerRequest, bool] = "offer"
)

// HandlePeers answers other nodes' tenant calls with the Manager that getManager returns.
func HandlePeers(server *peer.Server, getManager func() (*Manager, error)) {
	peer.HandleWith(server, getManager, failover.ClaimMethod, (*Manager).claimTenant)
	peer.HandleWith(server, getManager, routing.LocateMethod, (*Manager).locateTenant)
	peer.HandleWith(server, getManager, cluster.AddUncertainTimesMethod, (*Manager).addUncertainTimes)
	peer.HandleWith(server, getManager, tokensMethod, (*Manager).readTokens)
	peer.HandleWith(server, getManager, countForkMethod, (*Manager).countFork)
	peer.HandleWith(server, getManager, inheritLimitsMethod, (*Manager).inheritLimits)
	peer.HandleWith(server, getManager, readLimitsMethod, (*Manager).readLimits)
	peer.HandleWith(server, getManager, revocationsMethod, (*Manager).serveRevocations)
	peer.HandleWith(server, getManager, offerMethod, (*Manager).acceptOffer)
	peer.HandleWith(server, getManager, awaitHydrationMethod, (*Manager).awaitHydration)
	peer.HandleWith(server, getManager, pagesMethod, (*Manager).servePages)
	fork.HandlePeers(server, func(ctx context.Context, id chain.TenantID) (fork.Tenant, error) {
		manager, err := getManager()
		if err != nil {
			return nil, err
		}
		tenant, err := manager.Load(ctx, id)
		return forkParty{tenant}, err
	})
	transfer.HandlePeers(server, func() (*transfer.Service, error) {
		manager, err := getManager()
		if err != nil {
			return nil, err
		}
		return manager.host.transfers, nil
	})
}
