package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
)

// acceptLostIndexes rebuilds and seals the streams of the node of record that have lost both copies of
// their index, unless result.DryRun is set. It adds their tenants to result, and reports whether there were any such streams.
func (b backend) acceptLostIndexes(
	ctx context.Context, record cluster.Record, result *adminapi.AcceptLossResult,
) (isAnyLost bool, err error) {
	for id := record.Stream(); id.Number > 0; id.Number-- {
		isObsolete := id != record.Stream()
		index, err := stream.ReadRepairedIndex(ctx, b.store, id)
		switch {
		case stream.IsIndexLost(err):
			var isLost bool
			isLost, err = b.acceptLostIndex(ctx, id, isObsolete, result)
			isAnyLost = isAnyLost || isLost
		case err == nil && isObsolete && index.State != pack.StateAbandoned:
			// An earlier call stopped after it had rebuilt the index.
			if isAnyLost = true; !result.DryRun {
				err = b.endRebuiltStream(ctx, id, isObsolete)
			}
		}
		if err != nil {
			return false, err
		}
	}
	return isAnyLost, nil
}

// acceptLostIndex returns false for an obsolete stream that owns no tenant.
func (b backend) acceptLostIndex(
	ctx context.Context, id chain.StreamID, isObsolete bool, result *adminapi.AcceptLossResult,
) (bool, error) {
	if !isObsolete {
		if status, err := b.membership.Probe(ctx, id.Node, 0); err == nil && status.Ready {
			return false, failure.Errorf(failure.Conflict,
				"no loss is at stake: node %s is running, and rewrites the index of stream %s itself", id.Node, id)
		}
	}
	manifests, err := ownership.FindOwnedManifests(ctx, b.store, id)
	if err != nil || isObsolete && len(manifests) == 0 {
		return false, err
	}
	owned := map[chain.TenantID]stream.OwnedTenant{}
	for _, current := range manifests {
		head := current.FindHead(manifest.StreamEnd{}).Position
		owned[current.Tenant] = stream.OwnedTenant{OwnershipEpoch: current.Owner.Epoch, Head: head}
		if !current.IsTombstone() {
			atRisk := adminapi.TenantAtRisk{Name: current.Name, ID: current.Tenant, BackupTxid: head.Txid}
			result.Tenants = append(result.Tenants, atRisk)
		}
	}
	if result.DryRun {
		return true, nil
	}
	if err := stream.RebuildIndex(ctx, b.store, id, owned); err != nil {
		return true, err
	}
	return true, b.endRebuiltStream(ctx, id, isObsolete)
}

// endRebuiltStream seals the stream id, and abandons it if its node has begun a later one.
func (b backend) endRebuiltStream(ctx context.Context, id chain.StreamID, isObsolete bool) error {
	report, err := b.replication.Recover(ctx, id, true)
	if err != nil || !isObsolete {
		return err
	}
	return stream.Abandon(ctx, b.store, id, report.Epoch)
}
