package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// executeOnOtherConnection runs script on a connection that does not return to the pool, while the pooled one is in use.
func executeOnOtherConnection(t *testing.T, fixture *enginetest.Fixture, script string) {
	t.Helper()
	holder, other := fixture.OpenSession(t), fixture.OpenSession(t)
	executeAll(t, holder, "BEGIN", "SELECT 1")
	require.NoError(t, other.ExecuteScript(t.Context(), pinConnection+";"+script), script)
	other.Close()
	executeAll(t, holder, "ROLLBACK")
}

func replaceContent(t *testing.T, fixture *enginetest.Fixture, script string) {
	replaceWithFile(t, fixture, createStockFile(t, script))
}

func replaceWithFile(t *testing.T, fixture *enginetest.Fixture, path string) {
	source := enginetest.Open(t, enginetest.Options{ImportPath: path})
	replacement, err := fixture.Store.BeginRead().PrepareReplacement(t.Context(), source.Store.BeginRead(), nil)
	require.NoError(t, err)
	_, err = replacement.Begin(t.Context())
	require.NoError(t, err)
	_, err = replacement.Commit(t.Context())
	require.NoError(t, err)
}

func TestPooledConnectionAnswersAsANewOne(t *testing.T) {
	const createSearch = "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('apple'); SELECT * FROM search('apple')"
	const insertTerm = "INSERT INTO search VALUES ('pear')"
	const createView = "CREATE VIEW rates AS SELECT column1 AS rate FROM (VALUES (%d), (20))"
	for name, testCase := range map[string]struct {
		preparation, change, query string
		expected                   any
	}{
		"view without a table": {fmt.Sprintf(createView, 16), "DROP VIEW rates;" + fmt.Sprintf(createView, 19),
			"SELECT rate FROM rates WHERE rate < 20", 19},
		"auto_vacuum":        {"CREATE TABLE t(v)", "PRAGMA auto_vacuum=2; VACUUM", "PRAGMA auto_vacuum", 2},
		"incremental vacuum": {"PRAGMA auto_vacuum", "PRAGMA auto_vacuum=1; VACUUM; PRAGMA auto_vacuum=2", "PRAGMA auto_vacuum", 2},
		"encoding":           {"SELECT 1", "PRAGMA encoding='UTF-16le'; CREATE TABLE t(v)", "PRAGMA encoding", "UTF-16le"},
		"fixed encoding": {"BEGIN; CREATE TABLE t(v); ROLLBACK", "PRAGMA encoding='UTF-16le'; CREATE TABLE t AS SELECT 'a' v",
			"SELECT hex(v) FROM t", "6100"},
		"check function": {createSearch, insertTerm, "SELECT * FROM pragma_integrity_check", "ok"},
		"quoted check":   {createSearch, insertTerm, `PRAGMA "quick_check"`, "ok"},
		"plain check":    {createSearch, insertTerm, "PRAGMA integrity_check", "ok"},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := enginetest.Open(t, enginetest.Options{})
			session := fixture.OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), testCase.preparation))
			if testCase.expected != "ok" { // A check would discard the connection.
				_, _ = session.Query(t.Context(), testCase.query)
			}
			executeOnOtherConnection(t, fixture, testCase.change)
			requireValue(t, session, testCase.query, testCase.expected)
		})
	}
}

func TestNewTableShadowsAFunctionOnAPooledConnection(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "SELECT * FROM json_each('[]')")
	executeOnOtherConnection(t, fixture, "CREATE TABLE json_each(value)")
	executeAll(t, session, "DROP TABLE json_each")
}

func TestRolledBackFirstTableDoesNotFixTheEncoding(t *testing.T) {
	session := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
	executeAll(t, session, "BEGIN", "CREATE TABLE t(v)", "ROLLBACK", "PRAGMA encoding='UTF-16le'", "CREATE TABLE t(v)")
	requireValue(t, session, "PRAGMA encoding", "UTF-16le")
}

func TestViewWithoutATableStartsTheTransactionSnapshot(t *testing.T) {
	fixture, reader := openWithTable(t, engine.Limits{})
	executeAll(t, reader, "CREATE VIEW rates AS SELECT column1 AS rate FROM (VALUES (16), (20))", "BEGIN", "SELECT rate FROM rates")
	executeAll(t, fixture.OpenSession(t), "DROP VIEW rates", "INSERT INTO items VALUES (1, 1)")
	requireValue(t, reader, "SELECT count(*) FROM items", 0)
	requireValue(t, reader, "SELECT min(rate) FROM rates", 16)
}

