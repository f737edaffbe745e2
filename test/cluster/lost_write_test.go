package cluster_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOlderFilesUnderAnOpenTenantAreRebuilt(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.createTenant("shop")
	f.insertRow("shop", 100_000)
	status, err := f.admin.SnapshotTenant(t.Context(), "shop") // This checkpoints the files.
	require.NoError(t, err)
	olderContents := map[string][]byte{}
	for _, name := range []string{"database.sqlite", "database.sqlite.hashes"} {
		path := filepath.Join(f.Nodes[0].DataDir, "tenants", status.ID.String(), name)
		olderContents[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	f.execute("shop", "UPDATE items SET payload = randomblob(100000)")
	expected := f.export("shop")
	_, err = f.admin.SnapshotTenant(t.Context(), "shop")
	require.NoError(t, err)
	for path, content := range olderContents {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	// The first attempt may fail, which starts the rebuild.
	f.waitUntil(func() error {
		_, err := f.admin.ExportTenant(t.Context(), "shop", io.Discard)
		return err
	})
	require.Equal(t, expected, f.export("shop"))
	latest := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.requireExactRestore("shop", latest)
}
