package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/control/datadir"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/register"
)

func TestUpgradeNamesTheRemedyForARecordThatAnEarlierReleaseHasMoved(t *testing.T) {
	network, node := startShopNode(t)
	node.stop()
	node.revertToFormat4()
	setStore(network.copyStore(node.store), "moved", node)
	// Release 0.4 ignores the record, serves the copy, and saves its URL.
	path := filepath.Join(node.settings.DataDir, datadir.BindingFileName)
	state, err := datadir.DecodeState(node.readDisk()[path])
	require.NoError(t, err)
	state.StoreURL = node.settings.StoreURL
	content, err := datadir.EncodeState(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))

	node.requireRefusal(node.store, "delete its objects cluster.0 and cluster.1")
	require.NoError(t, node.store.client.Delete(t.Context(), register.CopyKeys(clusterrecord.Key)...))
	startNodes(node)
	node.requireRowCount(1)
}
