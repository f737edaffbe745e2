package importer_test

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

func TestHandWrittenScriptsLoad(t *testing.T) {
	const table = "CREATE TABLE t (v);"
	for script, expected := range map[string]string{
		table + "INSERT INTO t VALUES ('a\r\nb\u00e9');":                                                           "610D0A62C3A9",
		"/**** ERROR LOG ****/\n" + table + "INSERT INTO t VALUES (1); -- end":                                     "31",
		"# note\n.bail on\n" + table + "INSERT INTO t VALUES (1); VACUUM;":                                         "31",
		"PRAGMA journal_mode=WAL; PRAGMA encoding='UTF-16be';" + table + "INSERT INTO t VALUES ('a');":             "0061",
		"PRAGMA journal_mode=OFF;" + table + "INSERT INTO t VALUES (1); BEGIN; DELETE FROM t; ROLLBACK; SELECT 1;": "31",
		table + "CREATE TEMP TABLE u AS SELECT 2; SAVEPOINT s; INSERT INTO t SELECT * FROM u; RELEASE s;":          "32",
	} {
		path, _, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		require.NoError(t, err, script)
		_, session := openTenant(t, path)
		require.Equal(t, expected, queryText(t, session, "SELECT hex(v) FROM t"), script)
	}
}

func TestSignsOfLostDataNeedTheirOverride(t *testing.T) {
	const table = "CREATE TABLE t (v);"
	for script, override := range map[string]adminapi.ImportOverride{
		"PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCOMMIT;\n": adminapi.AllowEmpty,
		table + "INSERT INTO t VALUES (1)":                        adminapi.AllowUnterminated,
		table + "CREATE UNIQUE INDEX i ON t (v)":                  adminapi.AllowUnterminated,
		table + "/* open":                                         adminapi.AllowUnterminated,
		table + "INSERT INTO t VALUES ('caf\xe9');":               adminapi.AllowInvalidUTF8,
		table + `INSERT INTO t VALUES (1); CREATE VIRTUAL TABLE search USING fts5(v, content='');
			CREATE TRIGGER a AFTER INSERT ON t BEGIN INSERT INTO search (rowid, v) VALUES (new.rowid, new.v); END;
		`: adminapi.AllowNewRowIDs,
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		requireRefusal(t, err, "--allow "+string(override))
		options := testOptions
		options.Overrides = []adminapi.ImportOverride{override}
		report, err := importer.PrepareDatabase(t.Context(), writeFile(t, []byte(script)), adminapi.FormatDump, options)
		require.NoError(t, err, script)
		require.GreaterOrEqual(t, report.SizeBytes, int64(4096))
	}
}

func TestFullTextIndexFollowsTheNewRowIDsOfADump(t *testing.T) {
	for _, test := range []struct {
		key, options, command string
		expectedChanges       []string
	}{
		{"TEXT", "content=notes", ".dump", []string{"fts5_rebuilt"}},
		{"TEXT", "CONTENT = 'Notes', content_rowid='rowid'", ".dump", []string{"fts5_rebuilt"}},
		{"TEXT", "content=numbered, content_rowid=number", ".dump", []string{"fts5_rebuilt"}},
		{"TEXT", "content=notes", ".dump --preserve-rowids", nil},
		{"INTEGER", "content=notes", ".dump", nil},
	} {
		source := writeFile(t, makeStockFile(t, `CREATE TABLE notes (id `+test.key+` PRIMARY KEY, body);
			CREATE VIEW numbered AS SELECT rowid number, body FROM notes;
			CREATE VIRTUAL TABLE search USING fts5(body, `+test.options+`);
			INSERT INTO notes VALUES (1, 'apple'), (2, 'banana'), (3, 'cherry'); DELETE FROM notes WHERE id = 1;
			CREATE TRIGGER a AFTER INSERT ON notes BEGIN INSERT INTO search (rowid, body) VALUES (new.rowid, new.body); END;
			INSERT INTO search (search) VALUES ('rebuild');`))
		path, options := writeFile(t, []byte(runStock(t, source, test.command))), testOptions
		if test.expectedChanges != nil {
			options.Overrides = []adminapi.ImportOverride{adminapi.AllowNewRowIDs}
		}
		report, err := importer.PrepareDatabase(t.Context(), path, adminapi.FormatDump, options)
		require.NoError(t, err, test)
		_, session := openTenant(t, path)
		require.Equal(t, "banana", queryText(t, session, "SELECT body FROM search('banana')"), test)
		require.Equal(t, test.expectedChanges, listCodes(report.Changes), test)
		require.Equal(t, []int64{2, 2}, []int64{int64(report.TableCount), report.RowCount})
	}
}

