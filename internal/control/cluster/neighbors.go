package cluster

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/task"
)

const (
	// neighborCount is the number of ring successors and predecessors that a node contacts.
	neighborCount = 6
	// minFleetSize is the number of known nodes below which a node keeps looking for more.
	minFleetSize = 3
	// clockSampleInterval is a third of the time for which a reading of a node's clock votes.
	clockSampleInterval = 20 * time.Second
	clockSampleSize     = 4
)

// Join lists the fleet and exchanges records with this node's ring neighbors,
// and with further successors until it knows two other failure domains.
func (m *Membership) Join(ctx context.Context) error {
	if err := m.refreshRing(ctx, 0); err != nil {
		return err
	}
	if m.hasEndedRemoval.Swap(false) {
		// Every node has heard of the removal, and only the neighbors are probed below.
		go m.announceRecordChange(ctx, m.nodeID)
	}
	others := m.ListActiveNodes()[1:]
	// Another node takes the position of one that turns out to be removed.
	for previousCount := -1; len(others) != previousCount && ctx.Err() == nil; {
		m.loadRecords(ctx, selectNeighbors(others))
		previousCount, others = len(others), m.ListActiveNodes()[1:]
	}
	if m.probeNodes(ctx, selectNeighbors(others)); len(others) <= 2*neighborCount {
		return nil
	}
	lastIndex := len(others) - neighborCount
	for nodes := range slices.Chunk(others[neighborCount:min(lastIndex, MaxCandidateCount)], neighborCount) {
		if m.Self().FailureDomain == "" || m.rankCandidates()[1].rank == rankNewDomain {
			break
		}
		m.probeNodes(ctx, nodes)
	}
	return nil
}

// selectNeighbors returns the first and the last neighborCount of others.
func selectNeighbors(others []string) []string {
	if len(others) <= 2*neighborCount {
		return others
	}
	return slices.Concat(others[:neighborCount], others[len(others)-neighborCount:])
}

func (m *Membership) loadRecords(ctx context.Context, nodes []string) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { _, _ = m.GetRecord(ctx, node) }) // A probe repeats a failed read.
	}
	group.Wait()
}

func (m *Membership) probeNodes(ctx context.Context, nodes []string) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { _, _ = m.Probe(ctx, node, 0) }) // A neighbor may be down.
	}
	group.Wait()
}

// SampleClocks probes this node's ring successors until ctx ends, so that OnPeerTime has readings of several
// machines before a clock steps. An idle node otherwise probes one, which may share its clock with the store.
func (m *Membership) SampleClocks(ctx context.Context) {
	for range task.Repeat(ctx, "clock sampling", clockSampleInterval) {
		answeredCount := 0
		for _, node := range m.ListActiveNodes()[1:] {
			if _, err := m.Probe(ctx, node, clockSampleInterval/2); err == nil {
				answeredCount++
			}
			if answeredCount == clockSampleSize || ctx.Err() != nil {
				break
			}
		}
	}
}

// discoverNodes repeats Join, whose listing may have been stale.
func (m *Membership) discoverNodes(ctx context.Context) {
	defer m.refreshing.Store(false)
	if err := m.Join(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("node discovery failed", "error", err)
	}
	if len(m.ListActiveNodes()) > 1 {
		contextutil.Sleep(ctx, ListingLifetime)
	}
	contextutil.Sleep(ctx, RefreshTimeout)
}
