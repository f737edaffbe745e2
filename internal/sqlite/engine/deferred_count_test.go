package engine_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestDroppedTemporaryTableIsNotTakenForAParentInMain(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE child(item REFERENCES items)",
		"CREATE TEMP TABLE parent(id PRIMARY KEY)", "CREATE TEMP TABLE other(id REFERENCES parent)",
		"CREATE TEMP TABLE items(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
		"BEGIN", "INSERT INTO items VALUES (1)", "DROP TABLE items", "COMMIT")
}

func TestRebuildChecksTheTablesOfARecompiledStatement(t *testing.T) {
	const deletion = "DELETE FROM items WHERE value = 'old'"
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE parent(id PRIMARY KEY)", "CREATE TABLE child(id REFERENCES parent)",
		"CREATE TABLE parts(id PRIMARY KEY REFERENCES items ON DELETE CASCADE)",
		"CREATE TABLE notes(part REFERENCES parts DEFERRABLE INITIALLY DEFERRED)",
		"PRAGMA foreign_keys=OFF", deletion, "PRAGMA foreign_keys=ON", "BEGIN",
		"INSERT INTO items VALUES (1, 'old')", "INSERT INTO parts VALUES (1)", "INSERT INTO notes VALUES (1)", "COMMIT",
		"BEGIN", deletion, "DROP TABLE parent", "CREATE TABLE parent(id PRIMARY KEY)")
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
}

func TestRebuildCommitsWithANegativeCountOfViolations(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE child(item REFERENCES items DEFERRABLE INITIALLY DEFERRED)",
		"INSERT INTO items(id) VALUES (1)", "INSERT INTO child VALUES (1), (1)", "BEGIN", "INSERT INTO child VALUES (2)",
		"DROP TABLE items", "CREATE TABLE items(id INTEGER PRIMARY KEY)", "INSERT INTO items VALUES (1), (2)", "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM child", 3)
}
