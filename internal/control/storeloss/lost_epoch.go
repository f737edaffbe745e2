package storeloss

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
)

// An owner that is fenced while its bucket is emptied has its index and manifests only in memory, and the
// store no longer shows what followed the fence. The other nodes do, so it asks them before it writes anything.

const (
	epochOutcomeMethod peer.Method[epochOutcomeRequest, epochOutcome] = "epoch-outcome"

	manifestRecreationConcurrency = 32
)

type epochOutcomeRequest struct {
	Stream  chain.StreamID
	Epoch   uint64
	Tenants tenant.ManifestVersions
	// IgnoresIndex asks for TakenTenants even if the store has the index.
	IgnoresIndex bool
}

// epochOutcome is what one node knows of the time after an epoch of another.
type epochOutcome struct {
	// IsContinued is set if this node's store has the index, or another process has begun a later epoch.
	IsContinued bool
	// IsAbandoned is set while this node may claim tenants from a cached index.
	IsAbandoned bool
	// TakenTenants have had a later owner.
	TakenTenants []chain.TenantID
	// ClaimsWithoutGap is set while this node would claim the tenants from an index that records no loss.
	ClaimsWithoutGap bool
	// KnownNodes may include a successor that the caller has never heard of, and whose record is lost.
	KnownNodes []string
}

// askForOutcomes is call, and fails if a node has learned of another that was not asked.
func (r *Rebuilder) askForOutcomes(
	ctx context.Context, request epochOutcomeRequest,
	call func(context.Context, *cluster.Membership, peer.Method[epochOutcomeRequest, epochOutcome], epochOutcomeRequest) (outcomeReplies, error),
) (outcomeReplies, error) {
	replies, err := call(ctx, r.Membership, epochOutcomeMethod, request)
	for _, outcome := range replies.Responses {
		if r.Membership.AddKnownNodes(outcome.KnownNodes) && err == nil {
			err = errors.New("the other nodes know of a node that has not been asked yet")
		}
	}
	return replies, err
}

type outcomeReplies = cluster.Replies[epochOutcome]

// checkGapIsCertain precedes a rewrite with a loss. A cached index without that loss lasts a minute.
func (r *Rebuilder) checkGapIsCertain(ctx context.Context, id chain.StreamID, replies outcomeReplies) error {
	own, _ := r.Packs.ReadAbandonedIndex(ctx, id)
	if lacksLoss(own) || slices.ContainsFunc(replies.Responses, func(outcome epochOutcome) bool { return outcome.ClaimsWithoutGap }) {
		return fmt.Errorf("nodes %q may have committed to the tenants of stream %s, and an index of that stream without this loss is still in use",
			replies.SilentNodes, id)
	}
	return nil
}

func lacksLoss(abandoned *pack.Index) bool {
	return abandoned != nil && abandoned.FindLoss(abandoned.Epoch) == nil
}

func (r *Rebuilder) reportEpochOutcome(ctx context.Context, request epochOutcomeRequest) (outcome epochOutcome, err error) {
	if !request.IgnoresIndex {
		if _, err := stream.ReadIndex(ctx, r.Store, request.Stream); !stream.IsIndexLost(err) {
			return epochOutcome{IsContinued: true}, err
		}
		outcome.IsContinued = r.Logs.KnowsLaterEpoch(request.Stream, request.Epoch)
	}
	// These checks have the order of the steps of a claim, so none passes unseen.
	cached, _ := r.Packs.ReadAbandonedIndex(ctx, request.Stream)
	outcome.IsAbandoned, outcome.ClaimsWithoutGap, outcome.KnownNodes = cached != nil, lacksLoss(cached), r.Membership.ListKnownNodes()
	outcome.TakenTenants, err = r.listTakenTenants(request.Tenants)
	return outcome, err
}

