package engine_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const infiniteQuery = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"

// openWithTable returns a database at txid 1 with the empty table items(id, value), and a session.
func openWithTable(t testing.TB, limits engine.Limits) (*enginetest.Fixture, *engine.Session) {
	t.Helper()
	fixture := enginetest.Open(t, enginetest.Options{Limits: limits})
	session := fixture.OpenSession(t)
	executeAll(t, session, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)")
	return fixture, session
}

// executeAll runs statements and returns the last result.
func executeAll(t testing.TB, session *engine.Session, statements ...string) (rows *engine.Rows) {
	t.Helper()
	for _, sql := range statements {
		var err error
		rows, err = session.Query(t.Context(), sql)
		require.NoError(t, err, sql)
	}
	return rows
}

func requireValue(t testing.TB, session *engine.Session, sql string, expected any) {
	t.Helper()
	rows := executeAll(t, session, sql)
	require.Len(t, rows.Values, 1, sql)
	require.EqualValues(t, expected, rows.Values[0][0], sql)
}

func requireErrorCode(t testing.TB, session *engine.Session, sql, expectedCode string) {
	t.Helper()
	_, err := session.Query(t.Context(), sql)
	var statementError *engine.Error
	require.ErrorAs(t, err, &statementError, sql)
	require.Equal(t, expectedCode, statementError.Code, "%s: %v", sql, err)
}

// openStock opens path with SQLite's default VFS.
func openStock(t testing.TB, path string) *sqlite3.Conn {
	t.Helper()
	stock, err := sqlite3.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stock.Close()) })
	require.NoError(t, fts5.Register(stock))
	require.NoError(t, rtree.Register(stock))
	return stock
}

func createStockFile(t testing.TB, script string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "stock.db")
	stock := openStock(t, path)
	require.NoError(t, stock.Exec("PRAGMA synchronous=OFF;"+script))
	require.NoError(t, stock.Close())
	return path
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t testing.TB, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
