package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func openWithCascade(t *testing.T) (*enginetest.Fixture, *engine.Session) {
	fixture, session := openWithTable(t, engine.Limits{})
	executeAll(t, session, "CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE)",
		"INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1)")
	return fixture, session
}

func TestWriteAfterARefusedParentDropCommits(t *testing.T) {
	fixture, session := openWithCascade(t)
	executeAll(t, session, "BEGIN", "INSERT INTO items(value) VALUES ('before')", "DROP TABLE parent")
	requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
	executeAll(t, session, "INSERT INTO items(value) VALUES ('after')")
	reader := fixture.OpenSession(t)
	requireValue(t, reader, "SELECT group_concat(value) FROM items", "after")
	requireValue(t, reader, "SELECT count(*) FROM parent", 1)
}

func TestRollbackRestoresForeignKeyEnforcement(t *testing.T) {
	const disable, enable = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON"
	for name, testCase := range map[string]struct {
		statements []string
		expected   int
	}{
		"rollback":             {[]string{"BEGIN", disable, "ROLLBACK"}, 1},
		"after a write":        {[]string{"BEGIN", disable, "INSERT INTO child VALUES (2)", "ROLLBACK"}, 1},
		"repeated":             {[]string{"BEGIN", disable, enable, disable, "ROLLBACK"}, 1},
		"commit":               {[]string{"BEGIN", disable, "COMMIT"}, 0},
		"release":              {[]string{"SAVEPOINT s", disable, "RELEASE s"}, 0},
		"disabled before":      {[]string{disable, "BEGIN", disable, "ROLLBACK"}, 0},
		"disabled by a commit": {[]string{"BEGIN", disable, "COMMIT", "BEGIN", "SELECT 1", "ROLLBACK"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fixture, session := openWithCascade(t)
			executeAll(t, session, testCase.statements...)
			requireValue(t, session, "PRAGMA foreign_keys", testCase.expected)
			require.Equal(t, testCase.expected == 0, session.HasSettings())
			requireValue(t, fixture.OpenSession(t), "PRAGMA foreign_keys", 1)
		})
	}
}

func TestAbortedMigrationLeavesForeignKeysEnforced(t *testing.T) {
	fixture, session := openWithCascade(t)
	executeAll(t, session, "BEGIN", "PRAGMA foreign_keys=OFF", "SELECT * FROM parent")
	executeAll(t, fixture.OpenSession(t), "INSERT INTO parent VALUES (2)")
	requireErrorCode(t, session, "CREATE TABLE new_parent(id)", engine.CodeBusySnapshot)
	requireErrorCode(t, session, "PRAGMA foreign_keys=ON", engine.CodeTransactionAborted)
	executeAll(t, session, "ROLLBACK", "DELETE FROM parent")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestStateAfterALostTransactionHasForeignKeysEnforced(t *testing.T) {
	fixture, session := openWithCascade(t)
	executeAll(t, session, "BEGIN", "PRAGMA foreign_keys=OFF")
	whileOpen := session.AppendStateAfterRollback(nil)
	session.Close()
	for _, state := range [][]byte{whileOpen, session.AppendStateAfterRollback(nil)} {
		resumed := fixture.OpenSession(t)
		_, err := resumed.RestoreState(state)
		require.NoError(t, err)
		requireValue(t, resumed, "PRAGMA foreign_keys", 1)
	}
}

func TestAnnouncedRebuildOfAParentWhoseCheckNamesItsTable(t *testing.T) {
	fixture, session := openWithCascade(t)
	for _, sql := range []string{
		"PRAGMA foreign_keys=OFF", `CREATE TABLE __new_parent(id INTEGER PRIMARY KEY, CHECK ("__new_parent"."id" > 0))`,
		"INSERT INTO __new_parent SELECT * FROM parent", "DROP TABLE parent", "ALTER TABLE __new_parent RENAME TO parent",
	} {
		executeAll(t, fixture.OpenSession(t), sql)
	}
	requireErrorCode(t, session, "INSERT INTO parent VALUES (0)", "SQLITE_CONSTRAINT")
	requireValue(t, session, "SELECT count(*) FROM child JOIN parent USING (id)", 1)
	executeAll(t, session, "DELETE FROM parent")
	requireValue(t, session, "SELECT count(*) FROM child", 0)
}

func TestPushDropsAParentBeforeItsChild(t *testing.T) {
	_, session := openWithCascade(t)
	knownbug.ExpectFailure(t, "v56", "refer to the dropped table", session.ExecuteScript(t.Context(), "DROP TABLE parent; DROP TABLE child"))
}
