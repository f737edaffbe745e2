package node

import (
	"context"

	"bilberry.dev/bilberry/internal/control/cluster"
)

// detectRenamedStore precedes checkStore. At a new store_url, a former peer that has kept running can prove
// that the store is no copy. That saves the audit of every object, during which the node's tenants are down.
func (n *node) detectRenamedStore(ctx context.Context, stored cluster.Record) {
	state := n.binding.getState()
	if !n.binding.hasNewURL() || state.RegistrationID != stored.RegistrationID {
		return
	}
	n.membership.ConnectUntil(ctx, state.PeerNodes, n.location.HasProvedInheritedID)
	n.binding.isRenamed.Store(n.location.HasProvedInheritedID())
}
