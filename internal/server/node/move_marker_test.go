package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (s testStore) listMoveMarkers(t *testing.T) (keys []string) {
	for object, err := range s.client.List(t.Context(), "store-moves/", "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

// stopClusterForMove is stopClusterInTwoSteps, with nodes that keep their access to the store after a move.
func stopClusterForMove(t *testing.T, lastCount, absentCount int) (last, absent []*testNode) {
	last, absent = stopClusterInTwoSteps(t, lastCount, absentCount, 0, failNodeOver)
	for _, node := range last {
		node.formerStore = node.store
	}
	return last, absent
}

func TestFailedOverNodeWaitsAfterTheOnlyOtherNodeHasMoved(t *testing.T) {
	moved, absent := stopClusterForMove(t, 1, 1)
	moveStoppedCluster(moved)
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
	absent[0].stop()
	setStore(moved[0].store, "copy", absent...)
	startNodes(moved[0], absent[0])
	absent[0].requireRowCount(2)
}

func TestNodesWaitAfterEmptyDisksHaveAgreedToAMove(t *testing.T) {
	nodes, _ := stopClusterForMove(t, 3, 0)
	network, store := nodes[0].network, nodes[0].store
	moveStoppedCluster([]*testNode{nodes[0], network.newNode("node-1", "host-1", store, 0), network.newNode("node-2", "host-2", store, 0)})
	for _, absent := range nodes[1:] {
		absent.start()
		require.NoError(t, absent.checkWaitsForCluster())
	}
}

func TestOriginalStartsAfterARehearsalOnAClonedDisk(t *testing.T) {
	last, absent := stopClusterForMove(t, 1, 1)
	original, clone := last[0], *last[0]
	clone.settings.DataDir = original.cloneDisk()
	moveStoppedCluster([]*testNode{&clone})
	require.Equal(t, []string{"store-moves/latest/marker", "store-moves/node-0/1-1"}, original.store.listMoveMarkers(t))
	startNodes(absent[0], original)
	absent[0].requireRowCount(1)
	require.Empty(t, original.store.listMoveMarkers(t))
}

func TestClonedDiskLeavesNoMarkerOnceItsOriginalHasRestarted(t *testing.T) {
	last, _ := stopClusterForMove(t, 1, 0)
	original, clone := last[0], *last[0]
	clone.settings.DataDir = original.cloneDisk()
	setStore(original.network.copyStore(original.store), "copy", &clone)
	startNodes(original)
	original.stop()
	startNodes(&clone)
	require.Empty(t, original.store.listMoveMarkers(t))
}

func TestNewEndpointNameLeavesNoMarker(t *testing.T) {
	last, absent := stopClusterForMove(t, 1, 1)
	last[0].setEndpoint("alias")
	startNodes(last...)
	require.Empty(t, last[0].store.listMoveMarkers(t))
	startNodes(absent...)
}

func TestAbsentNodeFindsAMoveMarkerDespiteAStaleListing(t *testing.T) {
	moved, absent := stopClusterForMove(t, 1, 1)
	moveStoppedCluster(moved)
	require.NoError(t, absent[0].store.SetFaults(1,
		emulator.Rule{Fault: emulator.FaultStaleListing, KeyContains: "store-moves/", DelayMilliseconds: 600_000}))
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
}

func TestAbsentNodeWithADamagedBindingKeepsTheMoveMarkers(t *testing.T) {
	moved, absent := stopClusterForMove(t, 1, 1)
	moveStoppedCluster(moved)
	require.NoError(t, os.Truncate(filepath.Join(absent[0].settings.DataDir, bindingFileName), 0))
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
}

func TestMoveMarkerIsWrittenAfterAnOutageOfTheFormerStore(t *testing.T) {
	checkMarkerAfterOutage(t, 0)
}

func TestMoveMarkerIsWrittenAfterRestartsDuringAnOutageOfTheFormerStore(t *testing.T) {
	checkMarkerAfterOutage(t, 2)
}

func checkMarkerAfterOutage(t *testing.T, restartCount int) {
	moved, absent := stopClusterForMove(t, 1, 1)
	network, former := moved[0].network, moved[0].store
	setStore(network.copyStore(former), "copy", moved...)
	require.NoError(t, former.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	startNodes(moved...)
	for range restartCount {
		stopNodes(moved...)
		startNodes(moved...)
	}
	require.NoError(t, former.SetFaults(1))
	network.waitUntil(func() error {
		if len(former.listMoveMarkers(t)) < 2 {
			return errors.New("the former store lacks a marker")
		}
		return nil
	})
	stopNodes(moved...)
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
}

// The uncloned node has the same disk, store and peers as in TestFailedOverNodeWaitsAfterTheOnlyOtherNodeHasMoved.
func TestUnclonedNodeStartsAloneAfterARehearsalOnAClonedDisk(t *testing.T) {
	last, uncloned := stopClusterForMove(t, 1, 1)
	clone := *last[0]
	clone.settings.DataDir = last[0].cloneDisk()
	moveStoppedCluster([]*testNode{&clone})
	uncloned[0].start()
	var violation error
	if uncloned[0].checkWaitsForCluster() == nil {
		violation = errors.New("the rehearsal keeps an original node from starting")
	}
	knownbug.ExpectFailure(t, "n2291", "keeps an original node from starting", violation)
}

func TestNewNodeWaitsOnTheFormerStoreAndKeepsTheMoveMarkers(t *testing.T) {
	moved, _ := stopClusterForMove(t, 1, 0)
	network, former := moved[0].network, moved[0].store
	moveStoppedCluster(moved)
	added := network.newNode("node-1", "host-1", former, 0)
	added.start()
	require.NoError(t, added.checkWaitsForCluster())
	require.Len(t, former.listMoveMarkers(t), 2)
	added.stop()

	require.NoError(t, former.client.Delete(t.Context(), former.listMoveMarkers(t)...))
	startNodes(added, network.newNode("node-0", "host-2", former, 0))
	added.requireRowCount(1)
}

func TestEmptyDiskOfAMovedNodeWaitsOnTheFormerStoreAndKeepsTheMoveMarkers(t *testing.T) {
	moved, absent := stopClusterForMove(t, 1, 1)
	network, former := moved[0].network, moved[0].store
	moveStoppedCluster(moved)
	replacement := network.newNode("node-0", "host-0", former, 0)
	for range 2 { // The first process must leave nothing that the second takes for a used disk.
		replacement.start()
		require.NoError(t, replacement.checkWaitsForCluster())
		replacement.stop()
	}
	require.Len(t, former.listMoveMarkers(t), 2)
	absent[0].start()
	require.NoError(t, absent[0].checkWaitsForCluster())
}
