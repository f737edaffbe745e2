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
