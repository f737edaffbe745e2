package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

const createChild = `CREATE TABLE child(parent REFERENCES Items ON DELETE CASCADE ON UPDATE SET NULL);
	INSERT INTO items VALUES (1, 1); INSERT INTO child VALUES (1);`

const copyParent = `CREATE TABLE new_items(id INTEGER PRIMARY KEY, value NOT NULL); INSERT INTO new_items SELECT * FROM items;`

// announcedRebuild has the table name that a rebuild needs if its pragma came from another session.
const announcedRebuild = copyParent + `DROP TABLE items; ALTER TABLE new_items RENAME TO items;`

const rebuildParent = `CREATE TABLE rebuilt(id INTEGER PRIMARY KEY, value NOT NULL);
	INSERT INTO rebuilt SELECT * FROM items; DROP TABLE items; ALTER TABLE rebuilt RENAME TO items;`

func TestForeignKeysTurnOffAtOnceAndOnAfterTheTransaction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s"} {
		for _, value := range []string{"=OFF", "=0", "('no')", "=false", "=-1", "=256", "=disabled"} {
			executeAll(t, session, begin, "PRAGMA main.Foreign_Keys"+value, "UPDATE items SET id = 2",
				"DELETE FROM items")
			requireValue(t, session, "SELECT parent FROM child", 1)
			requireValue(t, session, "PRAGMA foreign_keys", 0)
			executeAll(t, session, "INSERT INTO items VALUES (1, 1)", "PRAGMA foreign_keys=true", "DELETE FROM items")
			requireValue(t, session, "SELECT count(*) FROM child", 1)
			executeAll(t, session, "ROLLBACK", "BEGIN", "DELETE FROM items")
			requireValue(t, session, "SELECT count(*) FROM child", 0)
			executeAll(t, session, "ROLLBACK")
		}
	}
	executeAll(t, session, "BEGIN", "PRAGMA foreign_keys=ON", "PRAGMA foreign_keys=OFF", "COMMIT")
	requireValue(t, session, "PRAGMA foreign_keys", 0)
}

func TestMigrationsKeepChildRows(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	for _, script := range []string{
		"PRAGMA foreign_keys=off; BEGIN; PRAGMA foreign_keys=ON; REPLACE INTO items VALUES (1, 2); COMMIT",
		"BEGIN;" + rebuildParent + "COMMIT",
		"SAVEPOINT s;" + rebuildParent + "RELEASE s",
		"BEGIN; PRAGMA foreign_keys=OFF;" + rebuildParent + "COMMIT",
		`BEGIN; CREATE TEMP TABLE saved AS SELECT * FROM items; SAVEPOINT s; DROP TABLE items;
			CREATE TABLE items(id INTEGER PRIMARY KEY, value); RELEASE s;
			INSERT INTO items SELECT * FROM saved; COMMIT`,
		"PRAGMA foreign_keys=OFF; BEGIN;" + rebuildParent + "COMMIT",
		"PRAGMA foreign_keys=off; BEGIN; PRAGMA foreign_keys=OFF;" + rebuildParent + "PRAGMA foreign_keys=ON;" + rebuildParent + "COMMIT",
		"PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;" + rebuildParent + "PRAGMA foreign_keys=ON",
		"PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; COMMIT", // the dump of an empty database
	} {
		migration := fixture.OpenSession(t)
		require.NoError(t, migration.ExecuteScript(t.Context(), script), script)
		migration.Close()
		requireValue(t, session, "SELECT parent FROM child", 1)
	}
	executeAll(t, session, "DELETE FROM items")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestDropOfReferencedRowsIsRefused(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"} {
		for _, script := range []string{
			announcedRebuild,
			"DROP TABLE items", rebuildParent, "BEGIN; /**/ drop table if exists main.[ITEMS]; COMMIT", "SAVEPOINT s; DROP TABLE items; RELEASE s",
			"BEGIN; ALTER TABLE items RENAME TO old; CREATE TABLE items AS SELECT * FROM old; DROP TABLE old; COMMIT",
			"BEGIN; DROP TABLE items; ALTER TABLE child RENAME TO renamed; COMMIT",
			"BEGIN; DROP TABLE items; CREATE VIEW items AS SELECT 1 AS id; COMMIT",
			"BEGIN;" + rebuildParent + "ALTER TABLE items RENAME TO old; DROP TABLE old; COMMIT",
		} {
			fixture, session := openWithTable(t, engine.Limits{})
			executeAll(t, session, "CREATE TABLE child(parent REFERENCES items ON DELETE "+action+")",
				"INSERT INTO items VALUES (1, 1)", "INSERT INTO child VALUES (1)")
			require.ErrorContains(t, session.ExecuteScript(t.Context(), script), "refer to the dropped table", script)
			requireValue(t, fixture.OpenSession(t), "SELECT count(*) FROM child JOIN items ON id = parent", 1)
			session.RollBackTransaction(t.Context())
			requireValue(t, session, "PRAGMA foreign_keys", 1)
		}
	}
}

