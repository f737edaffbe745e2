package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

func TestFaultIsANodesOwnOnlyIfAnotherNodeIsHealthy(t *testing.T) {
	fleet := clustertest.NewFleet()
	faulty, other := fleet.JoinNode(t), fleet.JoinNode(t)
	detector := NewDetector(other.Self().Node, other)
	assert.False(t, detector.HasOwnFault(t.Context(), faulty.Self().Node))
	fleet.SetStatus(faulty, cluster.Status{Ready: true, LacksStore: true})
	assert.True(t, detector.HasOwnFault(t.Context(), faulty.Self().Node))
	fleet.SetStatus(other, cluster.Status{Ready: true, LacksStore: true})
	assert.False(t, detector.HasOwnFault(t.Context(), faulty.Self().Node))
}

func TestNodeIsUnreachableOnlyIfOthersFailToProbeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := clustertest.NewFleet()
		var detector *Detector
		for range 1 + observerCount {
			node := fleet.JoinNode(t)
			detector = NewDetector(node.Self().Node, node)
			detector.HandlePeers(fleet.Servers[detector.node])
		}
		time.Sleep(time.Minute)
		assert.False(t, detector.IsUnreachable(t.Context(), time.Minute))
		time.Sleep(time.Minute)
		fleet.Servers[detector.node] = fleet.Servers["node-0"] // It refuses the requests for another node.
		assert.True(t, detector.IsUnreachable(t.Context(), time.Minute))
	})
}
