package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// stateQueries read connection state that no pragma reports. The last one opens the temporary database.
var stateQueries = []string{
	"PRAGMA database_list", "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A'",
	"SELECT rowid, rank FROM search('berry')", "SELECT * FROM ranges", "SELECT sql FROM sqlite_stmt",
	"SELECT * FROM items", "SELECT name FROM sqlite_schema", "SELECT name FROM temp.sqlite_schema",
}

// readState returns all that a new session of database can observe, errors included.
func readState(t *testing.T, database *engine.Database, queries []string) (state []string) {
	session, err := database.OpenSession(t.Context(), true)
	require.NoError(t, err)
	defer session.Close()
	_, _ = session.Query(t.Context(), "BEGIN") // keeps the first connection
	for _, sql := range queries {
		if rows, err := session.Query(t.Context(), sql); err != nil {
			state = append(state, fmt.Sprint(sql, ": ", err))
		} else {
			state = append(state, fmt.Sprint(sql, ": ", rows.Values))
		}
	}
	return state
}

// requireNoStateAfter runs script, which may fail, and compares the next session with one on a new connection.
func requireNoStateAfter(t *testing.T, fixture *enginetest.Fixture, script string, queries []string) {
	session := fixture.OpenSession(t)
	_ = session.ExecuteScript(t.Context(), script)
	session.Close()
	reference := engine.Open(fixture.Store, engine.Options{Gate: fixture, TempDirectory: fixture.TempDirectory})
	defer reference.Close()
	require.Equal(t, readState(t, reference, queries), readState(t, fixture.Database, queries), script)
}

func openWithExtensions(t *testing.T) *enginetest.Fixture {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE VIRTUAL TABLE search USING fts5(body)", "INSERT INTO search VALUES ('berry')",
		"CREATE VIRTUAL TABLE ranges USING rtree(id, low, high)")
	session.Close()
	readState(t, fixture.Database, stateQueries) // discards the connection
	return fixture
}

func TestNoPragmaLeavesStateForTheNextSession(t *testing.T) {
	fixture := openWithExtensions(t)
	for _, row := range executeAll(t, fixture.OpenSession(t), "PRAGMA pragma_list").Values {
		name := row[0].(string)
		queries := append(append([]string{"PRAGMA " + name}, stateQueries...), "PRAGMA temp."+name)
		if name == "module_list" || name == "data_version" {
			continue // the built-in pragma functions that are loaded, and a counter with an arbitrary start
		}
		for _, form := range []string{"PRAGMA %s", "PRAGMA %s=0", "PRAGMA %s=77", "PRAGMA temp.%s=77", "EXPLAIN PRAGMA %s=on"} {
			requireNoStateAfter(t, fixture, fmt.Sprintf(form, name), queries)
		}
	}
}

func TestNoStatementLeavesStateForTheNextSession(t *testing.T) {
	fixture := openWithExtensions(t)
	for _, sql := range []string{
		"INSERT INTO items(value) VALUES (1), (2)", "INSERT OR FAIL INTO items VALUES (100, 1), (100, 1)", "DELETE FROM items",
		"ANALYZE temp", "ANALYZE", "REINDEX", "VACUUM", "VACUUM temp", `PRAGMA "TEMP".application_id=7`,
		"SELECT * FROM temp.sqlite_schema", "SELECT * FROM pragma_table_list", "SELECT * FROM pragma_quick_check",
		"CREATE TEMP TABLE scratch AS SELECT 1", "CREATE TEMP TABLE invalid(a, a)", "CREATE TABLE added(a)",
		"ALTER TABLE items RENAME value TO renamed; ALTER TABLE items RENAME renamed TO value",
		"INSERT INTO search VALUES ('berry berry')", "INSERT INTO search(search, rank) VALUES ('rank', 'bm25(7.0)')",
		"INSERT INTO ranges VALUES (NULL, 1, 2)", "PRAGMA defer_foreign_keys=ON",
	} {
		for _, form := range []string{"BEGIN; %s; SELECT * FROM search('berry'); ROLLBACK", "SAVEPOINT s; %s", "%s"} {
			requireNoStateAfter(t, fixture, fmt.Sprintf(form, sql), stateQueries)
		}
	}
}

func TestTemporaryHeaderStaysWithItsSession(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "PRAGMA temp.user_version=77")
	requireValue(t, fixture.OpenSession(t), "PRAGMA temp.user_version", 0)
	requireValue(t, session, "PRAGMA temp.user_version", 77)
}
