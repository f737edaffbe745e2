package node

import (
	"errors"
	"testing"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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
	startNodes(moved)

	var violation error
	if _, err := removed.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items VALUES (2)"); err == nil {
		violation = errors.New("the removed node acknowledges a write on the former bucket")
	}
	knownbug.ExpectFailure(t, "n2103", "acknowledges a write", violation)
}
