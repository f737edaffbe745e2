package directory

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

const name = "shop"

func TestEveryNodeFindsATenantByNameAndByID(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 40} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
				// The id of an earlier release is not in the shard of its name.
				entry := Entry{Tenant: chain.NewTenantID(), Name: name, State: Named}
				c.nodes[0].Register(entry)
				require.True(t, c.nodes[0].WaitUntilRegistered(t.Context(), entry.Tenant))
				for _, node := range c.nodes {
					assert.Equal(t, []string{"node-0"}, node.findOwners(name))
					assert.Equal(t, []string{"node-0"}, node.findOwners(FormatIDKey(entry.Tenant)))
					entries, missingNode := node.FindAll(t.Context(), "unused")
					assert.Empty(t, entries)
					assert.Empty(t, missingNode)
				}
			})
		})
	}
}

func TestEveryNodeLearnsEveryAddress(t *testing.T) {
	runWithCluster(t, 100, func(t *testing.T, c *testCluster) {
		for _, node := range c.nodes {
			for index := range c.nodes {
				address, found := node.FindAddress(getAddress(index).Node)
				require.True(t, found)
				require.Equal(t, getAddress(index), address)
			}
		}
		idleCounts := c.countCalls(func() { time.Sleep(10 * idleGossipInterval) })
		assert.InDelta(t, 10*len(c.nodes), idleCounts[string(gossipMethod)], float64(len(c.nodes)))
	})
}

func TestCallCountsDoNotDependOnTheNodeCount(t *testing.T) {
	for _, nodeCount := range []int{5, 40} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runWithCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
				_, other := c.listReplicas(name)
				assert.Equal(t, 3, c.countCalls(func() { other.createTenant(name) })[string(registerMethod)])
				assert.Equal(t, 2, c.countCalls(func() { other.Find(t.Context(), name) })[string(lookupMethod)])
				assert.Equal(t, 1, c.countCalls(func() { other.FindFirst(t.Context(), name) })[string(lookupMethod)])
			})
		})
	}
}

func TestEntryOutlivesItsOwnerAndTwoReplicas(t *testing.T) {
	for _, status := range []nodeStatus{killed, silent} {
		runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
			replicas, owner := c.listReplicas(name)
			entry := owner.createTenant(name)
			synctest.Wait()
			owner.Release(entry.Tenant)
			for _, node := range []*testNode{owner, replicas[0], replicas[1]} {
				node.setStatus(status)
			}
			time.Sleep(3 * sweepInterval)
			for _, node := range c.nodes {
				if node.getStatus() == running {
					assert.Len(t, node.FindFirst(t.Context(), name), 1)
					assert.Equal(t, []string{owner.node}, node.findOwners(name))
				}
			}
		})
	}
}

func TestRegistrationNeedsTwoReplicasAndIsRetried(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
		replicas, owner := c.listReplicas(name)
		replicas[0].setStatus(silent)
		entry := owner.createTenant(name)
		assert.Equal(t, 2, c.countCopies(name))

		replicas[1].setStatus(killed)
		owner.Register(entry)
		assert.False(t, owner.WaitUntilRegistered(t.Context(), entry.Tenant))
		replicas[0].setStatus(running)
		replicas[1].setStatus(running)
		c.waitUntilSettled()
		assert.True(t, owner.WaitUntilRegistered(t.Context(), entry.Tenant))
		assert.Equal(t, 3, c.countCopies(name))
	})
}

func TestOwnerRegistersInBatchesWithRestartedReplicas(t *testing.T) {
	const tenantCount = 2*maxBatchSize + 1
	getName := func(index int) string { return fmt.Sprint(strings.Repeat("x", 200), index) }
	runWithCluster(t, 3, func(t *testing.T, c *testCluster) {
		for index := range tenantCount {
			c.nodes[0].Register(newEntry(getName(index)))
		}
		synctest.Wait()
		counts := c.countCalls(func() {
			c.startNode(1)
			c.waitUntilSettled()
		})
		assert.Equal(t, 3, counts[string(registerMethod)])
		for index := range tenantCount {
			require.Equal(t, 3, c.countCopies(getName(index)))
		}
	})
}

func TestShardsLeaveAnAbsentNodeAndReturnWithIt(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
		replicas, owner := c.listReplicas(name)
		owner.createTenant(name)
		replicas[0].setStatus(killed)
		replicas[1].MarkAbsent(replicas[0].node)
		c.waitUntilSettled()
		assert.True(t, owner.IsAbsent(replicas[0].node))
		assert.Equal(t, 3, c.countCopies(name))

		replicas[0].setStatus(running)
		c.waitUntilSettled()
		assert.False(t, owner.IsAbsent(replicas[0].node))
		assert.Equal(t, 4, c.countCopies(name))
		time.Sleep(2 * sweepInterval)
		assert.Equal(t, 3, c.countCopies(name))
	})
}

