package routing

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/control/cluster"
)

const (
	// Every node may have requests for every tenant of a lost zone, and a lookup in the store takes six reads.
	// maxClusterLookupRate bounds those lookups over all nodes, per second. See journal/lost-zone-at-peak.md.
	maxClusterLookupRate = 200
	minLookupRate        = 1
	minLookupBurst       = 5
	// Each waiting lookup adds pollSpacing to the interval at which all of them poll.
	pollSpacing = time.Millisecond
	// maxPollInterval is below routeRetryInterval, for which waitUntilServed accepts the result of a probe.
	maxPollInterval = 200 * time.Millisecond
)

// isDown reports whether the last probe of node has not found it ready, or one has been unanswered for a while.
func (r *Router) isDown(node string) bool {
	known := r.members.GetMember(node)
	return !known.ProbedAt.IsZero() && !known.Status.Ready || r.members.GetUnansweredDuration(node) >= routeRetryInterval
}

// waitForDownOwner waits, without the store, until the owner of hint is ready or its tenant is claimed.
// The hint may be outdated, so it gives up as soon as this node may make another lookup in the store.
func (r *Router) waitForDownOwner(ctx context.Context, hint Location) (_ Location, found bool) {
	r.updateReadLimits()
	for startTime := time.Now(); ctx.Err() == nil && !r.storeLookups.Allow(); {
		known := r.pollNode(ctx, hint.Node, startTime)
		if known.Status.Ready && time.Since(known.ProbedAt) < cluster.ProbeTimeout && !r.isDown(hint.Node) {
			return Location{hint.Tenant, known.Record.Address}, true
		}
		if claimer, found := r.claims.FindClaimer(hint.Node, hint.Tenant); found {
			return Location{hint.Tenant, claimer}, true
		}
	}
	return Location{}, false
}

// updateReadLimits gives this node its share of maxClusterLookupRate.
func (r *Router) updateReadLimits() {
	limit := max(minLookupRate, maxClusterLookupRate/len(r.members.ListKnownNodes()))
	r.storeLookups.SetLimit(rate.Limit(limit))
	r.storeLookups.SetBurst(max(minLookupBurst, limit))
	r.manifestRereads.SetLimit(rate.Limit(min(maxManifestRereadRate, limit)))
}

func (r *Router) getPollInterval() time.Duration {
	return min(max(ownerPollInterval, time.Duration(r.lookupCount.Load())*pollSpacing), maxPollInterval)
}
