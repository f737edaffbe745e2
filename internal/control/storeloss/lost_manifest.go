package storeloss

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// abandonedStream is a former stream of this node, as the store had it after the failover.
type abandonedStream struct {
	id    chain.StreamID
	index pack.Index
	// wasLost is set once the store has lacked the index.
	wasLost atomic.Bool
}

// RecordAbandonedStream keeps index, that of this node's former stream id, in case the store loses it.
func (r *Rebuilder) RecordAbandonedStream(id chain.StreamID, index pack.Index) {
	r.lastAbandoned.Store(&abandonedStream{id: id, index: index})
}

// listTakenTenants returns those of tenants that this node knows to have had a later owner, or to be purged.
func (r *Rebuilder) listTakenTenants(tenants tenant.ManifestVersions) (taken []chain.TenantID, _ error) {
	if r.IsAcquiringAny(tenants) {
		return nil, failure.Errorf(failure.Unavailable, "node %s may be claiming one of the tenants", r.Membership.Self().Node)
	}
	for id, version := range r.Versions.ListManifestVersions() {
		if last, isListed := tenants[id]; isListed && version.OwnershipEpoch > last.OwnershipEpoch {
			taken = append(taken, id)
		}
	}
	for id := range tenants {
		if r.IsPurged(id) {
			taken = append(taken, id)
		}
	}
	return taken, nil
}

// RecreateInheritedManifest implements tenant.Options.RecreateManifest for the epoch current.
func (r *Rebuilder) RecreateInheritedManifest(ctx context.Context, current *Epoch, last *catalog.Verified) error {
	id, owner := last.Manifest.Tenant, last.Manifest.Owner.Stream
	request := epochOutcomeRequest{Stream: owner, Tenants: tenant.ManifestVersions{id: last.GetVersion()}, IgnoresIndex: true}
	var hasUnknownSuccessor bool
	var err error
	if owner == current.Writer.ID() {
		err = r.checkNoHandoffWasCommitted(ctx, request, current.Writer.Index().Tenants[id], last)
	} else {
		hasUnknownSuccessor, err = r.recreateAbandonedIndex(ctx, request, last)
	}
	if err != nil {
		return err
	}
	if index, err := stream.ReadIndex(ctx, r.Store, current.Writer.ID()); err != nil {
		return err
	} else if index.State != pack.StateOpen || index.Epoch != current.Writer.Epoch() {
		return stream.ErrFenced
	}
	slog.Error("the store has lost a manifest between two epochs, which is rewritten from memory", "tenant", last.Manifest.Name, "tenant_id", id)
	current.recreatedManifests.Store(id, struct{}{})
	return r.recreateManifests(ctx, []*catalog.Verified{last}, hasUnknownSuccessor)
}

// checkNoHandoffWasCommitted covers a handoff as the last epoch ended. indexed is the tenant's entry in this node's index.
func (r *Rebuilder) checkNoHandoffWasCommitted(ctx context.Context, request epochOutcomeRequest, indexed pack.Tenant, last *catalog.Verified) error {
	replies, err := r.askForOutcomes(ctx, request, cluster.CallPossibleOwners)
	if err := checkNoTenantIsTaken(replies, err); err != nil {
		return err
	}
	// A tenant leaves its stream before a handoff changes its manifest.
	if len(replies.SilentNodes) > 0 && indexed.OwnershipEpoch == last.Manifest.Owner.Epoch && !indexed.Attached {
		return fmt.Errorf("the tenant may have moved to one of the nodes %q, which do not answer", replies.SilentNodes)
	}
	return nil
}

func checkNoTenantIsTaken(replies outcomeReplies, callErr error) error {
	if slices.ContainsFunc(replies.Responses, func(outcome epochOutcome) bool { return len(outcome.TakenTenants) > 0 }) {
		return errors.New("the tenant has had a later owner")
	}
	return callErr
}

// recreateAbandonedIndex lets this node claim the tenant of last from its own former stream, if the loss of the manifest has
// interrupted that stream's failover. It fails unless the store has lost that stream's index too, or the witness equals last.
func (r *Rebuilder) recreateAbandonedIndex(
	ctx context.Context, request epochOutcomeRequest, last *catalog.Verified,
) (hasUnknownSuccessor bool, _ error) {
	abandoned := r.lastAbandoned.Load()
	if abandoned == nil || abandoned.id != request.Stream {
		return false, fmt.Errorf("that version names stream %s, whose last index this process does not have", request.Stream)
	}
	if _, err := stream.ReadIndex(ctx, r.Store, abandoned.id); stream.IsIndexLost(err) {
		abandoned.wasLost.Store(true)
	}
	isIndexLost := abandoned.wasLost.Load()
	if !isIndexLost {
		if isLatest, err := catalog.IsWitnessOf(ctx, r.Store, last); err != nil {
			return false, err
		} else if !isLatest {
			return false, fmt.Errorf("that version names stream %s, which has failed over, and is not that of the witness", abandoned.id)
		}
	}
	if err := catalog.CheckOwnershipIsLatest(ctx, r.Store, last.Manifest); err != nil {
		return false, err
	}
	// A successor may have failed over in turn, so even a node without tenants must answer.
	replies, err := r.askForOutcomes(ctx, request, cluster.CallOtherNodes)
	if err := checkNoTenantIsTaken(replies, err); err != nil || !isIndexLost {
		return false, err
	}
	index := &abandoned.index
	if len(replies.SilentNodes) > 0 {
		if err := r.checkGapIsCertain(ctx, abandoned.id, replies); err != nil {
			return false, err
		}
		index = stream.AddSuccessorLoss(index, r.Clock())
	}
	r.Router.ReportStoreLoss()
	return len(replies.SilentNodes) > 0, stream.RecreateAbandonedIndex(ctx, r.Store, abandoned.id, index)
}
