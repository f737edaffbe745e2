package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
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
	binding, err := loadStoreBinding(vfs.OS, nodes[0].settings)
	require.NoError(t, err)
	require.Contains(t, binding.saved.Lineage, registered.ProcessID)
}
