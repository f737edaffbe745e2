package transfer

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// The calls from the source of a move to its target that keep the tenant reachable if either loses the store.
const (
	// confirmUnloadedMethod succeeds if the tenant has had no owner after the caller.
	confirmUnloadedMethod peer.Method[attachRequest, struct{}]        = "confirm-unloaded"
	commitHandoffMethod   peer.Method[commitHandoffRequest, struct{}] = "commit-handoff"
	openCommittedMethod   peer.Method[openCommittedRequest, struct{}] = "open-committed"
)

// ArrivalReadTimeout bounds each store read of a load for which the former owner's word can be used instead.
const ArrivalReadTimeout = time.Second

type commitHandoffRequest struct {
	attachRequest
	PlacedUntil chain.Time
	// Previous is the encoded copy of the manifest that the handoff replaces.
	Previous []byte
	// UncertainTimes has the ranges that the source's stream holds for the manifest.
	UncertainTimes []clock.UncertainRange `json:",omitempty"`
}

type openCommittedRequest struct {
	Tenant chain.TenantID
	// Manifest is the encoded copy of the manifest that commits the handoff.
	Manifest  []byte
	HoldsName bool
}

// delegateHandoff implements detachedChange.delegate. Reads resume at the detached position meanwhile.
func (h *handoff) delegateHandoff(ctx context.Context, previous *catalog.Verified) error {
	tenant, request := h.tenant, attachRequest{h.tenant.ID(), h.owner}
	tenant.AllowReads(func(ctx context.Context) error {
		_, err := cluster.Call(ctx, h.service.Membership, h.node, confirmUnloadedMethod, request)
		return err
	})
	_, err := cluster.Call(ctx, h.service.Membership, h.node, commitHandoffMethod, commitHandoffRequest{
		request, h.service.computePlacedUntil(h.holdTime), previous.EncodeCopy(), h.service.Stream.ListUncertainTimes(tenant.ID()),
	})
	return err
}

// commitOverLostManifest commits a handoff whose manifest the store has lost during the swap. Neither node would rewrite it
// later. The manifest in memory is current while this node is not fenced and the target has not loaded the tenant.
func (h *handoff) commitOverLostManifest(ctx context.Context, change *detachedChange) error {
	service, previous := h.service, h.tenant.GetBackup().GetStoredManifest()
	next := previous.Manifest.Clone()
	next.AddUncertainTimes(service.Stream.ListUncertainTimes(h.tenant.ID()))
	err := change.change(next)
	if err == nil {
		err = service.Leader.ConfirmOwnership(ctx)
	}
	if err == nil {
		_, err = cluster.Call(ctx, service.Membership, h.node, confirmUnloadedMethod, attachRequest{h.tenant.ID(), h.owner})
	}
	if err == nil {
		_, err = catalog.RecreateManifest(ctx, service.Store, previous, next)
	}
	return err
}

// openTarget follows the commit of the handoff. If it fails, the first request opens the tenant.
func (h *handoff) openTarget(ctx context.Context) {
	tenant := h.tenant
	if committed := tenant.GetBackup().GetStoredManifest(); committed.Manifest.Owner == h.owner {
		request := openCommittedRequest{tenant.ID(), committed.EncodeCopy(), h.holdsName}
		if _, err := cluster.Call(ctx, h.service.Membership, h.node, openCommittedMethod, request); err == nil {
			return
		}
	}
	_, _ = cluster.Call(ctx, h.service.Membership, h.node, openMethod, tenant.ID())
}

// arrival is a handoff to this incarnation, from its attachment until the first attempt to load the tenant.
// While it lasts and this incarnation is not fenced, no node has served the tenant at the epoch of owner or later.
type arrival struct {
	owner     manifest.Ownership
	committed atomic.Pointer[committedHandoff]
}

// committedHandoff is what the former owner knew when it had committed the handoff.
type committedHandoff struct {
	manifest  *catalog.Verified
	holdsName bool
}

// findArrival returns nil unless the tenant id is arriving with the ownership owner.
func (s *Service) findArrival(id chain.TenantID, owner manifest.Ownership) (found *arrival) {
	_ = s.Host.WithExecutor(id, func(executor Executor) error {
		if current := executor.GetTarget().arrival.Load(); current != nil && current.owner == owner {
			found = current
		}
		return nil
	})
	return found
}

