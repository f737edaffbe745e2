package engine_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestStatementsThatDefeatCaptureAreRefused(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	path := filepath.Join(t.TempDir(), "other.db")
	for _, sql := range []string{
		"ATTACH 'file:" + path + "?vfs=os' AS other", "ATTACH '' AS other", "ATTACH ':mem' || 'ory:' AS other",
		"VACUUM INTO 'file:" + path + "?vfs=os'", "/* comment */ vacuum main into 'ma' || 'in'",
		"PRAGMA journal_mode=OFF", "PRAGMA main.JOURNAL_MODE('memory')", "PRAGMA temp.journal_mode=''", "PRAGMA locking_mode=EXCLUSIVE",
		"EXPLAIN PRAGMA locking_mode=EXCLUSIVE", "PRAGMA page_size=512", "PRAGMA writable_schema=ON", "PRAGMA schema_version=7",
		"PRAGMA hard_heap_limit=1", "PRAGMA temp_store_directory='.'", "PRAGMA foreign_keys=''", "PRAGMA no_such_pragma",
		"/*/ vacuum */ ATTACH '' AS other", "PRAGMA \"locking_mode\"=[exclusive]", "PRAGMA writable_schema=-1", "PRAGMA writable_schema=RESET",
	} {
		requireErrorCode(t, session, sql, engine.CodeAuth)
	}
	requireErrorCode(t, session, "DELETE FROM sqlite_schema", "SQLITE_ERROR")
	requireErrorCode(t, session, "SELECT load_extension('x')", "SQLITE_ERROR")
	requireErrorCode(t, session, "SELECT * FROM pragma_journal_mode('off')", "SQLITE_ERROR")
	requireErrorCode(t, session, "UPDATE sqlite_dbpage SET data = zeroblob(4096)", "SQLITE_ERROR")
	require.NoFileExists(t, path)
	require.EqualValues(t, 1, fixture.Store.Position().Txid)
}

func TestCommonConnectionPragmasWork(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	requireValue(t, session, "PRAGMA journal_mode = WAL", "wal")
	requireValue(t, session, "PRAGMA wal_checkpoint(TRUNCATE)", 0)
	executeAll(t, session, "PRAGMA synchronous=NORMAL", "PRAGMA busy_timeout=5000", "PRAGMA cache_size=-64000", "PRAGMA temp_store=MEMORY",
		"PRAGMA mmap_size=268435456", "PRAGMA page_size=4096", "PRAGMA locking_mode=NORMAL", "PRAGMA optimize", "ANALYZE",
		"CREATE TABLE child(parent REFERENCES items)")
	requireErrorCode(t, session, "INSERT INTO child VALUES (1)", "SQLITE_CONSTRAINT")
	executeAll(t, session, "PRAGMA foreign_keys=OFF", "INSERT INTO child VALUES (1)")
	requireValue(t, session, "SELECT count(*) FROM pragma_table_info('items')", 2)
}

func TestReadOnlyIsEnforced(t *testing.T) {
	fixture, inTransaction := openWithTable(t, engine.Limits{})
	readOnly, err := fixture.Database.OpenSession(t.Context(), true)
	require.NoError(t, err)
	executeAll(t, inTransaction, "begin /* read mode */ transaction READONLY;")
	for _, session := range []*engine.Session{readOnly, inTransaction} {
		for _, sql := range []string{
			"INSERT INTO items VALUES (1, 1)", "WITH a AS (SELECT 1) DELETE FROM items", "DROP TABLE items", "VACUUM", "ANALYZE",
			"PRAGMA user_version=3", "PRAGMA incremental_vacuum", "CREATE TEMP TABLE scratch(a)", "BEGIN IMMEDIATE",
		} {
			requireErrorCode(t, session, sql, engine.CodeReadOnly)
		}
		requireValue(t, session, "SELECT count(*) FROM items", 0)
		executeAll(t, session, "PRAGMA journal_mode=WAL", "EXPLAIN DELETE FROM items")
	}
	require.EqualValues(t, 2, executeAll(t, inTransaction, "COMMIT", "INSERT INTO items VALUES (1, 1)").Txid)
}

func TestConnectionStateStaysInItsSession(t *testing.T) {
	fixture, _ := openWithTable(t, engine.Limits{})
	for _, testCase := range []struct {
		change, query string
		own, other    int
	}{
		{"INSERT INTO items VALUES (42, 1)", "SELECT last_insert_rowid()", 42, 0},
		{"INSERT INTO items(value) VALUES (1), (2)", "SELECT changes()", 2, 0},
		{"DELETE FROM items", "SELECT total_changes()", 3, 0},
		{"CREATE TEMP TABLE scratch(a)", "SELECT count(*) FROM temp.sqlite_schema", 1, 0},
		{"CREATE VIEW TEMP.scratch AS SELECT 1", "SELECT count(*) FROM temp.sqlite_schema", 1, 0},
		{"CREATE TEMP TRIGGER scratch AFTER INSERT ON items BEGIN SELECT 1; END", "SELECT count(*) FROM temp.sqlite_schema", 1, 0},
		{"CREATE TRIGGER temp.scratch AFTER INSERT ON items BEGIN SELECT 1; END", "SELECT count(*) FROM temp.sqlite_schema", 1, 0},
		{"CREATE VIRTUAL TABLE temp.scratch USING rtree(a, b, c)", "SELECT count(*) FROM temp.sqlite_schema", 4, 0},
		{"PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys", 0, 1},
		{"EXPLAIN PRAGMA query_only=ON", "PRAGMA query_only", 1, 0},
	} {
		session := fixture.OpenSession(t)
		executeAll(t, session, testCase.change)
		requireValue(t, fixture.OpenSession(t), testCase.query, testCase.other)
		requireValue(t, session, testCase.query, testCase.own)
		session.Close()
		requireValue(t, fixture.OpenSession(t), testCase.query, testCase.other)
	}
}

