package directory

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newMembers(count, zoneCount int) map[string]member {
	members := map[string]member{}
	for index := range count {
		address := getAddress(index)
		members[address.Node] = member{Address: address, FailureDomain: fmt.Sprint("zone-", index%zoneCount), Generation: 1}
	}
	return members
}

func countShards(members *view) map[string]int {
	counts := map[string]int{}
	for index := range shard(shardCount) {
		for _, replica := range members.getReplicas(index) {
			counts[replica.Node]++
		}
	}
	return counts
}

func TestShardsSpreadEvenlyOverThreeFailureDomains(t *testing.T) {
	const nodeCount = 400
	members := newView(newMembers(nodeCount, 3))
	for index := range shard(shardCount) {
		var domains []string
		for _, replica := range members.getReplicas(index) {
			domains = append(domains, replica.FailureDomain)
		}
		require.ElementsMatch(t, []string{"zone-0", "zone-1", "zone-2"}, domains)
	}
	counts := countShards(members)
	assert.Len(t, counts, nodeCount)
	assert.Less(t, slices.Max(slices.Collect(maps.Values(counts))), 2*replicaCount*shardCount/nodeCount)
}

func TestShardHasThreeNodesInFewerFailureDomains(t *testing.T) {
	for zoneCount := 1; zoneCount <= 2; zoneCount++ {
		members := newView(newMembers(5, zoneCount))
		for index := range shard(shardCount) {
			nodes, domains := map[string]bool{}, map[string]bool{}
			for _, replica := range members.getReplicas(index) {
				nodes[replica.Node], domains[replica.FailureDomain] = true, true
			}
			require.Len(t, nodes, replicaCount)
			require.Len(t, domains, zoneCount)
		}
	}
}

func TestNewNodeMovesOnlyItsOwnShards(t *testing.T) {
	before, after := newView(newMembers(99, 3)), newView(newMembers(100, 3))
	for index := range shard(shardCount) {
		if !after.isReplica("node-99", index) {
			require.Equal(t, before.getReplicas(index), after.getReplicas(index))
		}
	}
}

func TestOnlyNodeOfAFailureDomainDoesNotReceiveEveryShard(t *testing.T) {
	members := newMembers(266, 2)
	members["lone"] = member{FailureDomain: "zone-2", Generation: 1}
	assert.Less(t, countShards(newView(members))[""], shardCount/6)
}

func TestNewIDIsRandomAndInTheShardOfItsName(t *testing.T) {
	for index := range 100 {
		name := fmt.Sprint("tenant-", index)
		id := NewTenantID(name)
		require.Equal(t, getKeyShard(name), getKeyShard(FormatIDKey(id)))
		require.NotEqual(t, id, NewTenantID(name))
	}
}
