package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestStopDuringTheWaitForSilentPeersDoesNotSealTheLogOnAClone(t *testing.T) {
	network := newTestNetwork(t)
	original := network.newStore()
	node, peer := network.newNode("node-0", "host-0", original, 0), network.newNode("node-1", "host-1", original, 0)
	startNodes(peer)
	startNodes(node)
	network.waitUntil(func() error {
		binding, err := datadir.LoadBinding(vfs.OS, node.settings)
		if err == nil && !slices.Contains(binding.GetState().PeerNodes, "node-1") {
			err = fmt.Errorf("PeerNodes is %q, expected node-1", binding.GetState().PeerNodes)
		}
		return err
	})
	node.createShop()
	// A stop without the store leaves the log unsealed, as a crash does.
	require.NoError(t, original.SetFaults(1, emulator.Rule{Fault: emulator.FaultTimeout}))
	node.cancel()
	require.ErrorContains(t, node.waitForExit(), "the tail of the log stays on this node")
	require.NoError(t, original.SetFaults(1))

	peer.stop() // A listener that never answers replaces it, so that the first connection is from Join.
	node.store = network.cloneStore(original)
	silentPeer, err := network.listen(t.Context(), "tcp", peer.settings.Listen)
	require.NoError(t, err)
	defer silentPeer.Close()
	node.start()
	connection, err := silentPeer.Accept()
	require.NoError(t, err)
	defer connection.Close()
	node.cancel()
	require.ErrorContains(t, node.waitForExit(), "the tail of the log stays on this node", "only the copy would have the seal")
}
