package engine_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestRebuildIgnoresTablesNamedLikePragmaFunctions(t *testing.T) {
	for _, table := range []string{
		"pragma_defer_foreign_keys", "temp.pragma_defer_foreign_keys", "pragma_foreign_key_list", "pragma_table_xinfo",
	} {
		t.Run(table, func(t *testing.T) {
			_, session := openWithTable(t, engine.Limits{})
			executeAll(t, session, "CREATE TABLE "+table+" AS SELECT '0; DELETE FROM child' AS defer_foreign_keys",
				"CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE child(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
				"BEGIN", "INSERT INTO child VALUES (1)", "CREATE TABLE next(id INTEGER PRIMARY KEY)", "INSERT INTO next VALUES (1)",
				"CREATE TEMP TABLE scratch(id)", "DROP TABLE scratch",
				"DROP TABLE parent", "ALTER TABLE next RENAME TO parent", "COMMIT")
			requireValue(t, session, "SELECT count(*) FROM child", 1)
		})
	}
}
