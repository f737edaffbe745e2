package api

import (
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// The fork would resolve its point by id at the tenant's present owner, although the name may now mean another tenant.
func TestFencedOwnerDoesNotForkForTheAdministrator(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	node.createTenant("shop").statusError, node.handler.routeTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond

	requireCode(t, failure.Unavailable, getError(node.admin.ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(1))))
}
