package engine_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestFailedAlterTableLeavesNoColumnInThePooledConnection(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "INSERT INTO items VALUES (1, 1)", "BEGIN")
	requireErrorCode(t, session, "ALTER TABLE items ADD price DEFAULT 0 CHECK (price > 0)", "SQLITE_ERROR")
	executeAll(t, session, "COMMIT")
	executeAll(t, fixture.OpenSession(t), "INSERT INTO items VALUES (2, 2)")
}

func TestDropThatWritesTheTemporaryDatabaseClearsDeferredViolations(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE child(parent REFERENCES items DEFERRABLE INITIALLY DEFERRED)",
		"CREATE TEMP TRIGGER deletion AFTER DELETE ON child BEGIN SELECT 1; END",
		"BEGIN", "INSERT INTO child VALUES (7)", "DROP TABLE child", "COMMIT")
	executeAll(t, session, "CREATE TEMP TABLE parent(id PRIMARY KEY)", "CREATE TEMP TABLE child(id REFERENCES parent ON DELETE CASCADE)",
		"BEGIN", "INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1)", "DROP TABLE parent", "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM child", 1)
}
