package importer_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestDamagedFilesAreRefused(t *testing.T) {
	intact := makeStockFile(t, "CREATE TABLE items AS SELECT value FROM generate_series(1, 5000);")
	replaceByte := func(offset int, value byte) []byte {
		return slices.Replace(slices.Clone(intact), offset, offset+1, value)
	}
	for name, test := range map[string]struct {
		content []byte
		cause   string
	}{
		"empty":         {nil, "empty"},
		"magic":         {replaceByte(0, 'x'), "encrypted"},
		"page size":     {replaceByte(16, 3), "not a valid"},
		"read version":  {replaceByte(19, 3), "not a valid"},
		"write version": {replaceByte(18, 3), "read-only"},
		"partial page":  {intact[:len(intact)-1], "truncated"},
		"missing page":  {intact[:len(intact)-4096], "truncated"},
		"page type":     {replaceByte(2*4096, 0x77), "not a valid"},
		"schema page":   {replaceByte(100, 0x77), "not a valid"},
	} {
		_, _, err := prepareInput(t, adminapi.FormatDatabase, test.content)
		require.ErrorContains(t, err, test.cause, name)
		require.Equal(t, failure.InvalidRequest, failure.CodeOf(err), name)
	}
}

func TestIndexesThatEvaluateDifferentlyAreRebuilt(t *testing.T) {
	for name, index := range map[string]string{
		"surplus entry": "(id) WHERE value > 1 + 0", "missing entry": "(id) WHERE value < 2 + 0",
		"expression": "(value + 0)", "generated column": "(computed)",
	} {
		file := makeStockFile(t, `PRAGMA journal_mode=WAL; CREATE TABLE items (id INTEGER PRIMARY KEY, value, computed AS (value + 0));
			INSERT INTO items VALUES (1, 1), (2, 2), (3, 3); CREATE INDEX by_value ON items `+index+";"+editSchema("+ 0", "+ 1"))
		path, report, err := prepareInput(t, adminapi.FormatDatabase, file, adminapi.AllowMissingWAL)
		require.NoError(t, err, name)
		require.Equal(t, []string{"index_rebuilt"}, listCodes(report.Changes), name)
		require.Equal(t, "ok\nwal", runStock(t, path, "PRAGMA integrity_check; PRAGMA journal_mode;"), name)
	}
}

func TestContentThatCannotWorkIsRefused(t *testing.T) {
	const table = "CREATE TABLE items (a, b); INSERT INTO items VALUES (1, 5), (2, 5);"
	for cause, script := range map[string]string{
		"cannot be rebuilt":  table + "CREATE UNIQUE INDEX i ON items (a * 1);" + editSchema("* 1", "* 0"),
		"disagrees with its": table + "CREATE INDEX i ON items (a);" + editSchema("(a)", "(b)"),
		"disagrees with its table": `PRAGMA ignore_check_constraints=ON; CREATE TABLE items (a CHECK (a < 0), b);
			INSERT INTO items SELECT value, min(value, 499) FROM generate_series(1, 500);
			CREATE INDEX i ON items (a);` + editSchema("(a)", "(b)"),
		"cannot be evaluated": table + "CREATE INDEX i ON items (hex('{' || a));" + editSchema("hex(", "json("),
		"checksum VFS":        table + "\n.filectrl reserve_bytes 8\nVACUUM;",
	} {
		_, _, err := prepareInput(t, adminapi.FormatDatabase, makeStockFile(t, script))
		requireRefusal(t, err, cause)
	}
}

func TestObjectsThatATenantCanHoldAreImportedAndReported(t *testing.T) {
	for cause, script := range unusableObjects {
		file := makeStockFile(t, "CREATE TABLE kept AS SELECT 7 value;"+script)
		path, report, err := prepareInput(t, adminapi.FormatDatabase, file, selectWALOverrides(file)...)
		require.NoError(t, err, cause)
		require.Contains(t, fmt.Sprint(report.Differences), cause)
		_, session := openTenant(t, path)
		require.Equal(t, "7", queryText(t, session, "SELECT value FROM kept"), cause)
	}
}

func TestDifferencesAreReported(t *testing.T) {
	_, report, err := prepareInput(t, adminapi.FormatDatabase, makeStockFile(t, `CREATE TABLE parent (id INTEGER PRIMARY KEY);
		CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1), (2);
		CREATE VIEW stale AS SELECT * FROM absent;`))
	require.NoError(t, err)
	require.Empty(t, report.Changes)
	require.Equal(t, []string{"foreign_keys_on", "foreign_key_actions", "real_to_text", "foreign_key_violations", "unusable_object"},
		listCodes(report.Differences))
}

func TestExportOfATenantImportsAgain(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{})
	queryText(t, fixture.OpenSession(t), "CREATE TABLE items (txid DEFAULT (bilberry_txid()))")
	file := fixture.ExportBytes(t)
	path, _, err := prepareInput(t, adminapi.FormatDatabase, file)
	require.NoError(t, err)
	require.Equal(t, file, readFile(t, path))
}

func TestFileWithoutAValidPageCountImports(t *testing.T) {
	file := makeStockFile(t, "CREATE TABLE items (a);")
	binary.BigEndian.PutUint32(file[28:], 1000)
	binary.BigEndian.PutUint32(file[92:], 0)
	path, _, err := prepareInput(t, adminapi.FormatDatabase, file)
	require.NoError(t, err)
	_, session := openTenant(t, path)
	require.Equal(t, "1", queryText(t, session, "INSERT INTO items VALUES (1) RETURNING a"))
}

func TestFileOfTheChecksumVFSWorks(t *testing.T) {
	source := writeFile(t, nil)
	writer, err := sqlite3.Open(source)
	require.NoError(t, err)
	require.NoError(t, errors.Join(writer.EnableChecksums("main"), writer.Exec("CREATE TABLE items (a)"), writer.Close()))
	path, _, err := prepareInput(t, adminapi.FormatDatabase, readFile(t, source))
	require.NoError(t, err)
	fixture, session := openTenant(t, path)
	for _, sql := range []string{"INSERT INTO items VALUES (zeroblob(9000))", "UPDATE items SET a = 1", "VACUUM"} {
		queryText(t, session, sql)
		require.Equal(t, "ok", queryText(t, fixture.OpenSession(t), "PRAGMA integrity_check"))
		_, _, err = prepareInput(t, adminapi.FormatDatabase, fixture.ExportBytes(t))
		require.NoError(t, err)
	}
}
