package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// checkWaitsForAcceptance returns an error if the started node becomes ready instead.
func (n *testNode) checkWaitsForAcceptance() error {
	return n.checkWaitsWithProblem("is still checking this store")
}

func (n *testNode) checkWaitsWithProblem(problem string) (violation error) {
	n.network.waitUntil(func() error {
		health, err := n.getHealth()
		if health.Ready {
			violation = errors.New("the node serves a copy that an owner refuses")
		} else if !strings.Contains(fmt.Sprint(health.Problems), problem) {
			return errors.Join(err, errors.New("the node neither serves nor waits for another"))
		}
		return nil
	})
	return violation
}

// prepareRefusedCopy returns three stopped nodes on a copy that the first has refused. The last has an empty disk.
func prepareRefusedCopy(t *testing.T, replicaCount int) (nodes []*testNode, original testStore) {
	nodes, _ = stopClusterInTwoSteps(t, 3, 0, replicaCount, nil)
	original = nodes[0].store
	setStore(nodes[0].network.copyStoreWithout(original, "writer-stops/node-0"), "copy", nodes...)
	nodes[0].requireRefusal(nodes[0].store, "incomplete copy")
	nodes[2].settings.DataDir = t.TempDir()
	return nodes, original
}

func TestEmptyDiskDoesNotServeACopyThatAnotherNodeRefuses(t *testing.T) {
	nodes, original := prepareRefusedCopy(t, 2)
	nodes[1].start()
	nodes[1].waitForStartupProblem("have not accepted this store")
	nodes[2].start()
	require.NoError(t, nodes[2].checkWaitsForAcceptance())
	stopNodes(nodes[1:]...)

	setStore(nodes[0].network.copyStore(original), "copy", nodes...)
	startNodes(nodes...)
	nodes[2].requireRowCount(1)
}

func TestEmptyDiskThatStartsFirstDoesNotServeARefusedCopy(t *testing.T) {
	nodes, _ := prepareRefusedCopy(t, 0)
	nodes[2].start()
	knownbug.ExpectFailure(t, "n2105", "serves a copy", nodes[2].checkWaitsForAcceptance())
}

func TestFailedOverNodesMoveWithoutTheDiskOfTheLastNode(t *testing.T) {
	last, absent := stopClusterInTwoSteps(t, 1, 1, 0, failNodeOver)
	setStore(last[0].network.copyStore(last[0].store), "copy", last[0], absent[0])
	last[0].settings.DataDir = t.TempDir()
	absent[0].start()
	absent[0].waitForStartupProblem("have not accepted this store")
	last[0].start()
	require.NoError(t, absent[0].checkSuspectsNoRehearsal())
	last[0].waitUntilReady()
	absent[0].requireRowCount(1)
}

func TestEmptyDiskStillWaitsAfterARestart(t *testing.T) {
	nodes, _ := prepareRefusedCopy(t, 2)
	nodes[1].start()
	nodes[1].waitForStartupProblem("have not accepted this store")
	for range 2 {
		nodes[2].start()
		require.NoError(t, nodes[2].checkWaitsForAcceptance())
		nodes[2].stop()
	}
}

func TestEmptyDiskStillWaitsForANodeThatHasFallenSilent(t *testing.T) {
	nodes, _ := prepareRefusedCopy(t, 0)
	nodes[1].start()
	nodes[1].waitForStartupProblem("have not accepted this store")
	nodes[2].start()
	require.NoError(t, nodes[2].checkWaitsForAcceptance())
	nodes[1].stop()
	require.NoError(t, nodes[2].checkWaitsWithProblem("no longer answers"))
}
