package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const createChild = `CREATE TABLE child(parent REFERENCES Items ON DELETE CASCADE ON UPDATE SET NULL);
	INSERT INTO items VALUES (1, 1); INSERT INTO child VALUES (1);`

const rebuildParent = `CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, value NOT NULL); INSERT INTO rebuilt SELECT * FROM items;
	DROP TABLE items; ALTER TABLE rebuilt RENAME TO items;`

func TestIgnoredForeignKeysPragmaNeverCascades(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s"} {
		for _, value := range []string{"=OFF", "=0", "('no')", "=false", "=-1", "=256", "=disabled"} {
			executeAll(t, session, begin)
			for _, sql := range []string{
				"PRAGMA main.Foreign_Keys" + value, "DROP TABLE items", "DELETE FROM items", "UPDATE items SET id = 2",
				"REPLACE INTO items VALUES (1, 2)",
			} {
				requireErrorCode(t, session, sql, engine.CodeAuth)
			}
			executeAll(t, session, "COMMIT")
			requireValue(t, session, "SELECT parent FROM child", 1)
		}
	}
	executeAll(t, session, "BEGIN", "PRAGMA foreign_keys=true", "DELETE FROM items", "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestDumpLoadsInsideATransactionButCannotCascade(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), "BEGIN; PRAGMA foreign_keys=OFF;"+createChild))
	require.ErrorContains(t, session.ExecuteScript(t.Context(), rebuildParent), "no effect inside a transaction")
	requireValue(t, session, "SELECT parent FROM child", 1)
}

func TestCorrectMigrationsKeepChildRows(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	for _, script := range []string{
		"PRAGMA foreign_keys=OFF; BEGIN;" + rebuildParent + "COMMIT",
		"PRAGMA foreign_keys=off; BEGIN; PRAGMA foreign_keys=OFF;" + rebuildParent + "PRAGMA foreign_keys=ON;" + rebuildParent + "COMMIT",
		"PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;" + rebuildParent + "PRAGMA foreign_keys=ON",
		"PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; COMMIT", // the dump of an empty database
	} {
		migration := fixture.OpenSession(t)
		require.NoError(t, migration.ExecuteScript(t.Context(), script), script)
		require.False(t, migration.HasUnusedForeignKeysPragma(), script)
		migration.Close()
		requireValue(t, session, "SELECT parent FROM child", 1)
	}
	executeAll(t, session, "DROP TABLE items")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestDropAfterAPragmaOnAnotherSessionNeverCascades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture, session := openWithTable(t, engine.Limits{})
		require.NoError(t, session.ExecuteScript(t.Context(), createChild))
		other := fixture.OpenSession(t)
		executeAll(t, other, "PRAGMA foreign_keys=OFF", "SELECT 1")
		requireErrorCode(t, session, "DROP TABLE items", engine.CodeAuth)
		other.Close()
		requireErrorCode(t, session, "DROP TABLE items", engine.CodeAuth)
		requireValue(t, session, "SELECT parent FROM child", 1)

		executeAll(t, session, "CREATE TABLE empty(id PRIMARY KEY)", "ALTER TABLE child ADD other REFERENCES empty ON DELETE CASCADE",
			"DROP TABLE empty", "CREATE TABLE empty(id PRIMARY KEY)")
		time.Sleep(5 * time.Minute)
		executeAll(t, session, "DROP TABLE items")
		requireValue(t, session, "SELECT count(*) FROM child", 0)
	})
}

func TestAlterColumnErrorSaysWhatToDo(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	for _, sql := range []string{
		`ALTER TABLE "items" ALTER COLUMN "value" TO "value" text NOT NULL`, "alter table main.`items` alter value type text",
	} {
		_, err := session.Query(t.Context(), sql)
		require.ErrorContains(t, err, "Rebuild the table instead", sql)
	}
	executeAll(t, session, "ALTER TABLE items ALTER COLUMN value SET NOT NULL")
}

func TestRebuildWithForeignKeysOnNeverCascades(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	for _, name := range []string{
		"new_items", "__new_items", "new__items", "Items_NEW", "items__temp", "_alembic_tmp_items", "temporary_items",
		"ef_temp_items", "items_backup",
	} {
		executeAll(t, session, "CREATE TABLE "+name+" AS SELECT * FROM items")
		requireErrorCode(t, session, "DROP TABLE items", engine.CodeAuth)
		executeAll(t, session, "DROP TABLE "+name)
	}
	// The rename also changes the child's reference.
	executeAll(t, session, "ALTER TABLE items RENAME TO items_old", "CREATE TABLE items AS SELECT * FROM items_old")
	requireErrorCode(t, session, "DROP TABLE items_old", engine.CodeAuth)
	requireValue(t, session, "SELECT parent FROM child", 1)

	executeAll(t, session, "DROP TABLE items", "ALTER TABLE items_old RENAME TO items",
		"CREATE TABLE items_news(a)", "CREATE TABLE new_lineitems(a)", "CREATE TABLE new_line_items(a)", "DROP TABLE items")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}
