package engine_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// createChecksummedFile returns a file of the checksum VFS with the table t.
func createChecksummedFile(t *testing.T, pageSize string) string {
	path := filepath.Join(t.TempDir(), "checksummed.db")
	stock := openStock(t, path)
	require.NoError(t, stock.Exec("PRAGMA synchronous=OFF; PRAGMA page_size="+pageSize+"; CREATE TABLE t(v); INSERT INTO t VALUES (1), (2)"))
	require.NoError(t, stock.EnableChecksums("main"))
	require.NoError(t, stock.Close())
	require.EqualValues(t, 8, readFile(t, path)[20])
	return path
}

func TestMathMarkerOfACommitKeepsThePageChecksum(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: createChecksummedFile(t, "4096")})
	executeAll(t, fixture.OpenSession(t), "PRAGMA cache_size=100", "CREATE INDEX by_logarithm ON t(ln(v))", "INSERT INTO t VALUES (3)")
	reader := fixture.OpenSession(t)
	executeAll(t, reader, "PRAGMA cache_size=200") // A setting needs a connection of its own.
	requireValue(t, reader, "SELECT count(*) FROM t", 3)
}

func TestMathMarkerOfAnImportKeepsThePageChecksum(t *testing.T) {
	for _, pageSize := range []string{"512", "65536"} {
		path := createChecksummedFile(t, pageSize)
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		isChanged, err := engine.WriteMathVersion(file, engine.RoundedMath)
		require.NoError(t, err)
		require.True(t, isChanged)
		require.NoError(t, file.Close())
		require.NoError(t, openStock(t, path).Exec("SELECT count(*) FROM t"))
	}
}
