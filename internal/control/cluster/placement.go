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
)

const (
	placementSampleSize = 3
	// loadMargin is the difference in load that overrides the order of the
	// candidates. It keeps concurrent placements from all choosing one node.
	loadMargin = 2
	// failedProbeLifetime is how long placement skips an unreachable node.
	failedProbeLifetime = 5 * time.Second
)

// PlaceTenant chooses the owner of a new or moving tenant, among the nodes that are not excluded.
func (m *Membership) PlaceTenant(ctx context.Context, excluded ...string) (Record, error) {
	// A new node announces itself to its neighbors, so the listing need not delay this placement.
	go m.loadRing(context.WithoutCancel(ctx), listingLifetime)
	ring := m.getRing()
	first := (m.placementCursor.Add(1) - 1) % uint64(len(ring))
	return m.chooseNode(ctx, slices.Concat(ring[first:], ring[:first]), excluded)
}

// placeOrphan chooses the next owner of a failed node's tenant. The candidates
// are in rendezvous order, so nodes that decide independently tend to agree.
func (m *Membership) placeOrphan(ctx context.Context, tenant chain.TenantID, excluded []string) (Record, error) {
	seed := xxh3.Hash(tenant[:])
	candidates := slices.SortedFunc(slices.Values(m.loadRing(ctx, listingLifetime)), func(a, b string) int {
		return cmp.Compare(xxh3.HashStringSeed(a, seed), xxh3.HashStringSeed(b, seed))
	})
	return m.chooseNode(ctx, candidates, excluded)
}

// chooseNode returns the least loaded of the first few candidates that accept tenants.
func (m *Membership) chooseNode(ctx context.Context, candidates, excluded []string) (Record, error) {
	candidates = slices.DeleteFunc(candidates, func(node string) bool { return slices.Contains(excluded, node) })
	for sample := range slices.Chunk(candidates, placementSampleSize) {
		var best *Status
		for _, status := range m.probeSample(ctx, sample) {
			if status.Ready && !status.Full && !status.Record.Draining && (best == nil || status.Load+loadMargin <= best.Load) {
				best = &status
			}
		}
		if best != nil {
			return best.Record, nil
		}
	}
	return Record{}, failure.Errorf(failure.Unavailable, "none of %d nodes accepts a tenant: each is down, starting, draining or out of space; see `bilberry node list`", len(candidates))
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
