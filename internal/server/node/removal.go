package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/failure"
)

func (b backend) RemoveNode(ctx context.Context, nodeID string) error {
	if err := b.waitUntilJoined(ctx); err != nil {
		return err
	}
	// A seal that relies on a removal has the current format. The removed node itself need not read it.
	outdated, err := b.upgrade.FindOutdatedNodeExcept(ctx, nodeID)
	if err != nil {
		return err
	}
	if outdated != "" {
		// An unreachable one may be the subject of the next removal.
		if _, err := b.membership.Probe(ctx, outdated, 0); err == nil {
			return failure.Errorf(failure.Conflict, "node %s runs a release without node removal; upgrade it first", outdated)
		}
	}
	return b.membership.RemoveNode(ctx, nodeID)
}

// isRemoved implements replication.Options.IsRemoved.
func (n *node) isRemoved(ctx context.Context, nodeID string) bool {
	return n.membership.FormatGate.IsOpen() && n.membership.IsRemoved(ctx, nodeID)
}
