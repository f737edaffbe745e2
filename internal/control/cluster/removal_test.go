package cluster

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func markRemoved(t *testing.T, fleet *memoryFleet, membership *Membership) {
	record := membership.Self()
	record.Removed = true
	_, err := writeRecord(t.Context(), fleet.Store, record, func(Record) error { return nil })
	require.NoError(t, err)
}

func TestRemovedNodesAreNoNeighborsOrReplicaCandidates(t *testing.T) {
	fleet := newMemoryFleet()
	var memberships []*Membership
	for range 150 {
		memberships = append(memberships, fleet.addNode(t, ""))
	}
	live := memberships[:3]
	for _, removed := range memberships[len(live):] {
		markRemoved(t, fleet, removed)
		fleet.Servers[removed.nodeID] = fleet.Servers[live[0].nodeID] // It refuses the requests for another node.
	}
	for index, membership := range live {
		var expected []string
		for _, other := range slices.Delete(slices.Clone(live), index, index+1) {
			expected = append(expected, other.nodeID)
		}
		restarted := NewMembership(fleet.Store, membership.client, membership.Self())
		require.NoError(t, restarted.Join(t.Context()))
		require.ElementsMatch(t, expected, restarted.GetReachability().AnsweredNodes)
		require.ElementsMatch(t, expected, restarted.ListReplicaCandidates(t.Context()))
	}
}

func TestRemovalEndsOnceTheNodeIsHeardFrom(t *testing.T) {
	for _, isCaller := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			fleet := newMemoryFleet()
			other, removed := fleet.addNode(t, ""), fleet.addNode(t, "")
			markRemoved(t, fleet, removed)
			require.True(t, other.IsRemoved(t.Context(), removed.nodeID))
			caller, target := other, removed
			if isCaller {
				caller, target = removed, other
			}
			_, err := caller.Probe(t.Context(), target.nodeID, 0)
			require.NoError(t, err)
			synctest.Wait()
			require.False(t, other.IsRemoved(t.Context(), removed.nodeID))
		})
	}
}
