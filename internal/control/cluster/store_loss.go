package cluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// rebuildDuration is how long after a loss in the store other nodes may still be rewriting their objects.
// An idle node notices a loss within a minute.
const rebuildDuration = 10 * time.Minute

// ReportStoreLoss records that the store has lost an object of this node, and so perhaps any other.
func (r *Router) ReportStoreLoss() { r.storeLossAt.Store(new(time.Now())) }

// HasRecentStoreLoss reports whether ReportStoreLoss was called within rebuildDuration.
func (r *Router) HasRecentStoreLoss() bool {
	lossAt := r.storeLossAt.Load()
	return lossAt != nil && time.Since(*lossAt) < rebuildDuration
}

// RepairOwnRecord rewrites the copies of this node's record that the store has lost. The node must be registered.
func (m *Membership) RepairOwnRecord(ctx context.Context) (wasLost bool, err error) {
	_, err = register.Heal(ctx, m.store, getRecordKey(m.nodeID))
	if !isLost(err) {
		return false, err
	}
	slog.Warn("the store has lost this node's record, which is rewritten", "error", err)
	_, err = m.Register(ctx, func(*Record) {})
	return true, err
}

// mayHaveLostNames reports whether the store lacks this node's record now, or has recently lost an object of this node.
func (r *Router) mayHaveLostNames(ctx context.Context) bool {
	if r.HasRecentStoreLoss() {
		return true
	}
	_, err := register.Read(ctx, r.membership.store, getRecordKey(r.membership.nodeID))
	return isLost(err)
}

func isLost(err error) bool { return errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) }

// FindOwnerDuringRebuild returns the node that serves the tenant of key, a name or the result of directory.FormatIDKey,
// if the store may have lost that name. Otherwise the store alone decides whether a name is in use, and it asks no node.
// It returns failure.Unavailable if a node that may serve the tenant gives no answer.
func (r *Router) FindOwnerDuringRebuild(ctx context.Context, key string) (_ Location, found bool, _ error) {
	if !r.mayHaveLostNames(ctx) {
		return Location{}, false, nil
	}
	for deadline := time.Now().Add(watchProbeTimeout); ; {
		location, found, undecidedNode := r.askPossibleOwners(ctx, key)
		if undecidedNode == "" {
			return location, found, nil
		}
		// A reachable node neither confirms nor denies while it starts an epoch or loads its tenants.
		if time.Now().After(deadline) || !r.answersProbe(ctx, undecidedNode) || !contextutil.Sleep(ctx, routeRetryInterval) {
			return Location{}, false, failure.Errorf(failure.Unavailable,
				"the store has lost objects, and node %s, which may have a tenant %q, does not answer", undecidedNode, key)
		}
	}
}

// askPossibleOwners makes one attempt. Unless a node serves key, undecidedNode is one that may and has not denied it, or empty.
func (r *Router) askPossibleOwners(ctx context.Context, key string) (_ Location, found bool, undecidedNode string) {
	m := r.membership
	if !r.doAllOwnersRegister() {
		return r.requireAnswers(ctx, m.getActiveRing(), key)
	}
	// A registered owner that answers needs no proof, for which another node may be missing.
	location, found, undecidedNode := r.requireAnswers(ctx, listOwners(m.Directory.Find(ctx, key)), key)
	if found || undecidedNode != "" {
		return location, found, undecidedNode
	}
	entries, missingNode := m.Directory.FindAll(ctx, key)
	if location, found, undecidedNode = r.requireAnswers(ctx, listOwners(entries), key); found {
		return location, true, ""
	}
	return Location{}, false, cmp.Or(undecidedNode, missingNode)
}

// requireAnswers is askOwners. undecidedNode is one of nodes that has given no answer and may serve tenants.
func (r *Router) requireAnswers(ctx context.Context, nodes []string, key string) (_ Location, found bool, undecidedNode string) {
	location, found, undecidedNodes := r.askOwners(ctx, nodes, key, watchProbeTimeout)
	for _, node := range undecidedNodes {
		if !found && r.membership.mayServeTenants(ctx, node) {
			return Location{}, false, node
		}
	}
	return location, found, ""
}

func (r *Router) answersProbe(ctx context.Context, node string) bool {
	_, err := r.membership.sendProbe(ctx, node, probeTimeout)
	return err == nil
}

// findLiveSuccessor is FindOwnerDuringRebuild for a name that a deleted tenant may have rewritten first.
// That tenant's owner repeats the check, so on a slow store this one gives up after half of the time that ctx has left.
func (r *Router) findLiveSuccessor(ctx context.Context, name string) (location Location, found bool) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	location, found, _ = r.FindOwnerDuringRebuild(ctx, name)
	return location, found
}

// mayServeTenants is false if the store shows that the stream of node has failed over or has ended empty.
// It reads no manifest, since those may be lost.
func (m *Membership) mayServeTenants(ctx context.Context, node string) bool {
	record, err := m.reloadRecord(ctx, node)
	if err != nil {
		record = m.getMember(node).record
	}
	if record.Node == "" {
		// Nothing reads the record of an absent node, so a process that started after its removal has only the gossip.
		return !m.isKnownAbsent(node)
	}
	if record.Removed {
		return false
	}
	index, err := stream.ReadIndex(ctx, m.store, record.Stream())
	return err != nil || index.State != pack.StateAbandoned && (index.State != pack.StateSealed || hasAttachedTenant(index))
}

func hasAttachedTenant(index pack.Index) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(index.Tenants)), func(tenant pack.Tenant) bool { return tenant.Attached })
}
