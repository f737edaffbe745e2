package routing

import (
	"cmp"
	"context"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
)

// RebuildDuration is how long after a loss in the store other nodes may still be rewriting their objects.
// An idle node notices a loss within a minute.
const RebuildDuration = 10 * time.Minute

// ReportStoreLoss records that the store has lost an object of this node, and so perhaps any other.
func (r *Router) ReportStoreLoss() { r.storeLossAt.Store(new(time.Now())) }

// HasRecentStoreLoss reports whether ReportStoreLoss was called within RebuildDuration.
func (r *Router) HasRecentStoreLoss() bool {
	lossAt := r.storeLossAt.Load()
	return lossAt != nil && time.Since(*lossAt) < RebuildDuration
}

// mayHaveLostNames reports whether the store lacks this node's record now, or has recently lost an object of this node.
func (r *Router) mayHaveLostNames(ctx context.Context) bool {
	return r.HasRecentStoreLoss() || r.members.IsOwnRecordLost(ctx)
}

// FindOwnerDuringRebuild returns the node that serves the tenant of key, a name or the result of directory.FormatIDKey,
// if the store may have lost that name. Otherwise the store alone decides whether a name is in use, and it asks no node.
// It returns failure.Unavailable if a node that may serve the tenant gives no answer.
func (r *Router) FindOwnerDuringRebuild(ctx context.Context, key string) (_ Location, found bool, _ error) {
	if !r.mayHaveLostNames(ctx) {
		return Location{}, false, nil
	}
	for deadline := time.Now().Add(cluster.WatchProbeTimeout); ; {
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
	if !r.doAllOwnersRegister() {
		return r.requireAnswers(ctx, r.members.ListActiveNodes(), key)
	}
	// A registered owner that answers needs no proof, for which another node may be missing.
	location, found, undecidedNode := r.requireAnswers(ctx, listOwners(r.directory.Find(ctx, key)), key)
	if found || undecidedNode != "" {
		return location, found, undecidedNode
	}
	entries, missingNode := r.directory.FindAll(ctx, key)
	if location, found, undecidedNode = r.requireAnswers(ctx, listOwners(entries), key); found {
		return location, true, ""
	}
	return Location{}, false, cmp.Or(undecidedNode, missingNode)
}

// requireAnswers is askOwners. undecidedNode is one of nodes that has given no answer and may serve tenants.
func (r *Router) requireAnswers(ctx context.Context, nodes []string, key string) (_ Location, found bool, undecidedNode string) {
	location, found, undecidedNodes := r.askOwners(ctx, nodes, key, cluster.WatchProbeTimeout)
	for _, node := range undecidedNodes {
		if !found && r.members.MayServeTenants(ctx, node) {
			return Location{}, false, node
		}
	}
	return location, found, ""
}

func (r *Router) answersProbe(ctx context.Context, node string) bool {
	_, err := r.members.SendProbe(ctx, node, cluster.ProbeTimeout)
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
