package tenant

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// The calls from the source of a move to its target that keep the tenant reachable if either loses the store.
const (
	// confirmUnloadedMethod succeeds if the tenant has had no owner after the caller.
	confirmUnloadedMethod peer.Method[attachRequest, struct{}]        = "confirm-unloaded"
	commitHandoffMethod   peer.Method[commitHandoffRequest, struct{}] = "commit-handoff"
	openCommittedMethod   peer.Method[openCommittedRequest, struct{}] = "open-committed"
)

// arrivalReadTimeout bounds each store read of a load for which the former owner's word can be used instead.
const arrivalReadTimeout = time.Second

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
	tenant, request := h.tenant, attachRequest{h.tenant.id, h.owner}
	tenant.requests.allowReads(func(ctx context.Context) error {
		_, err := cluster.Call(ctx, tenant.host.Membership, h.node, confirmUnloadedMethod, request)
		return err
	})
	_, err := cluster.Call(ctx, tenant.host.Membership, h.node, commitHandoffMethod, commitHandoffRequest{
		request, tenant.host.computePlacedUntil(h.holdTime), previous.EncodeCopy(), tenant.host.Stream.ListUncertainTimes(tenant.id),
	})
	return err
}

// commitOverLostManifest commits a handoff whose manifest the store has lost during the swap. Neither node would rewrite it
// later. The manifest in memory is current while this node is not fenced and the target has not loaded the tenant.
func (h *handoff) commitOverLostManifest(ctx context.Context, change *detachedChange) error {
	shared, previous := h.tenant.host, h.tenant.getBackup().GetStoredManifest()
	next := previous.Manifest.Clone()
	next.AddUncertainTimes(shared.Stream.ListUncertainTimes(h.tenant.id))
	err := change.change(next)
	if err == nil {
		err = shared.Leader.ConfirmOwnership(ctx)
	}
	if err == nil {
		_, err = cluster.Call(ctx, shared.Membership, h.node, confirmUnloadedMethod, attachRequest{h.tenant.id, h.owner})
	}
	if err == nil {
		_, err = catalog.RecreateManifest(ctx, shared.Store, previous, next)
	}
	return err
}

// openTarget follows the commit of the handoff. If it fails, the first request opens the tenant.
func (h *handoff) openTarget(ctx context.Context) {
	tenant := h.tenant
	if committed := tenant.getBackup().GetStoredManifest(); committed.Manifest.Owner == h.owner {
		request := openCommittedRequest{tenant.id, committed.EncodeCopy(), h.holdsName}
		if _, err := cluster.Call(ctx, tenant.host.Membership, h.node, openCommittedMethod, request); err == nil {
			return
		}
	}
	_, _ = cluster.Call(ctx, tenant.host.Membership, h.node, openMethod, tenant.id)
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
func (h *host) findArrival(id chain.TenantID, owner manifest.Ownership) (found *arrival) {
	_ = h.withExecutor(id, func(target *executor) error {
		if current := target.arrival.Load(); current != nil && current.owner == owner {
			found = current
		}
		return nil
	})
	return found
}

func (m *Manager) confirmUnloaded(ctx context.Context, request attachRequest) (struct{}, error) {
	if m.host.findArrival(request.Tenant, request.Owner) == nil {
		return struct{}{}, failure.Errorf(failure.Unavailable, "node %s may have loaded tenant %s", m.host.Config.NodeID, request.Tenant)
	}
	return struct{}{}, m.host.Leader.ConfirmOwnership(ctx)
}

// commitHandoff has the effect that a delayed write of the source would have, since it replaces only the same manifest.
func (m *Manager) commitHandoff(ctx context.Context, request commitHandoffRequest) (struct{}, error) {
	previous, err := catalog.DecodeHandoff(request.Tenant, request.Previous)
	if err != nil {
		return struct{}{}, err
	}
	current, err := m.host.rereadManifest(ctx, previous)
	if err != nil {
		return struct{}{}, err
	}
	switch owner := current.Manifest.Owner; {
	case owner == request.Owner:
	case owner.Epoch >= request.Owner.Epoch:
		err = failure.Errorf(failure.NotOwner, "tenant %s is in ownership epoch %d of stream %s", request.Tenant, owner.Epoch, owner.Stream)
	case request.Owner.Stream != m.host.Stream.ID() || !bytes.Equal(current.EncodeCopy(), request.Previous):
		err = failure.Errorf(failure.Conflict, "the manifest of tenant %s or its target has changed since its handoff was sent", request.Tenant)
	default:
		next := current.Manifest.Clone()
		setOwner(next, request.Owner)
		next.PlacedUntil = request.PlacedUntil
		next.AddUncertainTimes(request.UncertainTimes)
		_, err = m.host.swapAsOwner(ctx, current, next)
	}
	return struct{}{}, err
}

func (m *Manager) openCommitted(ctx context.Context, request openCommittedRequest) (struct{}, error) {
	committed, err := catalog.DecodeHandoff(request.Tenant, request.Manifest)
	if err != nil {
		return struct{}{}, err
	}
	if current := m.host.findArrival(request.Tenant, committed.Manifest.Owner); current != nil {
		current.committed.Store(&committedHandoff{committed, request.HoldsName})
	}
	return m.openAfterMove(ctx, request.Tenant)
}

// getCommitted returns nil for a nil arrival too.
func (a *arrival) getCommitted() *committedHandoff {
	if a == nil {
		return nil
	}
	return a.committed.Load()
}

// healManifest returns the stored manifest, or that of a committed handoff to this incarnation if the store fails or has lost it.
func (e *executor) healManifest(ctx context.Context) (current *catalog.Verified, err error) {
	if handoff := e.arrival.Load().getCommitted(); handoff != nil {
		readCtx, cancel := context.WithTimeout(ctx, arrivalReadTimeout)
		defer cancel()
		current, err = e.host.rereadManifest(readCtx, handoff.manifest)
	} else {
		current, err = e.host.healOrRecreateManifest(ctx, e.id)
	}
	if handoff := e.arrival.Load().getCommitted(); handoff != nil && isStoreFailure(err) && ctx.Err() == nil {
		return handoff.manifest, nil
	} else if handoff != nil && failure.IsDamage(err) {
		return e.host.replaceLostManifest(ctx, handoff.manifest, err)
	}
	return current, err
}

// rereadManifest is catalog.ReadVerifiedForSwap, in fewer round trips if the store has known or a later version.
func (h *host) rereadManifest(ctx context.Context, known *catalog.Verified) (*catalog.Verified, error) {
	current, outdated, err := catalog.RereadForSwap(ctx, h.Store, known)
	if outdated != nil {
		return catalog.ReadVerifiedForSwap(ctx, h.Store, known.Manifest.Tenant)
	}
	return current, err
}

// keepNameIfStoreFails returns bind for a tenant whose former owner held its name. The next audit checks the binding.
func keepNameIfStoreFails(bind bindFunc) bindFunc {
	return func(ctx context.Context, store objectstore.Store, name string, id chain.TenantID) error {
		ctx, cancel := context.WithTimeout(ctx, arrivalReadTimeout)
		defer cancel()
		if err := bind(ctx, store, name, id); !isStoreFailure(err) {
			return err
		}
		return nil
	}
}

func isStoreFailure(err error) bool {
	return failure.CodeOf(markOutcomeUnknown(err)) == failure.OutcomeUnknown
}
