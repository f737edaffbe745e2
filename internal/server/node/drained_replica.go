package node

import "context"

// mayReplaceReplica reports whether owner and some third node are not drained. Otherwise the log of owner
// has no commits, or only a drained node can be its replica.
func (b backend) mayReplaceReplica(ctx context.Context, owner string) (bool, error) {
	if record, err := b.membership.FindNode(ctx, owner); err != nil || record.Draining {
		return false, err
	}
	cached, err := b.membership.ListRecords(ctx)
	for _, record := range cached {
		if err == nil && record.Node != owner && record.Node != b.config.NodeID {
			if record, err = b.membership.FindNode(ctx, record.Node); err == nil && !record.Draining && !record.Removed {
				return true, nil
			}
		}
	}
	return false, err
}

// isAloneWithoutStore reports whether owner lacks the store, which it needs to change its log replicas,
// while this node and two others have it: those can be the owner and the replica of its tenants.
func (b backend) isAloneWithoutStore(ctx context.Context, owner string) bool {
	status, err := b.membership.Probe(ctx, owner, 0)
	return err == nil && status.LacksStore && b.store.IsHealthy() && b.membership.CanServeWithout(ctx, owner, 3)
}