func TestLaterOwnershipAndLaterStateWin(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		former, current, reader := c.nodes[0], c.nodes[1], c.nodes[2]
		first := former.createTenant(name)
		entry := first
		setState := func(state State) {
			entry.State, entry.OwnershipEpoch = state, first.OwnershipEpoch+1
			current.Register(entry)
			synctest.Wait()
			former.Register(first) // A fenced owner does not know of its successor.
			synctest.Wait()
		}
		setState(Named)
		assert.Equal(t, []string{current.node}, reader.findOwners(name))
		setState(Unnamed)
		assert.Empty(t, reader.findOwners(name))
		assert.Equal(t, []string{current.node}, reader.findOwners(FormatIDKey(entry.Tenant)))

		entry.State = Expired
		current.Register(entry)
		assert.Zero(t, c.countCopies(FormatIDKey(entry.Tenant)))
	})
}

func TestDelayedCallDoesNotUndoALaterOne(t *testing.T) {
	entries := newTable()
	deleted := newEntry(name)
	undeleted := deleted
	deleted.State, deleted.Version, undeleted.Version = Unnamed, 1, 2
	entries.storeEntries(undeleted, deleted)
	assert.Equal(t, []Entry{undeleted}, entries.findEntries(name))
}

func TestFormerTenantDoesNotHideItsSuccessor(t *testing.T) {
	runWithCluster(t, 5, func(t *testing.T, c *testCluster) {
		former := c.nodes[0].createTenant(name)
		time.Sleep(time.Second)
		c.nodes[1].createTenant(name)
		synctest.Wait()
		assert.Equal(t, []string{"node-1", "node-0"}, c.nodes[2].findOwners(name))
		former.State = Unnamed
		c.nodes[0].Register(former)
		synctest.Wait()
		assert.Equal(t, []string{"node-1"}, c.nodes[2].findOwners(name))
	})
}

func TestRestartedReplicaSaysThatItMayBeIncomplete(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
		replicas, owner := c.listReplicas(name)
		owner.createTenant(name)
		synctest.Wait()
		owner.ReleaseAll()
		c.startNode(c.findIndex(replicas[0].node))
		c.startNode(c.findIndex(replicas[1].node))
		time.Sleep(settleDuration / 2)
		assert.Len(t, owner.FindFirst(t.Context(), name), 1)
		assert.Len(t, owner.Find(t.Context(), name), 1)
	})
}

func TestProofCollectsUnregisteredAndLoadingTenantsOnce(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
		replicas, owner := c.listReplicas(name)
		served, loading := owner.createTenant(name), newEntry(name)
		synctest.Wait()
		for _, replica := range replicas {
			replica.table.storeEntries(Entry{Tenant: served.Tenant, State: Expired, OwnershipEpoch: 2})
		}
		c.update(func() { c.nodes[0].loading = []Entry{loading} })
		require.Empty(t, owner.findOwners(name))

		entries, missingNode := owner.FindAll(t.Context(), name)
		assert.Empty(t, missingNode)
		require.Len(t, entries, 2)
		assert.Equal(t, []string{owner.node, "node-0"}, []string{entries[0].Owner, entries[1].Owner})
		assert.Zero(t, c.countCalls(func() { owner.FindAll(t.Context(), name) })[string(collectMethod)])
	})
}

func TestProofLacksASilentNodeUntilItHasFailedOver(t *testing.T) {
	for _, status := range []nodeStatus{killed, silent} {
		runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
			replicas, lost := c.listReplicas(name)
			lost.setStatus(status)
			_, missingNode := replicas[0].FindAll(t.Context(), name)
			assert.Equal(t, lost.node, missingNode)
			c.update(func() { lost.isFailedOver = true })
			_, missingNode = replicas[0].FindAll(t.Context(), name)
			assert.Empty(t, missingNode)
		})
	}
}

func TestProofNeedsTwoReplicas(t *testing.T) {
	runWithCluster(t, 9, func(t *testing.T, c *testCluster) {
		replicas, other := c.listReplicas(name)
		for index, isProved := range []bool{true, false} {
			c.update(func() { replicas[index].status, replicas[index].isFailedOver = killed, true })
			_, missingNode := other.FindAll(t.Context(), name)
			assert.Equal(t, isProved, missingNode == "")
		}
	})
}
