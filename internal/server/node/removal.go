package node

import (
	"context"
)

func (b backend) RemoveNode(ctx context.Context, nodeID string) error {
	if err := b.waitUntilJoined(ctx); err != nil {
		return err
	}
	return b.membership.RemoveNode(ctx, nodeID)
}