func TestReplacementWithAnotherEncodingReplacesConnections(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items VALUES (1, 'a')")
	configured := fixture.OpenSession(t)
	executeAll(t, configured, "PRAGMA cache_size=77")
	for _, step := range [][2]string{{"UTF-8", "61"}, {"UTF-16le", "6100"}, {"UTF-16be", "0061"}, {"UTF-8", "61"}} {
		replaceContent(t, fixture, "PRAGMA encoding='"+step[0]+"'; CREATE TABLE items AS SELECT 'a' AS value")
		for _, reader := range []*engine.Session{session, configured} {
			requireValue(t, reader, "SELECT hex('a')", step[1])
			requireValue(t, reader, "SELECT hex(value) FROM items", step[1])
		}
		requireValue(t, configured, "PRAGMA cache_size", 77)
	}
}

func TestIntegrityCheckKeepsThePendingTermsOfATransaction(t *testing.T) {
	for _, check := range []string{"PRAGMA quick_check", "PRAGMA integrity_check(items)", "SELECT * FROM pragma_integrity_check"} {
		fixture, session := openWithTable(t, engine.Limits{})
		executeAll(t, session, "CREATE VIRTUAL TABLE search USING fts5(body)", "INSERT INTO search VALUES ('first')",
			"BEGIN", "INSERT INTO search VALUES ('apple')")
		_, err := session.Describe(t.Context(), check)
		require.NoError(t, err)
		requireValue(t, session, check, "ok")
		executeAll(t, session, "INSERT INTO search VALUES ('pear')")
		requireValue(t, session, "SELECT count(*) FROM search('apple OR pear')", 2)
		executeAll(t, session, "COMMIT")
		requireValue(t, fixture.OpenSession(t), "PRAGMA integrity_check", "ok")
	}
}

func TestSchemaChangeKeepsThePendingTermsOfATemporaryTable(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE VIRTUAL TABLE temp.search USING fts5(body)", "BEGIN", "INSERT INTO search VALUES ('apple')")
	executeAll(t, fixture.OpenSession(t), "CREATE TABLE other(value)")
	executeAll(t, session, "INSERT INTO search VALUES ('pear')")
	requireValue(t, session, "SELECT count(*) FROM search('apple OR pear')", 2)
	executeAll(t, session, "COMMIT")
	requireValue(t, session, "PRAGMA integrity_check", "ok")
}

func TestDropThatWasANoOperationIsStillAWrite(t *testing.T) {
	const drop = "DROP TRIGGER IF EXISTS audit"
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, drop, "CREATE TEMP TRIGGER audit AFTER INSERT ON items BEGIN SELECT 1; END", "BEGIN TRANSACTION READONLY")
	requireErrorCode(t, session, drop, engine.CodeReadOnly)
	requireValue(t, session, "SELECT name FROM temp.sqlite_schema", "audit")
}

func TestOnlyContentOfTheTemporaryDatabaseIsState(t *testing.T) {
	for script, isPortable := range map[string]bool{
		"ALTER TABLE items RENAME TO renamed": true, "ALTER TABLE items DROP value": true, "PRAGMA integrity_check": true,
		"BEGIN; ALTER TABLE items RENAME value TO renamed; COMMIT": true,
		"BEGIN; CREATE TEMP TABLE t(v); ROLLBACK":                  true,
		"CREATE TEMP TABLE t(v); BEGIN; DROP TABLE t; COMMIT":      true,
		"CREATE TEMP TABLE t(v); BEGIN; DROP TABLE t; ROLLBACK":    false,
		"CREATE TEMP TABLE t(v); CREATE TABLE u(v); DROP TABLE u":  false,
		"ANALYZE temp": false, "PRAGMA temp.application_id=7": false, "PRAGMA temp.cache_size=7": false,
	} {
		_, session := openWithTable(t, engine.Limits{})
		require.NoError(t, session.ExecuteScript(t.Context(), script), script)
		_, actual := session.AppendState(nil)
		require.Equal(t, isPortable, actual, script)
	}
}

