package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// mergeStores returns a copy of latest in which the objects that isOutdated selects are as in earlier.
func (n *testNetwork) mergeStores(earlier, latest testStore, isOutdated func(key string) bool) testStore {
	merged, contents := n.copyStore(earlier), latest.CloneContents(emulatortest.InProcessBucketAndPrefix)
	for _, key := range contents.Keys() {
		if !isOutdated(key) {
			object, err := contents.Get(n.t.Context(), key)
			require.NoError(n.t, err)
			_, err = merged.client.Put(n.t.Context(), key, object.Data, objectstore.PutOptions{})
			require.NoError(n.t, err)
		}
	}
	return merged
}

func (n *testNode) changeShopManifest() {
	t := n.network.t
	n.insertRow()
	_, err := n.admin.CompactTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = n.admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{All: true})
	require.NoError(t, err)
}

func TestEveryNodeRefusesACopyThatWasInterruptedInKeyOrder(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	nodes := network.newCluster("host", store)
	startNodes(nodes...)
	nodes[0].createShop()
	advanceCopy := network.copyStore(store)
	nodes[0].changeShopManifest()
	for _, node := range nodes {
		node.cancel()
	}
	for _, node := range nodes {
		require.NoError(t, node.waitForExit())
	}
	interrupted := network.mergeStores(advanceCopy, store, func(key string) bool { return key >= "tenants/" })
	for _, node := range nodes {
		node.setEndpoint("copy")
		node.requireRefusal(interrupted, "so the store is an incomplete copy")
	}

	complete := network.mergeStores(interrupted, store, func(string) bool { return false })
	for _, node := range nodes {
		node.store = complete
	}
	startNodes(nodes...)
	nodes[1].requireRowCount(2)
}

func TestOwnerRefusesACopyThatLacksAnyPartOfItsTenant(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	emptyCopy := network.copyStore(node.store)
	node.createShop()
	advanceCopy := network.copyStore(node.store)
	node.changeShopManifest()
	node.stop()
	node.setEndpoint("copy")
	omitObjects := func(earlier testStore, parts ...string) testStore {
		return network.mergeStores(earlier, node.store, func(key string) bool {
			return strings.Contains(key, parts[0]) || strings.Contains(key, parts[len(parts)-1])
		})
	}
	node.requireRefusal(omitObjects(advanceCopy, "/manifest.", "witnesses/"), "the store has rolled it back to revision")
	node.requireRefusal(omitObjects(emptyCopy, "/manifest."), "/manifest.0 is missing")
	node.requireRefusal(omitObjects(emptyCopy, "/snapshots/"), "/snapshots/")
	lacksSegments := omitObjects(emptyCopy, "/segments/")
	node.requireRefusal(lacksSegments, "/segments/")

	node.store = omitObjects(emptyCopy, "names/", "name-holders/")
	node.requireRefusal(node.store, "names/shop/")

	// On its own store, the owner binds a missing name again.
	node.setEndpoint("store")
	startNodes(node)
	node.requireRowCount(2)
}

func TestOperatorCanAcceptAnIncompleteCopy(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	startNodes(node)
	emptyCopy := network.copyStore(node.store)
	node.createShop()
	node.changeShopManifest()
	node.stop()
	node.setEndpoint("copy")
	node.store = network.mergeStores(emptyCopy, node.store, func(key string) bool { return strings.Contains(key, "/segments/") })
	node.requireRefusal(node.store, "incomplete copy")

	require.NoError(t, os.Remove(filepath.Join(node.settings.DataDir, bindingFileName)))
	startNodes(node)
	node.requireRowCount(2)
}

func TestMajorityWaitsWhileAFormerPeerRunsOnTheOriginal(t *testing.T) {
	network := newTestNetwork(t)
	original := network.newStore()
	nodes := append(network.newCluster("host", original), network.newNode("node-3", "host-3", original, 2))
	startNodes(nodes...)
	nodes[0].createShop()
	moved := nodes[:3]
	for _, node := range moved { // A restart probes every node.
		node.stop()
		startNodes(node)
	}
	for _, node := range moved {
		node.cancel()
	}
	for _, node := range moved {
		require.NoError(t, node.waitForExit())
	}
	copied := network.copyStore(original)
	for _, node := range moved {
		node.store = copied
		node.start()
	}
	for _, node := range moved {
		network.waitUntil(func() error {
			if health, err := node.getHealth(); !strings.Contains(fmt.Sprint(health.Problems), "and still runs") {
				return fmt.Errorf("the problems are %q, with error %w", health.Problems, err)
			}
			return nil
		})
	}

	nodes[3].stop()
	for _, node := range moved {
		node.waitUntilReady()
	}
}
