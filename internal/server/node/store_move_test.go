package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.cancel()
	}
	for _, node := range nodes {
		require.NoError(node.network.t, node.waitForExit())
	}
}

func setStore(store testStore, endpoint string, nodes ...*testNode) {
	for _, node := range nodes {
		node.store = store
		node.setEndpoint(endpoint)
	}
}

func (n *testNetwork) copyStoreWithout(store testStore, keyPart string) testStore {
	return n.mergeStores(n.newStore(), store, func(key string) bool { return strings.Contains(key, keyPart) })
}

func (n *testNode) waitForStartupProblem(expected string) {
	n.network.waitUntil(func() error {
		if health, err := n.getHealth(); health.Ready || !strings.Contains(fmt.Sprint(health.Problems), expected) {
			return fmt.Errorf("the problems are %q, with error %w, expected %q", health.Problems, err, expected)
		}
		return nil
	})
}

func TestNoNodeWorksOnACopyThatAnotherRefuses(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	nodes[0].changeShopManifest()
	stopNodes(nodes...)
	setStore(network.copyStoreWithout(store, "/segments/"), "copy", nodes...)
	nodes[1].start()
	nodes[2].start()
	nodes[0].requireRefusal(nodes[0].store, "incomplete copy")
	for _, node := range nodes[1:] {
		node.waitForStartupProblem(`nodes ["node-0"] have not accepted this store`)
	}
	stopNodes(nodes[1:]...)

	setStore(network.copyStore(store), "copy", nodes...)
	nodes[2].settings.DataDir = t.TempDir() // A lost disk does not block the move.
	startNodes(nodes...)
	nodes[1].requireRowCount(2)
}

func TestOwnerRefusesACopyThatLacksAnUncompactedPack(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	node.setEndpoint("copy")
	node.requireRefusal(network.copyStoreWithout(node.store, "/packs/"), "/packs/")
}

func TestDataDirectoryRefusesACopyOnWhichARehearsalHasRun(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	rehearsal := network.newNode("node", "rehearsal", network.copyStore(node.store), 0)
	startNodes(rehearsal)
	rehearsal.requireRowCount(1)

	node.setEndpoint("copy")
	node.requireRefusal(rehearsal.store, "as in a rehearsal")
	overwritten := network.mergeStores(rehearsal.store, node.store, func(string) bool { return false })
	node.requireRefusal(overwritten, "/packs/")

	// Both stores get an epoch 2, the copy's being longer, and the copy then replaces the original at its URL.
	node.setEndpoint("store")
	startNodes(node)
	node.insertRow()
	node.stop()
	original, err := node.readIndex(1)
	require.NoError(t, err)
	for range original.Mark {
		rehearsal.insertRow()
	}
	rehearsal.stop()
	node.requireRefusal(rehearsal.store, "as in a rehearsal")
	startNodes(rehearsal)
	rehearsal.stop()
	node.requireRefusal(rehearsal.store, "as in a rehearsal")
	startNodes(node)
	node.requireRowCount(2)
}

func TestOwnerRefusesACopyThatKeepsAnOwnershipMarkerOfARehearsal(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	node.createShop()
	node.stop()
	rehearsal := network.newNode("node", "rehearsal", network.copyStore(node.store), 0)
	startNodes(rehearsal)
	startNodes(network.newNode("target", "target", rehearsal.store, 0))
	network.waitUntil(func() error {
		_, err := rehearsal.admin.MoveTenant(t.Context(), "shop", "target")
		return err
	})

	node.setEndpoint("copy")
	withMarker := network.mergeStores(node.store, rehearsal.store, func(key string) bool { return !strings.HasPrefix(key, "ownerships/") })
	node.requireRefusal(withMarker, "ownerships/")
	setStore(network.copyStore(node.store), "copy", node)
	startNodes(node)
	node.requireRowCount(1)
}