func TestDeferredForeignKeysAreStateOnlyWhileOn(t *testing.T) {
	const pragma = "PRAGMA defer_foreign_keys=ON;"
	for script, isPortable := range map[string]bool{
		"BEGIN;" + pragma + "INSERT INTO items VALUES (1, 1); COMMIT": true,
		"BEGIN;" + pragma + "ROLLBACK":                                true,
		pragma + "PRAGMA defer_foreign_keys=OFF":                      true,
		pragma:                                                        false,
		"BEGIN;" + pragma + "CREATE TEMP TABLE t(v); COMMIT":          false,
		"BEGIN;" + pragma + "PRAGMA max_page_count=99; COMMIT":        false,
	} {
		_, session := openWithTable(t, engine.Limits{})
		require.NoError(t, session.ExecuteScript(t.Context(), script), script)
		_, actual := session.AppendState(nil)
		require.Equal(t, isPortable, actual, script)
	}
}

func TestStatementDoesNotStayDeferredAfterItsTransaction(t *testing.T) {
	const insert = "INSERT INTO child VALUES (7)"
	for _, script := range [][]string{
		{"BEGIN", "PRAGMA defer_foreign_keys=ON", insert, "ROLLBACK"}, {"PRAGMA defer_foreign_keys=ON", "BEGIN", insert, "ROLLBACK"},
	} {
		_, session := openWithTable(t, engine.Limits{})
		executeAll(t, session, "CREATE TABLE child(parent REFERENCES items)")
		executeAll(t, session, append(script, "BEGIN")...)
		requireErrorCode(t, session, insert, "SQLITE_CONSTRAINT")
		requireValue(t, session, "SELECT count(*) FROM child", 0)
	}
}

func TestCompilationDoesNotStartTheTransactionSnapshot(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE VIRTUAL TABLE search USING fts5(body)", "BEGIN")
	_, err := session.Describe(t.Context(), "INSERT INTO search VALUES ('a')")
	require.NoError(t, err)
	requireErrorCode(t, session, "SELECT * FROM absent", "SQLITE_ERROR")
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (1, 1)")
	require.False(t, executeAll(t, session, "INSERT INTO search VALUES ('a')").HasCommitted)
	require.True(t, executeAll(t, session, "COMMIT").HasCommitted)
}

func TestSearchOptionReachesOtherConnectionsAfterARebuild(t *testing.T) {
	const search = "SELECT title FROM documents('berry') ORDER BY rank LIMIT 1"
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE VIRTUAL TABLE documents USING fts5(title, body)",
		"INSERT INTO documents VALUES ('berry', 'a b c'), ('other', 'berry berry berry')")
	requireValue(t, session, search, "other")
	executeOnOtherConnection(t, fixture, `INSERT INTO documents(documents, rank) VALUES ('rank', 'bm25(10.0, 1.0)');
		INSERT INTO documents(documents) VALUES ('rebuild')`)
	requireValue(t, session, search, "berry")
}

func TestSessionWithStateEndsWhenItsEncodingIsReplaced(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TEMP TABLE scratch(value)")
	replaceContent(t, fixture, "PRAGMA encoding='UTF-16le'; CREATE TABLE items(value)")
	requireErrorCode(t, session, "SELECT hex('a')", "SQLITE_ERROR")
	require.Error(t, session.Err())
}

func TestSchemaPragmaStartsTheTransactionSnapshot(t *testing.T) {
	for _, pragma := range []string{
		"foreign_key_check", "foreign_key_list(child)", "index_list(child)", "index_info(by_item)", "index_xinfo(by_item)", "auto_vacuum",
	} {
		t.Run(pragma, func(t *testing.T) {
			fixture, session := openWithTable(t, engine.Limits{})
			expected := executeAll(t, session, "BEGIN", "PRAGMA "+pragma).Values
			executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF", "CREATE TABLE child(item REFERENCES items)",
				"CREATE INDEX by_item ON child(item)", "INSERT INTO child VALUES (1)", "PRAGMA auto_vacuum=FULL", "VACUUM")
			require.Equal(t, expected, executeAll(t, session, "PRAGMA "+pragma).Values)
			require.NotEqual(t, expected, executeAll(t, session, "COMMIT", "PRAGMA "+pragma).Values)
		})
	}
}
