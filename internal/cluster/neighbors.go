package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/contextutil"
)

const (
	// neighborCount is the number of ring successors and predecessors that a node contacts.
	neighborCount = 6
	// minFleetSize is the number of known nodes below which a node keeps looking for more.
	minFleetSize = 3
)

// Join lists the fleet and exchanges records with this node's ring neighbors.
func (m *Membership) Join(ctx context.Context) error {
	if err := m.refreshRing(ctx, 0); err != nil {
		return err
	}
	others := m.getRing()[1:]
	var group sync.WaitGroup
	for index, node := range others {
		if index < neighborCount || index >= len(others)-neighborCount {
			group.Go(func() { _, _ = m.Probe(ctx, node, 0) }) // A neighbor may be down.
		}
	}
	group.Wait()
	return nil
}

// ListReplicaCandidates returns ring successors without blocking. Nodes in
// distinct failure domains come first, and draining nodes last.
func (m *Membership) ListReplicaCandidates(ctx context.Context) []string {
	others := m.getRing()[1:]
	if len(others)+1 < minFleetSize && m.refreshing.CompareAndSwap(false, true) {
		go m.discoverNodes(ctx)
	}
	domains := map[string]bool{m.Self().FailureDomain: true}
	var distinct, remaining, draining []string
	for _, node := range others[:min(len(others), 2*neighborCount)] {
		switch record := m.getMember(node).record; {
		case record.Draining:
			draining = append(draining, node)
		case record.Node == "" || record.FailureDomain != "" && domains[record.FailureDomain]:
			remaining = append(remaining, node)
		default:
			distinct, domains[record.FailureDomain] = append(distinct, node), true
		}
	}
	return slices.Concat(distinct, remaining, draining)
}

// discoverNodes repeats Join, whose listing may have been stale.
func (m *Membership) discoverNodes(ctx context.Context) {
	defer m.refreshing.Store(false)
	if err := m.Join(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("node discovery failed", "error", err)
	}
	if len(m.getRing()) > 1 {
		contextutil.Sleep(ctx, listingLifetime)
	}
	contextutil.Sleep(ctx, refreshTimeout)
}
