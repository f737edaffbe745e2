package cluster

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/stream"
)

// FindExpiryTime follows Join on a node that has no saved expiry time. It returns that of its neighbors,
// or else the last time that they or this node have closed. It is zero in a new cluster.
func (m *Membership) FindExpiryTime(ctx context.Context) (chain.Time, error) {
	neighbors := selectNeighbors(m.ListActiveNodes()[1:])
	if expiryTime := m.getProbedExpiryTime(neighbors); expiryTime != 0 {
		return expiryTime, nil
	}
	closedTime, err := m.readLastClosedTime(ctx, append(slices.Clone(neighbors), m.nodeID))
	if err != nil || closedTime == 0 {
		return 0, err
	}
	// A neighbor that has joined meanwhile may have closed the present time.
	m.probeNodes(ctx, neighbors)
	if expiryTime := m.getProbedExpiryTime(neighbors); expiryTime != 0 {
		return expiryTime, nil
	}
	return closedTime, nil
}

func (m *Membership) getProbedExpiryTime(nodes []string) (latest chain.Time) {
	for _, node := range nodes {
		latest = max(latest, m.GetMember(node).Status.ExpiryTime)
	}
	return latest
}

// readLastClosedTime fails only in an outage. A lost record or index must not keep this node from starting.
func (m *Membership) readLastClosedTime(ctx context.Context, nodes []string) (chain.Time, error) {
	closedTimes := make([]chain.Time, len(nodes))
	var group errgroup.Group
	for nodeIndex, node := range nodes {
		if record := m.GetMember(node).Record; record.StreamNumber > 0 {
			group.Go(func() error {
				index, err := stream.ReadIndex(ctx, m.store, record.Stream())
				if closedTimes[nodeIndex] = index.ClosedTime; failure.CodeOf(err) == failure.Unavailable {
					return err
				}
				return nil
			})
		}
	}
	err := group.Wait()
	return slices.Max(closedTimes), err
}
