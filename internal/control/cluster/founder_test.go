package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const foundingNodeCount = 60

// registerFoundingNodes returns nodes that know each other and have checked no format. The first is the founder.
func registerFoundingNodes(t *testing.T, fleet *memoryFleet) (nodes []*Membership) {
	for range foundingNodeCount {
		nodes = append(nodes, fleet.addNode(t, ""))
	}
	for _, node := range nodes {
		require.NoError(t, node.refreshRing(t.Context(), 0))
	}
	require.Equal(t, slices.Min(nodes[0].ListKnownNodes()), nodes[0].nodeID)
	return nodes
}

func TestNodesOfALargeNewClusterDoNotReadEveryRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := newMemoryFleet()
		nodes := registerFoundingNodes(t, fleet)
		var requestCount atomic.Int64
		fleet.Store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			requestCount.Add(1)
			time.Sleep(10 * time.Millisecond)
			return apply()
		})
		var checks sync.WaitGroup
		for _, node := range nodes {
			checks.Go(func() {
				assert.NoError(t, (&FormatUpgrade{Membership: node}).Check(t.Context()))
				assert.True(t, node.FormatGate.Allows(formatgate.CurrentFormat))
			})
		}
		checks.Wait()
		assert.Less(t, requestCount.Load(), int64(30*foundingNodeCount))
	})
}

func TestNodeChecksTheFormatsItselfIfTheFounderDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := registerFoundingNodes(t, newMemoryFleet())
		outdated := nodes[2]
		registerMaxFormat(t, outdated, formatgate.MinPeerFormat)
		startTime := time.Now()
		upgrade := checkUpgrade(t, nodes[1])
		assert.Equal(t, founderTimeout, time.Since(startTime))
		assert.Equal(t, outdated.nodeID, upgrade.GetAwaitedNode())

		registerMaxFormat(t, outdated, formatgate.CurrentFormat)
		time.Sleep(time.Second)
		startTime = time.Now()
		require.NoError(t, upgrade.Check(t.Context()))
		assert.Zero(t, time.Since(startTime), "only the first check of a new node waits")
		assert.True(t, nodes[1].FormatGate.Allows(formatgate.CurrentFormat))
	})
}
