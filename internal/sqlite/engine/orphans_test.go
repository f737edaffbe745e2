package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// createFamily has the orphan 9.
const createFamily = `CREATE TABLE parent(id INTEGER PRIMARY KEY); CREATE TABLE other(id INTEGER PRIMARY KEY);
	CREATE TABLE child(parent_id REFERENCES parent(id), other_id REFERENCES other);
	CREATE TABLE deferred_child(other_id REFERENCES other DEFERRABLE INITIALLY DEFERRED);
	INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1, NULL), ('2', NULL);
	PRAGMA foreign_keys=OFF; INSERT INTO child VALUES (9, NULL); PRAGMA foreign_keys=ON;`

const refillParent = `CREATE TABLE copy AS SELECT * FROM parent; DROP TABLE parent;
	CREATE TABLE parent(id INTEGER PRIMARY KEY); INSERT INTO parent SELECT * FROM copy; DROP TABLE copy;`

func buildRebuild(definition, rows string) string {
	return "CREATE TABLE copy(" + definition + "); INSERT INTO copy VALUES " + rows + "; DROP TABLE parent; ALTER TABLE copy RENAME TO parent;"
}

func beginInFamily(t *testing.T, script string) *engine.Session {
	session := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
	require.NoError(t, session.ExecuteScript(t.Context(), createFamily+"BEGIN;"+script))
	return session
}

func TestRebuildCannotHideANewOrphan(t *testing.T) {
	const deferKeys, key = "PRAGMA defer_foreign_keys=ON;", "id INTEGER PRIMARY KEY"
	for name, script := range map[string]string{
		"deletion before the drop": deferKeys + "DELETE FROM parent WHERE id = 2;" + refillParent,
		"other key":                deferKeys + "INSERT INTO child VALUES (NULL, 7);" + refillParent,
		"other table":              deferKeys + "INSERT INTO deferred_child VALUES (7); ALTER TABLE deferred_child RENAME TO renamed;" + refillParent,
		"deferred key":             "INSERT INTO deferred_child VALUES (7);" + refillParent,
		"earlier orphan deleted":   buildRebuild(key, "(1)") + "DELETE FROM child WHERE parent_id = 9",
		"earlier orphan repeated":  deferKeys + "INSERT INTO child VALUES (9, NULL);" + refillParent,
		"no unique index":          buildRebuild("id INTEGER", "(1)"),
		"no key column":            buildRebuild("renamed INTEGER PRIMARY KEY", "(1), (2)"),
		"parent renamed":           buildRebuild(key, "(1)") + `ALTER TABLE main."Parent" RENAME TO [re named]`,
		"temporary key": `CREATE TEMP TABLE tree(id PRIMARY KEY, up REFERENCES tree DEFERRABLE INITIALLY DEFERRED);
			INSERT INTO tree VALUES (1, 2);` + buildRebuild(key, "(1), (2)"),
	} {
		t.Run(name, func(t *testing.T) {
			session := beginInFamily(t, script)
			requireErrorCode(t, session, "COMMIT", "SQLITE_CONSTRAINT")
			require.True(t, session.IsAutocommit())
			requireValue(t, session, "SELECT (SELECT group_concat(id) FROM parent) || ';' || count(*) FROM child", "1,2;3")
		})
	}
}

func TestRebuildWithoutNewOrphansCommits(t *testing.T) {
	const key = "id INTEGER PRIMARY KEY"
	for name, script := range map[string]string{
		"no unique index": buildRebuild("id INTEGER", "(1), (2)"),
		"renames": refillParent + `ALTER TABLE parent RENAME TO a; ALTER TABLE child RENAME TO b;
			ALTER TABLE b RENAME parent_id TO c`,
		"child rebuilt too": refillParent + `PRAGMA foreign_keys=OFF; CREATE TABLE copy(parent_id TEXT REFERENCES parent);
			INSERT INTO copy SELECT parent_id FROM child ORDER BY rowid DESC; DROP TABLE child; ALTER TABLE copy RENAME TO child`,
		"parent supplied": "PRAGMA defer_foreign_keys=ON; INSERT INTO child VALUES (3, NULL);" + buildRebuild(key, "(1), (2), (3)"),
		"self-reference": `CREATE TABLE tree(id PRIMARY KEY, up REFERENCES tree ON DELETE RESTRICT DEFERRABLE INITIALLY DEFERRED);
			INSERT INTO tree VALUES (1, 99), (2, 1); DROP TABLE tree`,
		"composite key": `CREATE TABLE pair(a TEXT COLLATE NOCASE, b INTEGER, PRIMARY KEY (b, a)) WITHOUT ROWID;
			CREATE TABLE link(x, y, FOREIGN KEY (x, y) REFERENCES pair); INSERT INTO pair VALUES ('k', 1);
			INSERT INTO link VALUES ('1', 'K'), (5, NULL); DROP TABLE pair;
			CREATE TABLE pair(a TEXT COLLATE NOCASE, b INTEGER, PRIMARY KEY (b, a)); INSERT INTO pair VALUES ('k', 1)`,
	} {
		t.Run(name, func(t *testing.T) { require.True(t, executeAll(t, beginInFamily(t, script), "COMMIT").HasCommitted) })
	}
}

func TestInnerReleaseAfterARebuildKeepsKeysDeferred(t *testing.T) {
	script := "PRAGMA defer_foreign_keys=ON; INSERT INTO child VALUES (3, NULL); SAVEPOINT s;" +
		buildRebuild("id INTEGER PRIMARY KEY", "(1), (2), (3)") + "RELEASE s; INSERT INTO child VALUES (4, NULL)"
	requireErrorCode(t, beginInFamily(t, script), "COMMIT", "SQLITE_CONSTRAINT")
	require.True(t, executeAll(t, beginInFamily(t, script), "INSERT INTO parent VALUES (4)", "COMMIT").HasCommitted)
}
