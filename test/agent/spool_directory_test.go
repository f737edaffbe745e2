package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestAgentChangesOnlyItsOwnFilesInTheSpoolDirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	const content = `{"plan": "gold"}`
	var paths []string
	createFile := func(tenant, name string) {
		path := filepath.Join(f.spoolDirectory, tenant, name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
		paths = append(paths, path)
	}
	occupied := map[string]string{"invoices": "invoice.txt", "settings": "tenant.json", "printer": "1.spool"}
	for tenant, name := range occupied {
		createFile(tenant, name)
		f.createDatabase(tenant, stocksqlite.Python, 4096)
	}
	removed := f.createDatabase("removed", stocksqlite.Python, 4096)
	agent := f.startAgent()
	removed.waitForBackup()
	createFile("removed", "invoice.txt")
	removed.writer.Close()
	require.NoError(t, os.Remove(removed.path))
	agent.waitForLog("the file was removed")
	for tenant, name := range occupied {
		agent.waitForLog("tenant="+tenant, name, "dedicated --spool-directory")
	}
	agent.stop()

	require.NoFileExists(t, filepath.Join(f.spoolDirectory, "removed", "tenant.json"))
	for _, path := range paths {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	}
}