// RecreateLostEpoch writes the records of the stopped epoch ended again, if the store has lost its index.
func (r *Rebuilder) RecreateLostEpoch(ctx context.Context, ended *Epoch) error {
	request := epochOutcomeRequest{Stream: ended.Writer.ID(), Epoch: ended.Writer.Epoch(), Tenants: tenant.ManifestVersions{}}
	index, err := stream.ReadIndex(ctx, r.Store, request.Stream)
	if err == nil && index.Epoch == request.Epoch && index.WriterID == ended.Writer.GetWriterID() {
		return r.recreateLostRecord(ctx)
	} else if !stream.IsIndexLost(err) {
		return err
	}
	manifests := slices.DeleteFunc(ended.Tenants.ListLastManifests(), func(last *catalog.Verified) bool {
		return last.Manifest.Owner.Stream != request.Stream
	})
	for _, last := range manifests {
		request.Tenants[last.Manifest.Tenant] = last.GetVersion()
	}
	stored, err := r.Membership.ReadOwnRecord(ctx)
	if err != nil || stored.RegistrationID != "" && stored.RegistrationID != r.Membership.Self().RegistrationID {
		return err // the check of the store refuses the store of another cluster.
	}
	replies, err := r.askForOutcomes(ctx, request, cluster.CallPossibleOwners)
	if err != nil {
		return fmt.Errorf("the store has lost stream %s, and only the other nodes know whether they have taken its tenants. "+
			"Do not restart this node; if another is gone for good, run `bilberry node remove` for it: %w", request.Stream, err)
	}
	isAbandoned := false
	for _, outcome := range replies.Responses {
		if outcome.IsContinued {
			return nil
		}
		isAbandoned = isAbandoned || outcome.IsAbandoned || len(outcome.TakenTenants) > 0
		manifests = slices.DeleteFunc(manifests, func(last *catalog.Verified) bool {
			return slices.Contains(outcome.TakenTenants, last.Manifest.Tenant)
		})
	}
	// A silent node may have taken a tenant and published commits, whose txids must get no second meaning.
	hasUnknownSuccessor := len(replies.SilentNodes) > 0
	if hasUnknownSuccessor {
		if err := r.checkGapIsCertain(ctx, request.Stream, replies); err != nil {
			return err
		}
	}
	slog.Error("the store has lost an ended epoch, which is rewritten from memory",
		"stream", request.Stream, "abandoned", isAbandoned, "silent_nodes", replies.SilentNodes)
	r.Router.ReportStoreLoss()
	if _, err := r.Membership.Register(ctx, func(*cluster.Record) {}); err != nil {
		return err
	}
	if err := errors.Join(r.Membership.RegisterAlias(ctx), r.recreateManifests(ctx, manifests, hasUnknownSuccessor)); err != nil {
		return err
	}
	return r.RetryStep(ctx, func(ctx context.Context) error {
		return r.sealLostEpoch(ctx, ended, isAbandoned, hasUnknownSuccessor)
	})
}

// recreateLostRecord keeps the check of the store from refusing a store that has this process's index, but neither its record nor its tenants.
func (r *Rebuilder) recreateLostRecord(ctx context.Context) error {
	if stored, err := r.Membership.ReadOwnRecord(ctx); err != nil || stored.Node != "" {
		return err
	}
	r.Router.ReportStoreLoss()
	if _, err := r.Membership.RepairOwnRecord(ctx); err != nil {
		return err
	}
	return r.Membership.RegisterAlias(ctx)
}

// sealLostEpoch ends the epoch at its last durable frame. A lost seal covered that, and a successor may have reused later txids.
func (r *Rebuilder) sealLostEpoch(ctx context.Context, ended *Epoch, isAbandoned, hasUnknownSuccessor bool) error {
	id, epoch := ended.Writer.ID(), ended.Writer.Epoch()
	r.Logs.WithholdOwnLog(id, epoch)
	if err := ended.Writer.RecreateEndedIndex(ctx, isAbandoned, hasUnknownSuccessor); err != nil {
		return err
	}
	return r.Logs.SealFromOwnLog(ctx, id, epoch, max(ended.Leader.DurableOffset(), ended.Writer.GetScannedOffset()))
}

func (r *Rebuilder) recreateManifests(ctx context.Context, manifests []*catalog.Verified, hasUnknownSuccessor bool) error {
	var group errgroup.Group
	group.SetLimit(manifestRecreationConcurrency)
	for _, last := range manifests {
		group.Go(func() error {
			next := *last.Manifest
			if hasUnknownSuccessor && r.Membership.FormatGate.Allows(formatgate.EvidenceFormat) {
				next.Owner.HasUnknownSuccessor = true
			}
			if _, err := catalog.RecreateManifest(ctx, r.Store, last, &next); !errors.Is(err, register.ErrConflict) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
