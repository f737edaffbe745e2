package tenant

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// The calls that a fork makes to its source's owner, a move to its target, and a former owner to the current one.
const (
	resolveMethod       peer.Method[resolveRequest, resolveResponse] = "resolve"
	pinMethod           peer.Method[pinRequest, struct{}]            = "pin"
	reportObjectsMethod peer.Method[damageReport, struct{}]          = "report-damaged-objects"
	compactTailMethod   peer.Method[chain.TenantID, struct{}]        = "compact-tail"
	checkPinsMethod     peer.Method[chain.TenantID, struct{}]        = "check-pins"
	sourceDamageMethod  peer.Method[chain.TenantID, struct{}]        = "source-damage"
	tokensMethod        peer.Method[chain.TenantID, manifest.Tokens] = "tokens"
	copyMethod          peer.Method[chain.TenantID, chain.StreamID]  = "copy"
	prepareMethod       peer.Method[chain.TenantID, chain.StreamID]  = "prepare"
	attachMethod        peer.Method[attachRequest, struct{}]         = "attach"
	openMethod          peer.Method[chain.TenantID, struct{}]        = "open"
	// offerMethod reports whether the tenant is moving to the caller.
	offerMethod peer.Method[offerRequest, bool] = "offer"
)

// HandlePeers answers other nodes' tenant calls with the Manager that getManager returns.
func HandlePeers(server *peer.Server, getManager func() (*Manager, error)) {
	handleMethod(server, getManager, cluster.ClaimMethod, (*Manager).claimTenant)
	handleMethod(server, getManager, cluster.LocateMethod, (*Manager).locateTenant)
	handleMethod(server, getManager, cluster.AddUncertainTimesMethod, (*Manager).addUncertainTimes)
	handleMethod(server, getManager, resolveMethod, (*Manager).resolveForFork)
	handleMethod(server, getManager, pinMethod, (*Manager).pinForFork)
	handleMethod(server, getManager, reportObjectsMethod, (*Manager).handleDamageReport)
	handleMethod(server, getManager, compactTailMethod, (*Manager).compactTail)
	handleMethod(server, getManager, checkPinsMethod, (*Manager).checkPins)
	handleMethod(server, getManager, sourceDamageMethod, (*Manager).handleSourceDamage)
	handleMethod(server, getManager, tokensMethod, (*Manager).readTokens)
	handleMethod(server, getManager, revocationsMethod, (*Manager).serveRevocations)
	handleMethod(server, getManager, copyMethod, (*Manager).copyForMove)
	handleMethod(server, getManager, prepareMethod, (*Manager).prepareForMove)
	handleMethod(server, getManager, attachMethod, (*Manager).attachForMove)
	handleMethod(server, getManager, openMethod, (*Manager).openAfterMove)
	handleMethod(server, getManager, confirmUnloadedMethod, (*Manager).confirmUnloaded)
	handleMethod(server, getManager, commitHandoffMethod, (*Manager).commitHandoff)
	handleMethod(server, getManager, openCommittedMethod, (*Manager).openCommitted)
	handleMethod(server, getManager, offerMethod, (*Manager).acceptOffer)
	handleMethod(server, getManager, awaitHydrationMethod, (*Manager).awaitHydration)
	handleMethod(server, getManager, pagesMethod, (*Manager).servePages)
	handleMethod(server, getManager, followMethod, (*Manager).followTenant)
}

func handleMethod[Request, Response any](
	server *peer.Server, getManager func() (*Manager, error),
	method peer.Method[Request, Response], handler func(*Manager, context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		manager, err := getManager()
		if err != nil {
			return response, err
		}
		return handler(manager, ctx, request)
	})
}