func TestChangesInsideTriggerCountsThePreviousStep(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE totals(value, total)", `CREATE TRIGGER tally AFTER INSERT ON items BEGIN
		UPDATE totals SET total = total + 1 WHERE value = new.value;
		INSERT INTO totals SELECT new.value, 1 WHERE changes() = 0; END`,
		"INSERT INTO items(value) VALUES ('a')", "INSERT INTO items(value) VALUES ('b'), ('a')")
	requireValue(t, session, "SELECT group_concat(value || total) FROM totals", "a2,b1")
}

func TestStatelessSessionsShareOneConnection(t *testing.T) {
	fixture, _ := openWithTable(t, engine.Limits{})
	for range 20 {
		executeAll(t, fixture.OpenSession(t), "PRAGMA busy_timeout=1", "BEGIN", "INSERT INTO items(value) VALUES (1)", "COMMIT", "SELECT 1")
	}
	require.EqualValues(t, 1, fixture.Database.Stats().ConnectionsOpened)
}

func TestExtensionsAreAvailable(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE VIRTUAL TABLE search USING fts5(body)", "CREATE VIRTUAL TABLE ranges USING rtree(id, low, high)",
		"CREATE TRIGGER copy AFTER INSERT ON items BEGIN INSERT INTO search VALUES (new.value); INSERT INTO ranges VALUES (7, 1, 5); END",
		"INSERT INTO items VALUES (1, 'wild bilberry')")
	requireValue(t, session, "SELECT highlight(search, 0, '<', '>') FROM search('bil*')", "wild <bilberry>")
	requireValue(t, session, "SELECT id FROM ranges WHERE low < 2 AND high > 2", 7)
	requireValue(t, session, `SELECT '{"a": [5]}' ->> '$.a[0]'`, 5)
}

func TestStatementBoundaries(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	requireValue(t, session, "; SELECT ';' ; -- comment\n ; /* comment", ";")
	requireErrorCode(t, session, " -- comment", engine.CodeNoStatement)
	requireErrorCode(t, session, "DROP TABLE items; SELECT 1", engine.CodeManyStatements)
	requireErrorCode(t, session, "BEGIN; SELECT 1", engine.CodeManyStatements)
	requireErrorCode(t, session, "DELETE FROM items\x00 WHERE id = 1", engine.CodeInvalidSQL)
	require.True(t, session.IsAutocommit())

	script := "BEGIN;" + strings.Repeat("INSERT INTO items(value) VALUES (';');", 500) +
		"INSERT INTO items(value) VALUES ('" + strings.Repeat(";", 9000) + "');" +
		"DELETE FROM items" + strings.Repeat(" ", 9000) + "WHERE id = 1; COMMIT"
	require.NoError(t, session.ExecuteScript(t.Context(), script))
	requireValue(t, session, "SELECT sum(length(value)) FROM items", 9499)
}

func TestErrorInAStoredDefinitionKeepsItsMessageAndTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	padding := strings.Repeat(" ", 200)
	for definition, sql := range map[string]string{
		"CREATE VIEW v1 AS SELECT" + padding + "absent FROM items":                           "SELECT * FROM v1",
		"CREATE VIEW v2 AS SELECT" + padding + "absent(1)":                                   "SELECT * FROM v2",
		"CREATE TRIGGER t1 AFTER DELETE ON items BEGIN SELECT" + padding + "absent(1); END":  "DELETE FROM items",
		"CREATE TRIGGER t2 AFTER UPDATE ON items BEGIN SELECT" + padding + "new.absent; END": "UPDATE items SET id = 1",
		"CREATE TABLE defaults(a, b DEFAULT (" + padding + "absent(1)))":                     "INSERT INTO defaults(a) VALUES (1)",
		"CREATE TEMP VIEW v3 AS SELECT" + padding + "absent(1)":                              "SELECT * FROM v3",
	} {
		executeAll(t, session, "BEGIN", definition)
		_, err := session.Query(t.Context(), sql)
		require.ErrorContains(t, err, "absent", sql)
		executeAll(t, session, "ROLLBACK")
	}
}

func TestChangesInsideTriggerStartsWithTheCountOfItsOwnSession(t *testing.T) {
	for _, otherSQL := range []string{"DELETE FROM audit", "INSERT INTO items(value) VALUES (1)"} {
		fixture, session := openWithTable(t, engine.Limits{})
		executeAll(t, session, "CREATE TABLE jobs(name)", "CREATE TABLE audit(change_count)",
			"CREATE TRIGGER record AFTER INSERT ON jobs BEGIN INSERT INTO audit VALUES (changes()); END",
			"INSERT INTO items(value) VALUES (1), (2), (3)")
		executeAll(t, fixture.OpenSession(t), otherSQL)
		executeAll(t, session, "INSERT INTO jobs VALUES ('a'), ('b')")
		requireValue(t, session, "SELECT group_concat(change_count) FROM audit", "3,3")
		requireValue(t, session, "SELECT changes() || ',' || total_changes()", "2,7")
	}
}

func TestJournalModeHasItsColumnName(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	for _, sql := range []string{"PRAGMA journal_mode", "PRAGMA main.journal_mode = WAL"} {
		require.Equal(t, "journal_mode", executeAll(t, session, sql).Columns[0].Name, sql)
	}
}
