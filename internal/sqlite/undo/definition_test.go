package undo_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestDefinitionsThatSQLiteHasNotNormalized(t *testing.T) {
	t.Parallel()
	for _, edit := range []string{"lower(sql)", "replace(sql, ' ', ' /* table */ ')", "replace(replace(sql, 'TABLE ', 'TABLE IF NOT EXISTS '), 'TRIGGER ', 'TRIGGER IF NOT EXISTS ')"} {
		path := filepath.Join(t.TempDir(), "edited.db")
		file, err := sqlite3.Open(path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Exec(`CREATE TABLE t(a); CREATE INDEX i ON t(a); CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; END;
			INSERT INTO t VALUES (1); PRAGMA writable_schema = ON;`+"UPDATE sqlite_schema SET sql = "+edit), file.Close()))
		d := openTenant(t, enginetest.Options{ImportPath: path}, "DROP TABLE t")
		_, err = d.restoreTable(0, adminapi.RestoreTableRequest{Table: "t"})
		require.NoError(t, err, edit)
		require.Equal(t, "1 3", d.query("SELECT a, (SELECT count(*) FROM sqlite_schema) FROM t"))
	}
}

func TestLowerCaseDefinitionOfAVirtualTable(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "edited.db")
	source := openTenant(t, enginetest.Options{}, "CREATE VIRTUAL TABLE s USING fts5(body); INSERT INTO s VALUES ('text')")
	writeEditedImage(t, path, source.images[1], "UPDATE sqlite_schema SET sql = lower(sql) WHERE name = 's'")
	d := openTenant(t, enginetest.Options{ImportPath: path}, "DELETE FROM s")
	for _, isDryRun := range []bool{true, false} {
		_, err := d.restoreTable(0, adminapi.RestoreTableRequest{Table: "s", Replace: true, DryRun: isDryRun})
		require.NoError(t, err)
	}
	require.Equal(t, "'text'", d.query("SELECT * FROM s('text')"))
}

func writeEditedImage(t *testing.T, path string, source *image, edit string) {
	require.NoError(t, os.WriteFile(path, source.data, 0o600))
	file, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Exec("PRAGMA writable_schema = ON;"+edit), file.Close()))
}

func TestContentlessIndexWithUnindexedColumnsIsRestored(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, `CREATE VIRTUAL TABLE s USING fts5(body, label UNINDEXED, content='', contentless_unindexed=1);
		INSERT INTO s(rowid, body, label) VALUES (1, 'text', 'first')`, "INSERT INTO s(rowid, body, label) VALUES (2, 'text', 'second')")
	d.requireRestore(adminapi.RestoreTableRequest{Table: "s", Replace: true})
	require.Equal(t, "'first'", d.query("SELECT label FROM s('text')"))
}
