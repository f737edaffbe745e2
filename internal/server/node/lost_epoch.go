package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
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
func (n *node) askForOutcomes(
	ctx context.Context, request epochOutcomeRequest,
	call func(context.Context, *cluster.Membership, peer.Method[epochOutcomeRequest, epochOutcome], epochOutcomeRequest) (outcomeReplies, error),
) (outcomeReplies, error) {
	replies, err := call(ctx, n.membership, epochOutcomeMethod, request)
	for _, outcome := range replies.Responses {
		if n.membership.AddKnownNodes(outcome.KnownNodes) && err == nil {
			err = errors.New("the other nodes know of a node that has not been asked yet")
		}
	}
	return replies, err
}

type outcomeReplies = cluster.Replies[epochOutcome]

// checkGapIsCertain precedes a rewrite with a loss. A cached index without that loss lasts a minute.
func (n *node) checkGapIsCertain(ctx context.Context, id chain.StreamID, replies outcomeReplies) error {
	own, _ := n.packs.ReadAbandonedIndex(ctx, id)
	if lacksLoss(own) || slices.ContainsFunc(replies.Responses, func(outcome epochOutcome) bool { return outcome.ClaimsWithoutGap }) {
		return fmt.Errorf("nodes %q may have committed to the tenants of stream %s, and an index of that stream without this loss is still in use",
			replies.SilentNodes, id)
	}
	return nil
}

func lacksLoss(abandoned *pack.Index) bool {
	return abandoned != nil && abandoned.FindLoss(abandoned.Epoch) == nil
}

func (n *node) reportEpochOutcome(ctx context.Context, request epochOutcomeRequest) (outcome epochOutcome, err error) {
	if !request.IgnoresIndex {
		if _, err := stream.ReadIndex(ctx, n.store, request.Stream); !stream.IsIndexLost(err) {
			return epochOutcome{IsContinued: true}, err
		}
		outcome.IsContinued = n.replication.KnowsLaterEpoch(request.Stream, request.Epoch)
	}
	// These checks have the order of the steps of a claim, so none passes unseen.
	cached, _ := n.packs.ReadAbandonedIndex(ctx, request.Stream)
	outcome.IsAbandoned, outcome.ClaimsWithoutGap, outcome.KnownNodes = cached != nil, lacksLoss(cached), n.membership.ListKnownNodes()
	outcome.TakenTenants, err = n.listTakenTenants(request.Tenants)
	return outcome, err
}

// registerAfterEpoch is registerNode once the incarnation ended has stopped.
func (n *node) registerAfterEpoch(ctx context.Context, ended *incarnation) (err error) {
	for range 2 { // The bucket may be emptied between the two steps.
		if err = n.recreateLostEpoch(ctx, ended); err == nil {
			err = n.registerNode(ctx)
		}
		if !errors.Is(err, errWrongStore) {
			break
		}
	}
	return err
}

// isLastEpoch is false if ended is nil, or this process has begun a later stream or epoch.
func (n *node) isLastEpoch(ended *incarnation) bool {
	return ended != nil && n.membership.Self().Stream() == ended.writer.ID() && n.binding.getState().Stream.Epoch == ended.writer.Epoch()
}

// recreateLostEpoch writes the records of the stopped incarnation ended again, if the store has lost its index.
func (n *node) recreateLostEpoch(ctx context.Context, ended *incarnation) error {
	request := epochOutcomeRequest{Stream: ended.writer.ID(), Epoch: ended.writer.Epoch(), Tenants: tenant.ManifestVersions{}}
	index, err := stream.ReadIndex(ctx, n.store, request.Stream)
	if err == nil && index.Epoch == request.Epoch && index.WriterID == ended.writer.GetWriterID() {
		return n.recreateLostRecord(ctx)
	} else if !stream.IsIndexLost(err) {
		return err
	}
	manifests := slices.DeleteFunc(ended.tenants.ListLastManifests(), func(last *catalog.Verified) bool {
		return last.Manifest.Owner.Stream != request.Stream
	})
	for _, last := range manifests {
		request.Tenants[last.Manifest.Tenant] = last.GetVersion()
	}
	stored, err := n.membership.ReadOwnRecord(ctx)
	if err != nil || stored.RegistrationID != "" && stored.RegistrationID != n.membership.Self().RegistrationID {
		return err // checkStore refuses the store of another cluster.
	}
	replies, err := n.askForOutcomes(ctx, request, cluster.CallPossibleOwners)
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
		if err := n.checkGapIsCertain(ctx, request.Stream, replies); err != nil {
			return err
		}
	}
	slog.Error("the store has lost an ended epoch, which is rewritten from memory",
		"stream", request.Stream, "abandoned", isAbandoned, "silent_nodes", replies.SilentNodes)
	n.router.ReportStoreLoss()
	if _, err := n.membership.Register(ctx, func(*cluster.Record) {}); err != nil {
		return err
	}
	if err := errors.Join(n.membership.RegisterAlias(ctx), n.recreateManifests(ctx, manifests)); err != nil {
		return err
	}
	return n.retryStartupStep(ctx, func(ctx context.Context) error { return n.sealLostEpoch(ctx, ended, isAbandoned, hasUnknownSuccessor) })
}

// recreateLostRecord keeps checkStore from refusing a store that has this process's index, but neither its record nor its tenants.
func (n *node) recreateLostRecord(ctx context.Context) error {
	if stored, err := n.membership.ReadOwnRecord(ctx); err != nil || stored.Node != "" {
		return err
	}
	n.router.ReportStoreLoss()
	if _, err := n.membership.RepairOwnRecord(ctx); err != nil {
		return err
	}
	return n.membership.RegisterAlias(ctx)
}

// sealLostEpoch ends the epoch at its last durable frame. A lost seal covered that, and a successor may have reused later txids.
func (n *node) sealLostEpoch(ctx context.Context, ended *incarnation, isAbandoned, hasUnknownSuccessor bool) error {
	id, epoch := ended.writer.ID(), ended.writer.Epoch()
	n.replication.WithholdOwnLog(id, epoch)
	if err := ended.writer.RecreateEndedIndex(ctx, isAbandoned, hasUnknownSuccessor); err != nil {
		return err
	}
	return n.replication.SealFromOwnLog(ctx, id, epoch, max(ended.leader.DurableOffset(), ended.writer.GetScannedOffset()))
}

func (n *node) recreateManifests(ctx context.Context, manifests []*catalog.Verified) error {
	var group errgroup.Group
	group.SetLimit(manifestRecreationConcurrency)
	for _, last := range manifests {
		group.Go(func() error {
			if _, err := catalog.RecreateManifest(ctx, n.store, last, last.Manifest); !errors.Is(err, register.ErrConflict) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
