package node

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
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

// startLineage returns the binding, with its lineage, of a process that starts on the disk of settings now.
func startLineage(t *testing.T, settings config.Config) *storeBinding {
	binding, err := loadStoreBinding(vfs.OS, settings)
	require.NoError(t, err)
	binding.continueLineage(peer.NewLocation(nil))
	return binding
}

func TestSuccessorOfAProcessThatCrashesAsItRegistersContinuesIt(t *testing.T) {
	_, node := startShopNode(t)
	node.stop()
	successors := make(chan peer.Lineage, 1)
	var register sync.Once
	node.beforeRequest = func(request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "nodes/node/index") {
			register.Do(func() { successors <- startLineage(t, node.settings).lineage })
		}
	}
	startNodes(node)
	registered, err := cluster.ReadOrRebuildRecord(t.Context(), node.store.client, "node")
	require.NoError(t, err)
	require.Contains(t, <-successors, registered.ProcessID)
}

func TestFailedStartsKeepTheRegisteredProcessInTheLineage(t *testing.T) {
	settings := config.Config{DataDir: t.TempDir()}
	registered := startLineage(t, settings)
	registered.saveProcessID("a process of another disk")
	for range 40 {
		failed := startLineage(t, settings)
		require.Contains(t, failed.lineage, registered.lineage[0])
		require.NotContains(t, failed.lineage, "a process of another disk")
		failed.saveProcessID(registered.lineage[0])
	}
}
