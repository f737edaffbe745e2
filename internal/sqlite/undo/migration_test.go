package undo_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	otherTable   = "; CREATE TABLE other(x); INSERT INTO other VALUES (1)"
	otherRebuild = "; CREATE TABLE new_other(x NOT NULL); INSERT INTO new_other SELECT * FROM other; DROP TABLE other; ALTER TABLE new_other RENAME TO other"
)

func TestDeletedRowsDoNotReturnAcrossAConversion(t *testing.T) {
	const columns, refusal = "(id INTEGER PRIMARY KEY, name, price INT", "converted the values"
	const rows = "); INSERT INTO t VALUES (1, 'x', 5), (2, 'y', 6)" + otherTable
	const swap = "ALTER TABLE t ADD cents INT; UPDATE t SET cents = 100 * price; ALTER TABLE t DROP price; ALTER TABLE t RENAME cents TO price"
	newCase := func(migration, refusal string) revertCase {
		return revertCase{
			setup: "CREATE TABLE t" + columns + rows, mistake: "DELETE FROM t WHERE id = 2", later: []string{migration}, refusal: refusal,
			query: "SELECT price FROM t", expected: "5; 6",
		}
	}
	runRevertCases(t, map[string]revertCase{
		"another table rebuilt": newCase("ALTER TABLE t RENAME price TO dollars; ALTER TABLE t ADD price INT; UPDATE t SET price = 100 * dollars"+otherRebuild, `its column "price"`),
		"last column replaced":  newCase(swap, refusal),
		"last column replaced in a table without a key": {
			setup: "CREATE TABLE t(id, name, price INT" + rows, mistake: "DELETE FROM t WHERE id = 2", refusal: refusal,
			later: []string{strings.Replace(swap, "cents INT", "cents INT DEFAULT 0", 1)},
		},
		"rebuild with a backfill": newCase("CREATE TABLE n"+columns+", slug); INSERT INTO n SELECT id, name, 100 * price, NULL FROM t; DROP TABLE t;"+
			"ALTER TABLE n RENAME TO t; UPDATE t SET slug = name", refusal),
		"update with a new index": newCase("UPDATE t SET name = 'z'; CREATE UNIQUE INDEX by_name ON t(name)", ""),
	})
}

func TestMigrationWithoutAConversionBlocksNoRevert(t *testing.T) {
	const setup = "CREATE TABLE t(id INTEGER PRIMARY KEY, name); INSERT INTO t VALUES (1, 'x')" + otherTable
	newCase := func(mistake, migration string) revertCase {
		return revertCase{setup: setup, mistake: mistake, later: []string{migration}, query: "SELECT name FROM t", expected: "'x'"}
	}
	runRevertCases(t, map[string]revertCase{
		"index added and another table rebuilt":  newCase("UPDATE t SET name = 'bad'", "CREATE INDEX by_name ON t(name)"+otherRebuild),
		"column added and another table rebuilt": newCase("UPDATE t SET name = 'bad'", "ALTER TABLE t ADD added"+otherRebuild),
		"emptied table rebuilt": newCase("DELETE FROM t",
			"CREATE TABLE n(id INTEGER PRIMARY KEY, added, name); INSERT INTO n(id, name) SELECT * FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"),
	})
}

