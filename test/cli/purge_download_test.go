package cli_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

func TestPurgeEndsARunningDownload(t *testing.T) {
	s, cluster := startShop(t)
	for range 8 { // Together they exceed the buffers of the connections.
		s.run("sql", "shop", "INSERT INTO orders VALUES (zeroblob(8000000))")
	}
	s.run("tenant", "sync", "shop")
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	reader, writer := io.Pipe()
	go func() {
		_, err := admin.DownloadPoint(t.Context(), "shop", chain.Point{}, writer)
		writer.CloseWithError(err)
	}()
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)

	_, err = admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	receipt, err := admin.PurgeTenant(t.Context(), "shop", adminapi.PurgeRequest{Confirm: "shop"})
	require.NoError(t, err)
	require.True(t, receipt.IsComplete)
	_, err = io.Copy(io.Discard, reader)
	require.Error(t, err)
}
