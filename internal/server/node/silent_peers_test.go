package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestNodesRefuseACopyWhileTheirFormerPeersAreCutOff(t *testing.T) {
	moved, remaining, original := redirectToAClone(t, 2)
	network := moved[0].network
	for _, node := range remaining {
		network.ports.Delete(node.settings.Listen)
	}
	copied := network.copyStore(original)
	for _, node := range moved {
		node.requireRefusal(copied, "the bucket is a copy")
	}
}

func TestNodesWaitOnACloneWhileHandshakesOutlastTheProbes(t *testing.T) {
	moved, _, _ := redirectToAClone(t, 2)
	slowChallenge := emulator.Rule{Fault: emulator.FaultSlowStream, KeyContains: "probes/challenge-", DelayMilliseconds: 2000}
	require.NoError(t, moved[0].store.SetFaults(1, slowChallenge))
	for _, node := range moved {
		node.start()
	}
	for _, node := range moved {
		node.waitForStartupProblem("to different stores")
	}
}