func TestChildrenReturnOnlyToTheSameParentAcrossARebuild(t *testing.T) {
	t.Parallel()
	const creation, replacement = "CREATE TABLE n(id INTEGER PRIMARY KEY, seen, name NOT NULL);", "DROP TABLE p; ALTER TABLE n RENAME TO p"
	const copying, renumbering = "INSERT INTO n SELECT id, seen, name FROM p;", "INSERT INTO n(seen, name) SELECT seen, name FROM p WHERE id > 1;"
	const login = "UPDATE p SET seen = seen + 1"
	for name, c := range map[string]struct {
		later        []string
		isSameParent bool
	}{
		"copied":                        {[]string{login, creation + copying + replacement, login}, true},
		"copied in several commits":     {[]string{login, creation, copying, "DROP TABLE p", "ALTER TABLE n RENAME TO p", login}, true},
		"renumbered":                    {[]string{creation + renumbering + replacement}, false},
		"renumbered in several commits": {[]string{creation, renumbering, "DROP TABLE p", "ALTER TABLE n RENAME TO p"}, false},
		"replaced by a staging table":   {[]string{creation + renumbering, replacement}, false},
		"swapped with a staging table":  {[]string{creation + renumbering, "PRAGMA legacy_alter_table = 1; ALTER TABLE p RENAME TO old; ALTER TABLE n RENAME TO p"}, false},
		"key reused after the rebuild": {
			[]string{creation + copying, "DROP TABLE p", "ALTER TABLE n RENAME TO p", "DELETE FROM p WHERE id = 2", "INSERT INTO p VALUES (2, 0, 'dan')"}, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := openTenant(t, enginetest.Options{}, `CREATE TABLE p(id INTEGER PRIMARY KEY, name, seen DEFAULT 0); CREATE TABLE c(p REFERENCES p);
				INSERT INTO p(name) VALUES ('ada'), ('bob'), ('eve'); INSERT INTO c VALUES (2)`, "DELETE FROM c")
			d.run("PRAGMA foreign_keys = 0")
			for _, sql := range c.later {
				d.commit(sql)
			}
			conflicts := describeConflicts(d.revert(2, adminapi.RevertRequest{DryRun: true}))
			_, err := d.restoreTable(1, adminapi.RestoreTableRequest{Table: "c", Replace: true})
			if c.isSameParent {
				require.Empty(t, conflicts)
				require.NoError(t, err)
				require.Equal(t, "'bob'", d.query("SELECT name FROM c JOIN p ON id = p"))
			} else {
				require.Equal(t, []string{`c {"rowid":1} foreign_key`}, conflicts)
				require.ErrorContains(t, err, "may get another parent")
			}
		})
	}
}

func TestUpdateOfTooManyKeysToListReplacesNoParent(t *testing.T) {
	t.Parallel()
	const rows = "; CREATE TABLE c(p REFERENCES p); WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 17000) " +
		"INSERT INTO p(%s id, plan) SELECT %s 2 * n, 'pro' FROM s; INSERT INTO c SELECT id FROM p WHERE id = 34000"
	for _, setup := range []string{
		"CREATE TABLE p(id TEXT PRIMARY KEY, plan)" + fmt.Sprintf(rows, "rowid,", "2 * n,"),
		"CREATE TABLE p(id INTEGER PRIMARY KEY, plan)" + fmt.Sprintf(rows, "", ""),
		"CREATE TABLE p(id TEXT PRIMARY KEY, plan) WITHOUT ROWID" + fmt.Sprintf(rows, "", ""),
	} {
		d := openTenant(t, enginetest.Options{}, setup, "DELETE FROM c", "UPDATE p SET plan = 'free'")
		d.revert(2, failOnConflict)
		d.requireRestore(adminapi.RestoreTableRequest{Table: "c", Replace: true})
		d.revert(3, failOnConflict)
		require.Equal(t, "'pro'", d.query("SELECT plan FROM c JOIN p ON id = p"), setup)
	}

	d := openTenant(t, enginetest.Options{}, "CREATE TABLE p(id INTEGER PRIMARY KEY, plan)"+fmt.Sprintf(rows, "", ""), "DELETE FROM c",
		"UPDATE p SET plan = id; UPDATE p SET id = 1 WHERE id = 2; UPDATE p SET id = 2 WHERE id = 34000; UPDATE p SET id = 34000 WHERE id = 1")
	require.Equal(t, []string{`c {"rowid":1} foreign_key`}, describeConflicts(d.revert(2, skipConflicts)), "swapped keys")
}
