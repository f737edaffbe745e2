package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestDumpsWithInternalTablesLoadAndKeepTheirCounters(t *testing.T) {
	const (
		table   = "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (1);"
		define  = "CREATE TABLE sqlite_sequence(name,seq);"
		counter = "INSERT INTO sqlite_sequence VALUES ('t', 41);"
	)
	for _, script := range []string{
		table + define + counter,
		"BEGIN;\n-- A comment\n" + define + counter + table + "COMMIT;",
		"DELETE FROM sqlite_sequence;" + counter + table,
		table + `DROP TABLE IF EXISTS "main"."sqlite_sequence"; CREATE TABLE [SQLITE_SEQUENCE] (name, seq);` + counter,
		table + counter + "CREATE TABLE IF NOT EXISTS `sqlite_stat1` (tbl, idx, stat);" +
			"INSERT INTO sqlite_stat1 VALUES ('t', NULL, '1'); CREATE TABLE sqlite_stat4(tbl,idx,neq,nlt,ndlt,sample);" +
			"INSERT INTO sqlite_stat3 VALUES ('t', 'i', 1, 0, 0, 1);",
	} {
		path, _, err := prepareInput(t, adminapi.FormatDump, []byte(script))
		require.NoError(t, err, script)
		output := runStock(t, path, "PRAGMA integrity_check; INSERT INTO t DEFAULT VALUES RETURNING id;")
		require.Equal(t, "ok\n42", output, script)
	}
	for _, statement := range []string{"CREATE TABLE sqlite_other (v);", "CREATE TABLE sqlite_stat1 AS SELECT (1);"} {
		_, _, err := prepareInput(t, adminapi.FormatDump, []byte(table+define+statement))
		requireRefusal(t, err, "reserved for internal use")
	}
}
