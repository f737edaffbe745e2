package engine_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestCreateFileHonoursItsParameters(t *testing.T) {
	for shift := range 8 {
		path := filepath.Join(t.TempDir(), "new?.db")
		require.NoError(t, engine.CreateFile(vfs.OS, path, 512<<shift, shift%3))
		require.ErrorIs(t, engine.CreateFile(vfs.OS, path, 4096, 0), os.ErrExist)
		require.Len(t, readFile(t, path), 512<<shift)
		requireValue(t, enginetest.Open(t, enginetest.Options{ImportPath: path}).OpenSession(t), "PRAGMA auto_vacuum", shift%3)
	}
	require.Equal(t, failure.InvalidRequest, failure.CodeOf(engine.CreateFile(vfs.OS, "unused", 1000, 0)))
	require.Equal(t, failure.InvalidRequest, failure.CodeOf(engine.CreateFile(vfs.OS, "unused", 4096, 3)))
}

func TestImportedWALFileKeepsItsBytesAndMode(t *testing.T) {
	path := createStockFile(t, "PRAGMA journal_mode=WAL; CREATE TABLE items(value); INSERT INTO items VALUES (1)")
	original := readFile(t, path)
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: path})
	session := fixture.OpenSession(t)
	require.Zero(t, executeAll(t, session, "SELECT * FROM items", "PRAGMA user_version=0").Txid)
	require.Equal(t, original, fixture.ExportBytes(t))

	executeAll(t, session, "INSERT INTO items VALUES (2)", "VACUUM")
	exported := fixture.ExportBytes(t)
	require.Equal(t, []byte{2, 2}, exported[18:20])
	statement, _, err := openStock(t, writeFile(t, exported)).Prepare("SELECT sum(value) FROM items")
	require.NoError(t, err)
	require.True(t, statement.Step())
	require.Equal(t, 3, statement.ColumnInt(0))
	require.NoError(t, statement.Close())
}
