package node

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// checkIsCompacted implements replication.Options.CheckIsCompacted.
func (n *node) checkIsCompacted(ctx context.Context, id chain.TenantID, position chain.Position) error {
	reader, err := restore.OpenVerified(ctx, n.storeGate, id)
	if err != nil || reader.Manifest().GetState() == manifest.Expired {
		return err
	}
	if position.Txid <= reader.Manifest().FindFormerStreamReleaseTxid() {
		stored, err := reader.Resolve(ctx, chain.AtTxid(position.Txid))
		if failure.CodeOf(err) == failure.PointExpired {
			return nil
		} else if err != nil || stored == position {
			return err
		}
	}
	return fmt.Errorf("no segment of tenant %q has its txid %d", reader.Manifest().Name, position.Txid)
}

// mayReplaceReplica reports whether the log of owner may get further commits, for which it needs another replica.
func (b backend) mayReplaceReplica(ctx context.Context, owner string) (bool, error) {
	record, err := b.membership.FindNode(ctx, owner)
	return !record.Draining, err
}

// isAloneWithoutStore reports whether owner lacks the store, which it needs to change its log replicas,
// while this node and two others have it: those can be the owner and the replica of its tenants.
func (b backend) isAloneWithoutStore(ctx context.Context, owner string) bool {
	status, err := b.membership.Probe(ctx, owner, 0)
	return err == nil && status.LacksStore && b.store.IsHealthy() && b.detector.CanServeWithout(ctx, owner, 3)
}
