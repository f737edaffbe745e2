package node

import "context"

// mayReplaceReplica reports whether the log of owner may get further commits, for which it needs another replica.
func (b backend) mayReplaceReplica(ctx context.Context, owner string) (bool, error) {
	record, err := b.membership.FindNode(ctx, owner)
	return !record.Draining, err
}

// isAloneWithoutStore reports whether owner lacks the store, which it needs to change its log replicas,
// while this node and two others have it: those can be the owner and the replica of its tenants.
func (b backend) isAloneWithoutStore(ctx context.Context, owner string) bool {
	status, err := b.membership.Probe(ctx, owner, 0)
	return err == nil && status.LacksStore && b.store.IsHealthy() && b.membership.CanServeWithout(ctx, owner, 3)
}
