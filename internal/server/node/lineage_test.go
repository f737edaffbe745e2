package node

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/control/peer"
)

func TestRegisteredProcessIsInTheLineageBeforeItServes(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	stopNodes(nodes...)
	nodes[0].start()
	nodes[0].waitForStartupProblem("replica")

	self := cluster.Record{Address: peer.Address{Node: nodes[0].settings.NodeID}}
	registered, err := cluster.NewMembership(store.client, nil, self).ReadOwnRecord(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, registered.ProcessID)
	binding, err := datadir.LoadBinding(vfs.OS, nodes[0].settings)
	require.NoError(t, err)
	require.Contains(t, binding.GetState().Lineage, registered.ProcessID)
}

func TestSuccessorOfAProcessThatCrashesAsItRegistersContinuesIt(t *testing.T) {
	_, node := startShopNode(t)
	node.stop()
	successors := make(chan peer.Lineage, 1)
	var register sync.Once
	node.beforeRequest = func(request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "nodes/node/index") {
			register.Do(func() {
				binding, err := datadir.LoadBinding(vfs.OS, node.settings)
				assert.NoError(t, err)
				successors <- binding.ContinueLineage(peer.NewLocation(nil))
			})
		}
	}
	startNodes(node)
	registered, err := cluster.ReadOrRebuildRecord(t.Context(), node.store.client, "node")
	require.NoError(t, err)
	require.Contains(t, <-successors, registered.ProcessID)
}
