package acceptloss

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
func (a Acceptor) acceptLostIndexes(
	ctx context.Context, record cluster.Record, result *adminapi.AcceptLossResult,
) (isAnyLost bool, err error) {
	for id := record.Stream(); id.Number > 0; id.Number-- {
		isObsolete := id != record.Stream()
		index, err := stream.ReadRepairedIndex(ctx, a.Store, id)
		switch {
		case stream.IsIndexLost(err):
			var isLost bool
			isLost, err = a.acceptLostIndex(ctx, id, isObsolete, result)
			isAnyLost = isAnyLost || isLost
		case err == nil && isObsolete && index.State != pack.StateAbandoned:
			// An earlier call stopped after it had rebuilt the index.
			if isAnyLost = true; !result.DryRun {
				err = a.endRebuiltStream(ctx, id, isObsolete)
			}
		}
		if err != nil {
			return false, err
		}
	}
	return isAnyLost, nil
}

// acceptLostIndex returns false for an obsolete stream that owns no tenant.
func (a Acceptor) acceptLostIndex(
	ctx context.Context, id chain.StreamID, isObsolete bool, result *adminapi.AcceptLossResult,
) (bool, error) {
	if !isObsolete {
		if status, err := a.Nodes.Probe(ctx, id.Node, 0); err == nil && status.Ready {
			return false, failure.Errorf(failure.Conflict,
				"no loss is at stake: node %s is running, and rewrites the index of stream %s itself", id.Node, id)
		}
	}
	manifests, err := ownership.FindOwnedManifests(ctx, a.Store, id)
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
	if err := stream.RebuildIndex(ctx, a.Store, id, owned); err != nil {
		return true, err
	}
	return true, a.endRebuiltStream(ctx, id, isObsolete)
}

// endRebuiltStream seals the stream id, and abandons it if its node has begun a later one.
func (a Acceptor) endRebuiltStream(ctx context.Context, id chain.StreamID, isObsolete bool) error {
	report, err := a.Logs.Recover(ctx, id, true)
	if err != nil || !isObsolete {
		return err
	}
	return stream.Abandon(ctx, a.Store, id, report.Epoch)
}
