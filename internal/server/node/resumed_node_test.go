package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestRemovedNodeThatRunsOnAfterAMoveRefusesWrites(t *testing.T) {
	nodes, _ := stopClusterInTwoSteps(t, 2, 0, 0, nil)
	removed := nodes[0]
	startNodes(nodes...)
	removed.requireRowCount(1)
	nodes[1].stop()

	otherNetwork := &testNetwork{t: t}
	moved := otherNetwork.newNode("node-1", "host-1", removed.store, 0)
	moved.settings.DataDir, moved.formerStore = nodes[1].settings.DataDir, removed.store
	startNodes(moved)
	removeAbsentNode(moved, removed)
	moved.stop()
	setStore(otherNetwork.copyStore(removed.store), "copy", moved)
	require.NoError(t, removed.store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, Client: "node-0"}))
	startNodes(moved)

	// While it is cut off from the store too, the node cannot tell the move from an outage.
	var violation error
	if _, err := removed.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (2)"); err == nil {
		violation = errors.New("the removed node acknowledges a write on the former bucket")
	}

	require.NoError(t, removed.store.SetFaults(1))
	removed.waitForStartupProblem("may have moved to another store")
	_, err := removed.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (3)")
	require.Error(t, err)
	knownbug.ExpectFailure(t, "n2103", "acknowledges a write", violation)
}
