package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// checkWaitsOnTheCopy returns an error if the starting node becomes ready before it reports a peer on another store.
func (n *testNode) checkWaitsOnTheCopy() (violation error) {
	n.network.waitUntil(func() error {
		health, err := n.getHealth()
		if health.Ready {
			violation = errors.New("the node serves the copy")
		} else if !strings.Contains(fmt.Sprint(health.Problems), "to different stores") {
			return errors.Join(err, fmt.Errorf("the node is not ready, and its problems are %q", health.Problems))
		}
		return nil
	})
	return violation
}

func TestNodesWaitOnACopyWhileTheirFormerPeersAreCutOff(t *testing.T) {
	moved, _ := redirectHalfToACopy(t, "store")
	for _, address := range []string{"host-2.test:80", "host-3.test:80"} {
		moved[0].network.ports.Delete(address)
	}
	for _, node := range moved {
		node.start()
	}
	knownbug.ExpectFailure(t, "s232", "serves the copy", moved[0].checkWaitsOnTheCopy())
}

func TestNodesWaitOnACopyWhileHandshakesOutlastTheProbes(t *testing.T) {
	moved, _ := redirectHalfToACopy(t, "store")
	slowChallenge := emulator.Rule{Fault: emulator.FaultSlowStream, KeyContains: "probes/challenge-", DelayMilliseconds: 2000}
	require.NoError(t, moved[0].store.SetFaults(1, slowChallenge))
	for _, node := range moved {
		node.start()
	}
	for _, node := range moved {
		require.NoError(t, node.checkWaitsOnTheCopy())
	}
}