func TestDropThatAddsNoOrphanCommits(t *testing.T) {
	for _, script := range []string{
		"DELETE FROM items; DROP TABLE items", "BEGIN; DELETE FROM items; DROP TABLE items; COMMIT",
		"BEGIN; DROP TABLE items; DROP TABLE child; COMMIT", "CREATE TEMP TABLE items(id); DROP TABLE items",
		"CREATE TABLE tree(id PRIMARY KEY, up REFERENCES tree); INSERT INTO tree VALUES (1, 1); DROP TABLE tree",
	} {
		_, session := openWithTable(t, engine.Limits{})
		require.NoError(t, session.ExecuteScript(t.Context(), createChild+
			"PRAGMA foreign_keys=OFF; INSERT INTO child VALUES (7), (NULL); PRAGMA foreign_keys=ON;"+script), script)
	}
}

func TestUnusedPragmaOfAnotherSessionAllowsARebuild(t *testing.T) {
	const turnOff = "PRAGMA foreign_keys=OFF;"
	for name, test := range map[string]struct {
		script, clientID      string
		isReadOnly, isAllowed bool
	}{
		"unused":           {script: turnOff, isAllowed: true},
		"read-only":        {script: turnOff, isReadOnly: true},
		"turned on again":  {script: turnOff + "PRAGMA foreign_keys=ON"},
		"used by a commit": {script: turnOff + "INSERT INTO items VALUES (2, 2)"},
		"used by a read":   {script: turnOff + "SELECT * FROM items"},
		"another client":   {script: turnOff, clientID: "other"},
		"in a transaction": {script: "BEGIN;" + turnOff + "ROLLBACK"},
	} {
		t.Run(name, func(t *testing.T) {
			fixture, session := openWithTable(t, engine.Limits{})
			require.NoError(t, session.ExecuteScript(t.Context(), createChild))
			other, err := fixture.Database.OpenSession(t.Context(), test.isReadOnly)
			require.NoError(t, err)
			other.SetClientID(test.clientID)
			require.NoError(t, other.ExecuteScript(t.Context(), test.script))
			other.Close()
			requireErrorCode(t, session, "INSERT INTO child VALUES (7)", "SQLITE_CONSTRAINT")
			err = session.ExecuteScript(t.Context(), announcedRebuild)
			require.Equal(t, test.isAllowed, err == nil, "error: %v", err)
			requireValue(t, session, "SELECT count(*) FROM child JOIN items ON id = parent", 1)
		})
	}
}

func TestPragmaOfAnotherClientDoesNotInterruptARebuild(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild))
	executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF")
	application := fixture.OpenSession(t)
	application.SetClientID("application")
	executeAll(t, application, "PRAGMA foreign_keys=ON")
	require.NoError(t, session.ExecuteScript(t.Context(), announcedRebuild))
}

func TestUnusedPragmaOfAnotherSessionAddsNoOrphan(t *testing.T) {
	for name, script := range map[string]string{
		"no replacement":   "",
		"unrelated copy":   "CREATE TABLE archive AS SELECT * FROM items;",
		"missing row":      copyParent + "UPDATE new_items SET id = 2;",
		"missing key":      "CREATE TABLE new_items AS SELECT * FROM items;",
		"view":             "CREATE VIEW new_items AS SELECT * FROM items;",
		"temporary table":  "CREATE TEMP TABLE new_items(id INTEGER PRIMARY KEY); INSERT INTO new_items VALUES (1);",
		"two replacements": copyParent + "CREATE TABLE __new_items AS SELECT * FROM items;",
	} {
		t.Run(name, func(t *testing.T) {
			fixture, session := openWithTable(t, engine.Limits{})
			require.NoError(t, session.ExecuteScript(t.Context(), createChild+script))
			executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF")
			position := fixture.Store.Position()
			requireErrorCode(t, session, "DROP TABLE items", "SQLITE_CONSTRAINT")
			require.True(t, session.IsAutocommit())
			require.Equal(t, position, fixture.Store.Position())
			requireValue(t, session, "SELECT count(*) FROM child JOIN items ON id = parent", 1)
			requireValue(t, session, "PRAGMA foreign_keys", 1)
			requireValue(t, session, "PRAGMA legacy_alter_table", 0)
		})
	}
}

