package cluster

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/control/rebalance"
)

const (
	placementSampleSize = 3
	targetSampleSize    = 4
	// maxHealthSampleSize bounds the search for a healthy node, which finds none in a store outage.
	maxHealthSampleSize = 4 * placementSampleSize
	// targetListingLifetime is long because every node lists, even an idle one. A new node tells its neighbors itself.
	targetListingLifetime = 10 * time.Minute
	// loadMargin is the difference in load that overrides the order of the
	// candidates. It keeps concurrent placements from all choosing one node.
	loadMargin = 2
	// On a loaded node the margin is 1/loadMarginDivisor of the load.
	loadMarginDivisor = 4
	// failedProbeLifetime is how long placement skips an unreachable node.
	failedProbeLifetime = 5 * time.Second
)

// PlaceTenant chooses the owner of a new or moving tenant, among the nodes that are not excluded.
func (m *Membership) PlaceTenant(ctx context.Context, excluded ...string) (Record, error) {
	// A new node announces itself to its neighbors, so the listing need not delay this placement.
	go m.loadRing(context.WithoutCancel(ctx), listingLifetime)
	ring := m.getActiveRing()
	first := (m.placementCursor.Add(1) - 1) % uint64(len(ring))
	return m.chooseNode(ctx, slices.Concat(ring[first:], ring[:first]), excluded)
}

// chooseClaimer chooses the next owner of a failed node's tenant. After preferred, the
// candidates are in rendezvous order, so nodes that decide independently tend to agree.
func (m *Membership) chooseClaimer(
	ctx context.Context, tenant chain.TenantID, preferred string, excluded []string,
) (Record, error) {
	if preferred != "" {
		record, err := m.chooseNode(ctx, []string{preferred}, excluded)
		if err == nil && m.getMember(preferred).status.IsHealthy() {
			return record, nil
		}
	}
	go m.loadRing(context.WithoutCancel(ctx), listingLifetime)
	seed := xxh3.Hash(tenant[:])
	candidates := slices.SortedFunc(slices.Values(m.getActiveRing()), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	return m.chooseNode(ctx, candidates, excluded)
}

// chooseNode returns the least loaded of the first few candidates that accept tenants.
// It returns an unhealthy node only if it finds no other, as in a store outage.
func (m *Membership) chooseNode(ctx context.Context, candidates, excluded []string) (Record, error) {
	candidates = slices.DeleteFunc(candidates, func(node string) bool { return slices.Contains(excluded, node) })
	present, absent := m.splitByPresence(candidates)
	best := m.findBestOwner(ctx, present)
	if best == nil {
		best = m.findBestOwner(ctx, absent) // The return of a node may not have been announced yet.
	}
	if best != nil {
		return best.Record, nil
	}
	return Record{}, failure.Errorf(failure.Unavailable, "none of %d nodes accepts a tenant: each is down, starting, draining or out of space; see `bilberry node list`", len(candidates))
}

// splitByPresence separates the nodes that have failed over. The probe of a lost machine would wait for its timeout.
func (m *Membership) splitByPresence(nodes []string) (present, absent []string) {
	for _, node := range nodes {
		if m.isKnownAbsent(node) {
			absent = append(absent, node)
		} else {
			present = append(present, node)
		}
	}
	return present, absent
}

// isKnownAbsent reports whether node has failed over or is removed, and has not returned.
func (m *Membership) isKnownAbsent(node string) bool {
	// A node of a release without the directory cannot announce its return.
	return m.Directory.IsAbsent(node) && m.FormatGate.Allows(formatgate.RecordFormat)
}

func (m *Membership) findBestOwner(ctx context.Context, candidates []string) (best *Status) {
	probedCount := 0
	for sample := range slices.Chunk(candidates, placementSampleSize) {
		for _, status := range m.probeSample(ctx, sample) {
			if status.AcceptsTenants() && (best == nil || isBetterOwner(status, *best)) {
				best = &status
			}
		}
		if probedCount += len(sample); best != nil && (best.IsHealthy() || probedCount >= maxHealthSampleSize) {
			break
		}
	}
	return best
}

func isBetterOwner(candidate, best Status) bool {
	if candidate.IsHealthy() != best.IsHealthy() {
		return candidate.IsHealthy()
	}
	isSlow := func(status Status) bool { return status.Usage != nil && status.Usage.IsDiskSlow }
	if isSlow(candidate) != isSlow(best) {
		return isSlow(best)
	}
	return candidate.Load+max(loadMargin, best.Load/loadMarginDivisor) <= best.Load
}

// HasOwnFault reports whether a failure on node need not repeat elsewhere: node is unhealthy, and another is not.
func (m *Membership) HasOwnFault(ctx context.Context, node string) bool {
	if status, err := m.Probe(ctx, node, 0); err == nil && status.IsHealthy() {
		return false
	}
	return m.CanServeWithout(ctx, node, 1)
}

// SampleTargets returns the nodes that accept tenants, among included and a few others that differ in each call.
func (m *Membership) SampleTargets(ctx context.Context, included string) (targets []rebalance.Target) {
	m.loadRing(ctx, targetListingLifetime)
	others, _ := m.splitByPresence(m.getActiveRing()[1:])
	first := int(m.targetCursor.Add(targetSampleSize) % uint64(max(1, len(others))))
	nodes := slices.Concat(others[first:], others[:first])[:min(len(others), targetSampleSize)]
	if included != "" && !slices.Contains(nodes, included) {
		nodes = append(nodes, included)
	}
	for _, status := range m.probeSample(ctx, nodes) {
		if status.AcceptsTenants() && status.IsHealthy() && status.Usage != nil {
			targets = append(targets, rebalance.Target{Node: status.Record.Node, Usage: *status.Usage})
		}
	}
	return targets
}

// probeSample returns the zero Status for each unreachable node.
func (m *Membership) probeSample(ctx context.Context, nodes []string) []Status {
	statuses := make([]Status, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		if known := m.getMember(node); known.probeErr == nil || time.Since(known.probedAt) > failedProbeLifetime {
			group.Go(func() { statuses[index], _ = m.Probe(ctx, node, 0) })
		}
	}
	group.Wait()
	return statuses
}