func (s *Service) confirmUnloaded(ctx context.Context, request attachRequest) (struct{}, error) {
	if s.findArrival(request.Tenant, request.Owner) == nil {
		return struct{}{}, failure.Errorf(failure.Unavailable, "node %s may have loaded tenant %s", s.Config.NodeID, request.Tenant)
	}
	return struct{}{}, s.Leader.ConfirmOwnership(ctx)
}

// commitHandoff has the effect that a delayed write of the source would have, since it replaces only the same manifest.
func (s *Service) commitHandoff(ctx context.Context, request commitHandoffRequest) (struct{}, error) {
	previous, err := catalog.DecodeHandoff(request.Tenant, request.Previous)
	if err != nil {
		return struct{}{}, err
	}
	current, err := s.rereadManifest(ctx, previous)
	if err != nil {
		return struct{}{}, err
	}
	switch owner := current.Manifest.Owner; {
	case owner == request.Owner:
	case owner.Epoch >= request.Owner.Epoch:
		err = failure.Errorf(failure.NotOwner, "tenant %s is in ownership epoch %d of stream %s", request.Tenant, owner.Epoch, owner.Stream)
	case request.Owner.Stream != s.Stream.ID() || !bytes.Equal(current.EncodeCopy(), request.Previous):
		err = failure.Errorf(failure.Conflict, "the manifest of tenant %s or its target has changed since its handoff was sent", request.Tenant)
	default:
		next := current.Manifest.Clone()
		ownerChange{request.Owner, request.PlacedUntil, request.UncertainTimes}.applyTo(next)
		_, err = s.SwapAsOwner(ctx, current, next)
	}
	return struct{}{}, err
}

func (s *Service) openCommitted(ctx context.Context, request openCommittedRequest) (struct{}, error) {
	committed, err := catalog.DecodeHandoff(request.Tenant, request.Manifest)
	if err != nil {
		return struct{}{}, err
	}
	if current := s.findArrival(request.Tenant, committed.Manifest.Owner); current != nil {
		current.committed.Store(&committedHandoff{committed, request.HoldsName})
	}
	return s.openAfterMove(ctx, request.Tenant)
}

// getCommitted returns nil for a nil arrival too.
func (a *arrival) getCommitted() *committedHandoff {
	if a == nil {
		return nil
	}
	return a.committed.Load()
}

// ReadManifest returns the result of readStored. After a committed handoff to this epoch it returns that manifest if
// the store fails, and has replaceLost write it again if the store has lost it.
func (t *Target) ReadManifest(
	ctx context.Context, readStored func(context.Context, chain.TenantID) (*catalog.Verified, error),
	replaceLost func(ctx context.Context, last *catalog.Verified, damage error) (*catalog.Verified, error),
) (current *catalog.Verified, err error) {
	if handoff := t.arrival.Load().getCommitted(); handoff != nil {
		readCtx, cancel := context.WithTimeout(ctx, ArrivalReadTimeout)
		defer cancel()
		current, err = t.service.rereadManifest(readCtx, handoff.manifest)
	} else {
		current, err = readStored(ctx, t.id)
	}
	if handoff := t.arrival.Load().getCommitted(); handoff != nil && action.IsStoreFailure(err) && ctx.Err() == nil {
		return handoff.manifest, nil
	} else if handoff != nil && failure.IsDamage(err) {
		return replaceLost(ctx, handoff.manifest, err)
	}
	return current, err
}

// EndArrival precedes each attempt to load the tenant. It reports whether a former owner
// that held the tenant's name has stated that it committed the handoff to owner.
func (t *Target) EndArrival(owner manifest.Ownership) (wasNameHeld bool) {
	handoff := t.arrival.Swap(nil).getCommitted()
	return handoff != nil && handoff.holdsName && handoff.manifest.Manifest.Owner == owner
}

// rereadManifest is catalog.ReadVerifiedForSwap, in fewer round trips if the store has known or a later version.
func (s *Service) rereadManifest(ctx context.Context, known *catalog.Verified) (*catalog.Verified, error) {
	current, outdated, err := catalog.RereadForSwap(ctx, s.Store, known)
	if outdated != nil {
		return catalog.ReadVerifiedForSwap(ctx, s.Store, known.Manifest.Tenant)
	}
	return current, err
}