func TestIncompleteDumpsAreRefused(t *testing.T) {
	outside := t.TempDir()
	for script, cause := range map[string]string{
		"":                           "empty",
		"BEGIN; CREATE TABLE t (v);": "truncated",
		"BEGIN; CREATE TABLE t (v); ROLLBACK; -- due to errors\n":                ".recover",
		"CREATE TABLE t (v);\nINSERT INTO t VALUES ('a":                          "line 2",
		"CREATE TABLE t (v);\nINSERT INTO t VALUES (1)\x00, (2);":                "NUL",
		"CREATE TABLE t (v) RANDOM ROWID;":                                       "RANDOM ROWID; copy",
		"CREATE TABLE t (v PRIMARY KEY COLLATE of_key) WITHOUT ROWID;":           "collation of_key",
		"BEGIN;\n/****** CORRUPTION ERROR *******/\nCOMMIT;":                     "omits data",
		"BEGIN;\n/**** ERROR: (1) no such collation sequence: a *****/\nCOMMIT;": "no such collation sequence: a",
		".import rows.csv t\n":                                                   "shell",
		"ATTACH '" + outside + "/a.db' AS a;":                                    "ATTACH and VACUUM INTO",
		"CREATE TABLE t (v); VACUUM INTO '" + outside + "/b.db';":                "ATTACH and VACUUM INTO",
		"ATTACH '" + outside + "/' || 'c.db' AS a;":                              "ATTACH and VACUUM INTO",
		"ATTACH 'file:" + outside + "/d.db?vfs=os' || '' AS a;":                  "ATTACH and VACUUM INTO",
		"\x1f\x8b\x08\x00":   "decompress",
		"\xff\xfeB\x00E\x00": "UTF-16",
		"CREATE TABLE t AS SELECT randomblob(100000000)":               "sql_memory_limit",
		"SELECT '" + strings.Repeat("a", int(testOptions.MemoryBytes)): "sql_memory_limit",
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		requireRefusal(t, err, cause)
	}
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestFaultOfTheNodeIsNotBlamedOnTheDump(t *testing.T) {
	const endless = "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT "
	space := resource.NewPool(resource.Disk, 16<<20).NewReservation("tenant")
	options := importer.Options{FS: resource.NewFS(vfs.OS, space, resource.Normal), MemoryBytes: 16 << 20}
	_, err := importer.PrepareDatabase(t.Context(), writeFile(t, []byte(endless+"zeroblob(9000) FROM n")), adminapi.FormatDump, options)
	require.ErrorIs(t, err, resource.ErrExhausted)
	require.NotEqual(t, failure.InvalidRequest, failure.CodeOf(err))

	options.FS = vfs.OS
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = importer.PrepareDatabase(ctx, writeFile(t, []byte(endless+"max(i) FROM n")), adminapi.FormatDump, options)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDumpThatEndsWithASignOfAnErrorIsRefused(t *testing.T) {
	const rows = "CREATE TABLE t (v); INSERT INTO t VALUES (1);"
	for ending, cause := range map[string]string{
		"\n/****** CORRUPTION ERROR *******/\n":                        "omits data",
		"BEGIN; DELETE FROM t; ROLLBACK; PRAGMA foreign_keys=ON;":      "ends with ROLLBACK",
		"BEGIN; INSERT INTO t VALUES (2); ROLLBACK TRANSACTION;":       "ends with ROLLBACK",
		"BEGIN; INSERT INTO t VALUES (2); ROLLBACK /* errors */ ;":     "ends with ROLLBACK",
		"BEGIN; INSERT INTO t VALUES (2); rollback transaction named;": "ends with ROLLBACK",
	} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(rows+ending))
		requireRefusal(t, err, cause)
	}
}

func TestReportWithoutNotesHasEmptyArrays(t *testing.T) {
	_, report, err := prepareInput(t, adminapi.FormatDump, []byte("CREATE TABLE t (v);"))
	require.NoError(t, err)
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"changes":[],"differences":[]`)
}

func TestCancelledImportEndsWithinALongInstruction(t *testing.T) {
	const quadratic = "SELECT printf('%.*c', 20000000, 'a') LIKE '%' || printf('%.*c', 40000, 'a') || 'b';"
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	path, result := writeFile(t, []byte(quadratic)), make(chan error, 1)
	go func() {
		_, err := importer.PrepareDatabase(ctx, path, adminapi.FormatDump, importer.Options{FS: vfs.OS, MemoryBytes: 256 << 20})
		result <- err
	}()
	select {
	case err := <-result:
		require.ErrorIs(t, err, context.DeadlineExceeded)
	case <-time.After(time.Minute):
		t.Fatal("the import ignores its context; the statement takes hours")
	}
}
