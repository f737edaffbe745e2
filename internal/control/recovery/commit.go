package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/generation"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// ownershipEpochStep exceeds the changes of owner that a copy can have missed, whose witnesses and markers it may have,
// together with the revocations of all of a tenant's tokens: the next one of those takes at least the ownership epoch.
const ownershipEpochStep = 1_000_000

// commit replaces the former streams only after the last manifest that needs their packs.
func (r *recovery) commit(ctx context.Context) error {
	progress.Report(ctx, "writing manifests", 0, 0)
	err := parallel.ForEach(ctx, r.listTenants(), concurrency, func(ctx context.Context, t *tenant) error {
		if err := r.writeManifest(ctx, t); err != nil {
			return fmt.Errorf("recover tenant %q (%s): %w", t.name, t.id, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	progress.Report(ctx, "writing names", 0, 0)
	if err := parallel.ForEach(ctx, slices.Collect(maps.Values(r.holders)), concurrency, r.bindName); err != nil {
		return err
	}
	if err := parallel.ForEach(ctx, r.listTenants(), concurrency, r.recordFormerTenant); err != nil {
		return err
	}
	progress.Report(ctx, "replacing nodes", 0, 0)
	if err := r.retireFormerNodes(ctx); err != nil {
		return err
	}
	if err := r.recordLeftovers(ctx); err != nil {
		return err
	}
	return r.storeRecoveryStream(ctx)
}

// writeManifest rewrites every manifest once, a tombstone too, which fails the swaps of paused mirror processes.
func (r *recovery) writeManifest(ctx context.Context, t *tenant) error {
	next, minRevision := t.next, uint64(0)
	if t.original != nil {
		minRevision = t.original.Revision
	}
	switch {
	case r.isRecovered(t):
		// A killed attempt may have written one copy.
		_, err := register.Heal(ctx, r.store, catalog.ManifestKey(t.id))
		return err
	case next == nil && t.original == nil && t.name == "":
		return nil
	case next == nil:
		next = &manifest.Manifest{Tenant: t.id, Name: t.name, CreatedAt: r.now, DeletedAt: r.now, ExpiredAt: r.now}
	default:
		if err := r.finishManifest(ctx, t); err != nil {
			return err
		}
	}
	data, err := manifest.Encode(next)
	if err == nil {
		_, err = register.Overwrite(ctx, r.store, catalog.ManifestKey(t.id), t.value, minRevision, data)
	}
	return err
}

// finishManifest adds the segments of the plan and the gap, and gives the tenant to the recovery's stream.
func (r *recovery) finishManifest(ctx context.Context, t *tenant) error {
	m := t.next
	m.DormantAt = 0
	m.Owner.Stream, m.Owner.Epoch, m.Mirror = r.stream, m.Owner.Epoch+ownershipEpochStep, nil
	if m.IsTombstone() {
		m.EndHistoryAt(m.Compacted, m.Owner.ClosedTime)
		return nil
	}
	if err := t.chain.writeRuns(ctx); err != nil {
		return err
	}
	if t.chain.unreached != nil {
		if err := r.storeBranch(ctx, t); err != nil {
			return err
		}
	}
	gap := r.planGap(t)
	isShared := canShareSnapshot(m)
	m.AddGap(gap, 0, generation.NewID(r.now), r.now)
	m.CurrentGeneration().IsShared = isShared
	if len(t.chain.restorable) == 0 {
		// No node has its database, so a claim needs no `node accept-loss`.
		m.MarkUnrepairable(gap.Base.Txid, gap.Base.Time)
	}
	return verify.UpdateLostRanges(ctx, r.store, m, gap.Base)
}

// planGap returns the gap that follows the truncated manifest of t.
func (r *recovery) planGap(t *tenant) manifest.Gap {
	m := t.next
	gap := manifest.Gap{Parent: m.Compacted, Base: m.Compacted, FromTime: m.Owner.ClosedTime + 1, Key: getManifestKey(t.id)}
	if history := t.getUnreachedHistory(); history != nil {
		gap.Key, gap.FormerStreams = history.cause.Key, []chain.StreamID{r.stream}
		gap.Base.Txid = max(gap.Base.Txid, history.lastGapTxid)
	}
	gap.Base.Txid += manifest.RecoveryGapTxidCount
	gap.Base.Time, gap.Distance = max(r.now, gap.FromTime+1, m.Horizon.Time), gap.Base.Txid-t.getLastKnownTxid()
	return gap
}

// canShareSnapshot reports whether the current generation of m is an undamaged path to its end, from which single pages can be read.
func canShareSnapshot(m *manifest.Manifest) bool {
	current := *m.CurrentGeneration()
	hasIndexedBase := m.IsShared() || m.HasUsableSnapshot(current) && snapshot.IsIndexed(*current.Snapshot)
	return len(m.Damaged) == 0 && hasIndexedBase &&
		current.End() == m.Compacted && compaction.HasOnlyLayers(current)
}

// retireFormerNodes keeps new nodes from contacting the original's, and from continuing or collecting their streams.
func (r *recovery) retireFormerNodes(ctx context.Context) error {
	err := parallel.ForEach(ctx, r.formerStreams, concurrency, func(ctx context.Context, id chain.StreamID) error {
		return stream.StoreAbandoned(ctx, r.store, id, pack.Index{})
	})
	if err != nil {
		return err
	}
	formerNodes, err := garbage.ProveNodesReplaced(ctx, r.store, r.stream.Node)
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, r.store, formerNodes)
}

// storeRecoveryStream lists every tenant that needs an owner in an abandoned stream, under a removed node.
func (r *recovery) storeRecoveryStream(ctx context.Context) error {
	index := pack.Index{Epoch: 1}
	for _, t := range r.tenants {
		if m := t.next; m != nil && (!m.IsTombstone() || len(m.Pins)+len(m.Garbage) > 0) {
			index.Attach(t.id, m.Owner.Epoch, m.Owner.Start)
		}
	}
	if err := stream.StoreAbandoned(ctx, r.store, r.stream, index); err != nil {
		return err
	}
	return cluster.RegisterRemovedNode(ctx, r.store, r.stream)
}
