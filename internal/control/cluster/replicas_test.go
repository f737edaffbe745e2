package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNodesThatJoinInSequenceSpreadTheirReplicas(t *testing.T) {
	const nodeCount = 400
	fleet, maxCopyCount := newMemoryFleet(), 0
	for index := range nodeCount {
		if membership := fleet.addNode(t, ""); index >= minFleetSize-1 {
			for _, replica := range membership.ListReplicaCandidates(t.Context())[:2] {
				fleet.copyCounts[replica]++
				maxCopyCount = max(maxCopyCount, fleet.copyCounts[replica])
			}
		}
	}
	assert.LessOrEqual(t, maxCopyCount, 5, "ring order alone gives 16")
	assert.LessOrEqual(t, int(fleet.CallCount.Load()), nodeCount*2*neighborCount)
}

func TestReplicasAreInBothOtherFailureDomains(t *testing.T) {
	fleet := newMemoryFleet()
	var memberships []*Membership
	for index := range 120 {
		memberships = append(memberships, fleet.addNode(t, fmt.Sprint("zone-", index%3)))
	}
	for _, membership := range memberships {
		restarted := NewMembership(fleet.Store, membership.client, membership.Self())
		require.NoError(t, restarted.Join(t.Context()))
		domains := []string{restarted.Self().FailureDomain}
		for _, replica := range restarted.ListReplicaCandidates(t.Context())[:2] {
			record, err := restarted.GetRecord(t.Context(), replica)
			require.NoError(t, err)
			domains = append(domains, record.FailureDomain)
		}
		assert.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, domains, restarted.nodeID)
	}
}

func TestReplicaInOwnDomainIsMisplacedOnlyIfItCanBeReplaced(t *testing.T) {
	fleet := newMemoryFleet()
	owner := fleet.addNode(t, "a")
	replicas := []string{fleet.addNode(t, "a").nodeID, fleet.addNode(t, "a").nodeID}
	assert.Empty(t, owner.FindMisplacedReplica(replicas))
	spare := fleet.addNode(t, "b").nodeID
	assert.Equal(t, replicas[0], owner.FindMisplacedReplica(replicas))
	assert.Empty(t, owner.FindMisplacedReplica([]string{spare, replicas[1]}))
}