func TestRehearsalAtTheAddressOfAPeerDoesNotBlockARestart(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	node, other := network.newNode("node-0", "host-0", store, 0), network.newNode("node-1", "host-1", store, 0)
	startNodes(other)
	startNodes(node)
	node.createShop()
	stopNodes(node, other)
	startNodes(network.newNode("node-1", "host-1", network.copyStore(store), 0))
	startNodes(node)
	node.requireRowCount(1)
}

func TestNodeWithAWrongStoreURLDoesNotBlockTheOthers(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	stopNodes(nodes...)
	setStore(network.copyStore(store), "copy", nodes[2])
	nodes[2].start()
	nodes[2].waitForStartupProblem("have not accepted this store")
	startNodes(nodes[:2]...)
	nodes[1].requireRowCount(1)
	require.ErrorIs(t, nodes[2].waitForExit(), errWrongStore)
}

func TestNodeDoesNotJoinARestartedRehearsalUnderOtherNodeIDs(t *testing.T) {
	t.Parallel()
	for _, failedOverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(failedOverCount, " of 2 nodes failed over"), func(t *testing.T) {
			nodes, _ := stopClusterInTwoSteps(t, 2, 0, 0, nil)
			network := nodes[0].network
			setStore(network.copyStore(nodes[0].store), "copy", nodes...)
			for _, node := range nodes[:failedOverCount] {
				node.abandonStream()
			}
			rehearsal := network.newNode("rehearsal", "rehearsal", nodes[0].store, 0)
			rehearsal.settings.FailoverTimeout = time.Second
			startNodes(rehearsal)
			rehearsal.requireRowCount(1)
			rehearsal.insertRow()
			rehearsal.stop()
			startNodes(rehearsal)
			rehearsal.requireRowCount(2)

			for _, node := range nodes {
				node.start()
			}
			for _, node := range nodes {
				node.waitForStartupProblem("as in a rehearsal")
			}
		})
	}
}

func TestNodeRecordsAPeerThatItHasNotProbed(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	first, second := network.newNode("node-0", "host-0", store, 0), network.newNode("node-1", "host-1", store, 0)
	startNodes(first)
	startNodes(second)
	first.stop()
	first.store = network.copyStore(store)
	first.start()
	first.waitForStartupProblem("different stores")
}

func TestNodeThatIsAddedDuringAMoveDoesNotBlockIt(t *testing.T) {
	nodes, _ := stopClusterInTwoSteps(t, 2, 0, 0, nil)
	network := nodes[0].network
	added := network.newNode("added", "added", nodes[0].store, 0)
	setStore(network.copyStore(nodes[0].store), "copy", nodes[0], nodes[1], added)
	startNodes(added)
	_, err := added.admin.CreateTenant(t.Context(), "new", adminapi.CreateRequest{})
	require.NoError(t, err)
	startNodes(nodes...)
	added.requireRowCount(1)
}

func TestTenantMoveBetweenTwoAddedNodesDoesNotBlockABucketMove(t *testing.T) {
	nodes, _ := stopClusterInTwoSteps(t, 2, 0, 0, nil)
	network := nodes[0].network
	first, second := network.newNode("first", "first", nodes[0].store, 0), network.newNode("second", "second", nodes[0].store, 0)
	setStore(network.copyStore(nodes[0].store), "copy", nodes[0], nodes[1], first, second)
	startNodes(first)
	_, err := first.admin.CreateTenant(t.Context(), "new", adminapi.CreateRequest{})
	require.NoError(t, err)
	startNodes(second)
	network.waitUntil(func() error {
		_, err := first.admin.MoveTenant(t.Context(), "new", "second")
		return err
	})
	_, err = second.admin.ExecuteSQL(t.Context(), "new", "CREATE TABLE items(value)")
	require.NoError(t, err)
	_, err = second.admin.SyncTenant(t.Context(), "new")
	require.NoError(t, err)
	for _, node := range nodes {
		node.start()
	}
	for _, node := range nodes {
		require.NoError(t, node.checkSuspectsNoRehearsal())
	}
	second.requireRowCount(1)
	_, err = nodes[0].admin.ExecuteSQL(t.Context(), "new", "SELECT value FROM items")
	require.NoError(t, err)
}
