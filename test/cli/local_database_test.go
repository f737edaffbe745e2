package cli_test

import (
	"os"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDatabaseInUseIsNotReplaced(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "sync", "shop")
	application, err := sqlite3.Open(s.getPath("app.db"))
	require.NoError(t, err)
	require.NoError(t, application.Exec("PRAGMA journal_mode=WAL; CREATE TABLE t (v); PRAGMA wal_checkpoint(TRUNCATE)"))
	for _, command := range []string{"restore shop", "tenant export shop"} {
		s.requireFailure(8, "another process", strings.Fields(command+" -o app.db --force")...)
	}
	require.NoError(t, application.Close())
	s.run("restore", "shop", "-o", "app.db", "--force")
}

func TestPipedDatabaseInWALModeNeedsAnOverride(t *testing.T) {
	s, _ := startShop(t)
	application, err := sqlite3.Open(s.getPath("app.db"))
	require.NoError(t, err)
	require.NoError(t, application.Exec("PRAGMA journal_mode=WAL; CREATE TABLE t (v); INSERT INTO t VALUES (1), (2)"))
	require.NoError(t, application.Close())
	content, err := os.ReadFile(s.getPath("app.db"))
	require.NoError(t, err)
	s.withInput(string(content)).requireFailure(2, "-wal file", "tenant", "import", "piped", "-")
	output := s.withInput(string(content)).run("tenant", "import", "piped", "-", "--allow", "missing-wal")
	assert.Contains(t, output, "1 table, 2 rows")
	s.run("tenant", "import", "named", "app.db")
	assert.Contains(t, s.withInput("BEGIN; COMMIT;").run("tenant", "import", "empty", "-", "--allow", "empty"), "0 tables")
}

func TestRetentionTakesDaysAndRefusesAnAmbiguousUnit(t *testing.T) {
	s, _ := startShop(t)
	s.requireFailure(2, "minutes or months", "tenant", "set-retention", "shop", "12m", "--force")
	assert.Contains(t, s.run("tenant", "set-retention", "shop", "90d"), "2160h")
}
