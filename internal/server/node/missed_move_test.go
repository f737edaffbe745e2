package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// moveBucketWithoutNode returns a node that runs on the new bucket, and a stopped one that has missed the move.
func moveBucketWithoutNode(t *testing.T) (moved, absent *testNode) {
	network := newTestNetwork(t)
	store := network.newStore()
	moved, absent = network.newNode("node-0", "host-0", store, 0), network.newNode("node-1", "host-1", store, 0)
	startNodes(moved)
	moved.createShop()
	startNodes(absent)
	stopNodes(moved, absent)

	// An empty disk agrees to the move in place of absent, which saves the test a failover.
	substitute := network.newNode("node-1", "host-1", store, 0)
	setStore(network.copyStore(store), "copy", moved, substitute)
	startNodes(moved, substitute)
	substitute.stop()
	return moved, absent
}

func TestNodeThatMissedAMoveWaitsAtTheFormerStoreURL(t *testing.T) {
	moved, absent := moveBucketWithoutNode(t)
	for range 2 { // The second process of moved has only its store binding.
		absent.start()
		absent.waitForStartupProblem("different stores")
		stopNodes(absent, moved)
		startNodes(moved)
	}
	moved.requireRowCount(1)
}

func TestNodeThatMissedAMoveWaitsWhileTheMovedClusterIsDown(t *testing.T) {
	moved, absent := moveBucketWithoutNode(t)
	moved.stop()
	absent.start()
	var violation error
	absent.network.waitUntil(func() error {
		health, err := absent.getHealth()
		if health.Ready {
			violation = errors.New("the node serves the former bucket")
		} else if !strings.Contains(fmt.Sprint(health.Problems), "different stores") {
			return errors.Join(err, errors.New("the node has neither started nor refused its store"))
		}
		return nil
	})
	knownbug.ExpectFailure(t, "n1301", "serves the former bucket", violation)
}