func TestNoCommitOfARebuildOnSeparateStreamsHasAnOrphan(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild+`CREATE TABLE unused(parent REFERENCES items);
		CREATE TABLE events(id); CREATE VIEW unrelated AS SELECT * FROM events`))
	executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF")
	for _, sql := range []string{
		"CREATE TABLE `__new_Items`(id INTEGER PRIMARY KEY AUTOINCREMENT, up REFERENCES items)",
		"INSERT INTO __new_items SELECT id, id FROM items", `DROP TABLE IF EXISTS "ITEMS"`,
		"ALTER TABLE __new_items RENAME TO items",
	} {
		txid := fixture.Store.Position().Txid
		rows := executeAll(t, fixture.OpenSession(t), sql)
		require.True(t, rows.HasCommitted, sql)
		require.Equal(t, txid+1, rows.Txid, sql)
		require.Empty(t, executeAll(t, session, "PRAGMA foreign_key_check").Values, sql)
		requireValue(t, session, "SELECT parent FROM child", 1)
		requireErrorCode(t, session, "INSERT INTO child VALUES (7)", "SQLITE_CONSTRAINT")
	}
	requireValue(t, session, "SELECT count(*) FROM sqlite_schema WHERE sql LIKE '%new%'", 0)
	requireValue(t, session, "SELECT name FROM sqlite_sequence", "items")
	executeAll(t, session, "INSERT INTO unused VALUES (NULL)", "DELETE FROM items")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestChildrenFollowALegacyRenameOfTheReplacement(t *testing.T) {
	const rename = "ALTER TABLE New_Items RENAME TO items"
	for _, script := range []string{rename, "BEGIN;" + rename + "; COMMIT"} {
		fixture, session := openWithTable(t, engine.Limits{})
		executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF")
		require.NoError(t, session.ExecuteScript(t.Context(),
			createChild+copyParent+"CREATE VIEW v AS SELECT * FROM items; DROP TABLE items"))
		executeAll(t, session, "PRAGMA foreign_keys=OFF")
		requireErrorCode(t, session, rename, "SQLITE_ERROR") // The view needs legacy_alter_table.
		requireValue(t, session, "PRAGMA foreign_keys", 0)
		require.NoError(t, session.ExecuteScript(t.Context(), "PRAGMA legacy_alter_table=ON;"+script))
		require.Empty(t, executeAll(t, session, "PRAGMA foreign_key_check").Values, script)
		requireValue(t, session, "PRAGMA foreign_keys", 0)

		executeAll(t, session, "ALTER TABLE items RENAME TO old_items")
		requireValue(t, session, `SELECT "table" FROM pragma_foreign_key_list('child')`, "items")
	}
}

func TestAbandonedRebuildKeepsItsReplacement(t *testing.T) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, fixture.OpenSession(t), "PRAGMA foreign_keys=OFF")
	require.NoError(t, session.ExecuteScript(t.Context(), createChild+copyParent+"DROP TABLE items"))
	requireErrorCode(t, session, "SELECT * FROM items", "SQLITE_ERROR")
	requireErrorCode(t, session, "DROP TABLE new_items", "SQLITE_CONSTRAINT")
	requireValue(t, session, "SELECT count(*) FROM child JOIN new_items ON id = parent", 1)
}

func TestDropOfATemporaryTableRunsNoForeignKeyAction(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), `BEGIN; CREATE TEMP TABLE parent(id PRIMARY KEY);
		CREATE TEMP TABLE child(id REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); DROP TABLE parent; COMMIT`))
	requireValue(t, session, "SELECT id FROM child", 1)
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

func TestRebuildThatLeavesNewOrphansDoesNotCommit(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild+
		"PRAGMA foreign_keys=OFF; INSERT INTO child VALUES (7); PRAGMA foreign_keys=ON; BEGIN;"+rebuildParent+"COMMIT"))
	const drop, create = `DROP TABLE IF EXISTS "main"."Items"`, "CREATE TABLE items(id INTEGER PRIMARY KEY, value)"

	executeAll(t, session, "SAVEPOINT s", drop, create)
	requireErrorCode(t, session, "RELEASE s", "SQLITE_CONSTRAINT")
	requireAborted(t, session)
	requireValue(t, session, "SELECT count(*) FROM items", 1)

	executeAll(t, session, "BEGIN", drop, create)
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
	require.True(t, session.IsAutocommit())
	requireValue(t, session, "SELECT count(*) FROM items", 1)

	executeAll(t, session, "BEGIN", drop, create, "INSERT INTO items VALUES (1, 2)", "COMMIT")
	requireValue(t, session, "SELECT count(*) FROM child", 2)
}

func TestDropOfAChildTableClearsItsDeferredViolations(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{})
	require.NoError(t, session.ExecuteScript(t.Context(), createChild+
		"BEGIN; PRAGMA defer_foreign_keys=ON; INSERT INTO child VALUES (7); DROP TABLE child; COMMIT"))
}
