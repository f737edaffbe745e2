package node

import "testing"

func TestNodeThatMissedAMoveWaitsAtTheFormerStoreURL(t *testing.T) {
	network := newTestNetwork(t)
	store := network.newStore()
	moved, absent := network.newNode("node-0", "host-0", store, 0), network.newNode("node-1", "host-1", store, 0)
	startNodes(moved)
	moved.createShop()
	startNodes(absent)
	stopNodes(moved, absent)

	// An empty disk agrees to the move in place of absent, which saves the test a failover.
	substitute := network.newNode("node-1", "host-1", store, 0)
	setStore(network.copyStore(store), "copy", moved, substitute)
	startNodes(moved, substitute)
	substitute.stop()
	for range 2 { // The second process of moved has only its store binding.
		absent.start()
		absent.waitForStartupProblem("different stores")
		stopNodes(absent, moved)
		startNodes(moved)
	}
	moved.requireRowCount(1)
}
