package node

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

func TestSyncConfirmsNoSnapshotThatWasCorruptedOnItsWayIn(t *testing.T) {
	network := newTestNetwork(t)
	node := network.newNode("node", "host", network.newStore(), 0)
	proxy := &emulatortest.EchoingProxy{Base: node.store.NewTransport(""), CorruptedKeyPart: "/snapshots/"}
	node.beforeRequest = func(*http.Request) { node.transport.Store(new(http.RoundTripper(proxy))) }
	startNodes(node)
	node.createShop() // Its first snapshot is in its manifest, so an import stands in for that upload.
	var file bytes.Buffer
	_, err := node.admin.ExportTenant(t.Context(), "shop", &file)
	require.NoError(t, err)
	_, err = node.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = node.admin.ImportTenant(t.Context(), "shop", &file, int64(file.Len()))
	require.NoError(t, err)
	require.True(t, proxy.HasCorrupted.Swap(false))
	node.requireNoLoss()

	_, err = node.admin.SnapshotTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.True(t, proxy.HasCorrupted.Load())
	node.insertRow()
	node.requireNoLoss()
}
