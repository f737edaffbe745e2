package tenant

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The calls that a fork makes to its source's owner, and a former owner to the current one.
const (
	resolveMethod       peer.Method[resolveRequest, resolveResponse] = "resolve"
	pinMethod           peer.Method[pinRequest, struct{}]            = "pin"
	reportObjectsMethod peer.Method[damageReport, struct{}]          = "report-damaged-objects"
	compactTailMethod   peer.Method[chain.TenantID, struct{}]        = "compact-tail"
	checkPinsMethod     peer.Method[chain.TenantID, struct{}]        = "check-pins"
	sourceDamageMethod  peer.Method[chain.TenantID, struct{}]        = "source-damage"
	tokensMethod        peer.Method[chain.TenantID, manifest.Tokens] = "tokens"
	// offerMethod reports whether the tenant is moving to the caller.
	offerMethod peer.Method[offerRequest, bool] = "offer"
)

// HandlePeers answers other nodes' tenant calls with the Manager that getManager returns.
func HandlePeers(server *peer.Server, getManager func() (*Manager, error)) {
	peer.HandleWith(server, getManager, cluster.ClaimMethod, (*Manager).claimTenant)
	peer.HandleWith(server, getManager, cluster.LocateMethod, (*Manager).locateTenant)
	peer.HandleWith(server, getManager, cluster.AddUncertainTimesMethod, (*Manager).addUncertainTimes)
	peer.HandleWith(server, getManager, resolveMethod, (*Manager).resolveForFork)
	peer.HandleWith(server, getManager, pinMethod, (*Manager).pinForFork)
	peer.HandleWith(server, getManager, reportObjectsMethod, (*Manager).handleDamageReport)
	peer.HandleWith(server, getManager, compactTailMethod, (*Manager).compactTail)
	peer.HandleWith(server, getManager, checkPinsMethod, (*Manager).checkPins)
	peer.HandleWith(server, getManager, sourceDamageMethod, (*Manager).handleSourceDamage)
	peer.HandleWith(server, getManager, tokensMethod, (*Manager).readTokens)
	peer.HandleWith(server, getManager, revocationsMethod, (*Manager).serveRevocations)
	peer.HandleWith(server, getManager, offerMethod, (*Manager).acceptOffer)
	peer.HandleWith(server, getManager, awaitHydrationMethod, (*Manager).awaitHydration)
	peer.HandleWith(server, getManager, pagesMethod, (*Manager).servePages)
	transfer.HandlePeers(server, func() (*transfer.Service, error) {
		manager, err := getManager()
		if err != nil {
			return nil, err
		}
		return manager.host.transfers, nil
	})
}
