package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/stream"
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

// abandonStream does to the first stream of a stopped node what a failover does.
func (n *testNode) abandonStream() {
	t := n.network.t
	index, err := n.readIndex(1)
	require.NoError(t, err)
	require.NoError(t, stream.Abandon(t.Context(), n.store.client, chain.StreamID{Node: n.settings.NodeID, Number: 1}, index.Epoch))
}

// stopClusterInTwoSteps returns stopped nodes. The last ones ran on while excludeNode was applied to each absent one.
func stopClusterInTwoSteps(
	t *testing.T, lastCount, absentCount, replicaCount int, excludeNode func(running, absent *testNode),
) (last, absent []*testNode) {
	network := newTestNetwork(t)
	store := network.newStore()
	var nodes []*testNode
	for index := range lastCount + absentCount {
		nodes = append(nodes, network.newNode(fmt.Sprint("node-", index), fmt.Sprint("host-", index), store, replicaCount))
	}
	last, absent = nodes[:lastCount], nodes[lastCount:]
	startNodes(last...)
	last[0].createShop()
	startNodes(absent...)
	stopNodes(absent...)
	for _, node := range absent {
		excludeNode(last[0], node)
	}
	stopNodes(last...)
	return last, absent
}

func failNodeOver(_, absent *testNode) { absent.abandonStream() }

func removeAbsentNode(running, absent *testNode) {
	_, err := running.admin.RemoveNode(running.network.t.Context(), absent.settings.NodeID)
	require.NoError(running.network.t, err)
}

func moveStoppedCluster(nodes []*testNode) {
	setStore(nodes[0].network.copyStore(nodes[0].store), "copy", nodes...)
	startNodes(nodes...)
	nodes[0].requireRowCount(1)
	nodes[0].insertRow()
	stopNodes(nodes...)
}

// checkWaitsForCluster returns an error if the started node becomes ready instead.
func (n *testNode) checkWaitsForCluster() (violation error) {
	n.network.waitUntil(func() error {
		health, err := n.getHealth()
		if health.Ready {
			violation = errors.New("the node serves the former bucket")
		} else if !strings.Contains(fmt.Sprint(health.Problems), "may have moved to another store") {
			return errors.Join(err, errors.New("the node has neither started nor refused its store"))
		}
		return nil
	})
	return violation
}

func TestNodeThatMissedAMoveWaitsWhileTheMovedClusterIsDown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		absentCount, replicaCount int
		excludeNode               func(running, absent *testNode)
	}{
		"without replicas": {1, 0, failNodeOver},
		"two failed over":  {2, 2, failNodeOver},
		"two removed":      {2, 0, removeAbsentNode},
	} {
		t.Run(name, func(t *testing.T) {
			moved, absent := stopClusterInTwoSteps(t, 2, test.absentCount, test.replicaCount, test.excludeNode)
			moveStoppedCluster(moved)
			for range 2 { // The first process must leave the evidence for the second.
				for _, node := range absent {
					node.start()
				}
				for _, node := range absent {
					require.NoError(t, node.checkWaitsForCluster())
				}
				stopNodes(absent...)
			}
			setStore(moved[0].store, "copy", absent...)
			startNodes(moved...)
			startNodes(absent...)
			absent[0].requireRowCount(2)
		})
	}
}

func TestFailedOverNodeStartsOnceALaterNodeAnswers(t *testing.T) {
	last, absent := stopClusterInTwoSteps(t, 3, 1, 0, failNodeOver)
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
	startNodes(last[0])
	absent[0].waitUntilReady()
	absent[0].requireRowCount(1)
}

func TestFailedOverNodesStartAfterTheLossOfTheLastNode(t *testing.T) {
	_, absent := stopClusterInTwoSteps(t, 1, 2, 0, failNodeOver)
	startNodes(absent...)
}

// The moved nodes cannot reach the former bucket. To the absent node, each case is the same as the loss of the other machine.
func TestNodeWaitsAfterAMoveThatLeftNoEvidence(t *testing.T) {
	t.Parallel()
	t.Run("one node has moved", func(t *testing.T) {
		moved, absent := stopClusterInTwoSteps(t, 1, 1, 0, failNodeOver)
		moveStoppedCluster(moved)
		absent[0].start()
		knownbug.ExpectFailure(t, "n1301", "serves the former bucket", absent[0].checkWaitsForCluster())
	})
	t.Run("an empty disk has agreed", func(t *testing.T) {
		moved, absent := moveBucketWithoutNode(t)
		moved.stop()
		absent.start()
		knownbug.ExpectFailure(t, "n1301", "serves the former bucket", absent.checkWaitsForCluster())
	})
}

func TestNodeJoinsAfterAMoveOfAnEarlierRelease(t *testing.T) {
	moved, absent := stopClusterInTwoSteps(t, 2, 1, 0, failNodeOver)
	moveStoppedCluster(moved)
	for _, node := range moved {
		path := filepath.Join(node.settings.DataDir, bindingFileName)
		state, err := decodeBindingState(node.readDisk()[path])
		require.NoError(t, err)
		state.EarlierLocationIDs = nil // A release before format 3 keeps none.
		content, err := encodeBindingState(state)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	startNodes(moved...)
	setStore(moved[0].store, "copy", absent...)
	absent[0].start()
	knownbug.ExpectFailure(t, "n1817", "start with an empty one", absent[0].checkSuspectsNoRehearsal())
}

// checkSuspectsNoRehearsal returns the problems of the started node if they name a rehearsal, and nil once it is ready.
func (n *testNode) checkSuspectsNoRehearsal() (violation error) {
	n.network.waitUntil(func() error {
		health, err := n.getHealth()
		if problems := fmt.Sprint(health.Problems); strings.Contains(problems, "as in a rehearsal") {
			violation = errors.New(problems)
		} else if !health.Ready {
			return errors.Join(err, errors.New("the node has neither started nor refused its store"))
		}
		return nil
	})
	return violation
}
