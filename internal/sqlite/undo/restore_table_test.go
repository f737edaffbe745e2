package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const twoNotes = "INSERT INTO notes(id, body, x) VALUES (1, 'a', 1), (2, 'b', 2)"

func (d *tenant) requireRefusedRestore(code failure.Code, reason string, request adminapi.RestoreTableRequest) {
	d.t.Helper()
	_, err := d.restoreTable(1, request)
	require.ErrorContains(d.t, err, reason)
	require.Equal(d.t, code, failure.CodeOf(err))
}

func (d *tenant) requireRestore(request adminapi.RestoreTableRequest) adminapi.RestoreTableReport {
	d.t.Helper()
	dryRun := request
	dryRun.DryRun = true
	preview, err := d.restoreTable(1, dryRun)
	require.NoError(d.t, err)
	report, err := d.restoreTable(1, request)
	require.NoError(d.t, err)
	require.Equal(d.t, preview, report)
	return report
}

func TestDroppedTableReturnsWithItsSearchIndexes(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, notesSchema+twoNotes+"; CREATE INDEX by_x ON notes(x)",
		"UPDATE notes SET body = 'z'; INSERT INTO notes(id, body, x) VALUES (3, 'c', 3)", "DROP TABLE notes; DROP TABLE stored")
	require.Equal(t, adminapi.RestoreTableReport{
		Table: "notes", RowCount: 2, Indexes: []string{"by_x"}, Triggers: []string{"notes_insert", "notes_delete", "notes_update"},
		SearchIndexes: []string{"external", "contentless", "stored", "spatial", "partial"},
	}, d.requireRestore(adminapi.RestoreTableRequest{Table: "NOTES"}))
	require.Equal(t, "1; 2; 3", d.query("SELECT * FROM audit"))
	d.checkNotes()
	d.commit("DELETE FROM notes WHERE id = 1; INSERT INTO notes(id, body, x) VALUES (5, 'e', 5)")
	d.checkNotes()
	d.checkIntegrity()
}

func TestCopyHasItsOwnIndexesAndTriggers(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, notesSchema+twoNotes+`; CREATE INDEX by_x ON notes(x) WHERE notes.x > 0;
		CREATE TRIGGER touch AFTER UPDATE OF body ON main.notes BEGIN UPDATE notes SET views = views + 1 WHERE id = new.id; END`)
	report := d.requireRestore(adminapi.RestoreTableRequest{Table: "notes", NewName: `old "notes"`})
	require.Equal(t, []string{`old "notes"_by_x`}, report.Indexes)
	require.Equal(t, []string{`old "notes"_touch`}, report.Triggers)
	d.commit(`UPDATE "old ""notes""" SET body = 'z'`)
	require.Equal(t, "1; 1", d.query(`SELECT views FROM "old ""notes"""`))
	require.Equal(t, "0; 0", d.query("SELECT views FROM notes"))
	d.checkNotes()
	d.checkIntegrity()
}

func TestForeignKeyActionFiresNoTriggerOfACopy(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, family+`; CREATE TABLE log(event);
		CREATE TABLE n(p REFERENCES p ON DELETE SET NULL); INSERT INTO n VALUES (1);
		CREATE TRIGGER c_delete AFTER DELETE ON c BEGIN INSERT INTO log VALUES ('delete'); END;
		CREATE TRIGGER c_update AFTER UPDATE ON c BEGIN SELECT 1; END;
		CREATE TRIGGER n_update AFTER UPDATE ON n BEGIN INSERT INTO log VALUES ('update'); END`)
	require.Equal(t, []string{"old_c_c_update"}, d.requireRestore(adminapi.RestoreTableRequest{Table: "c", NewName: "old_c"}).Triggers)
	d.requireRestore(adminapi.RestoreTableRequest{Table: "n", NewName: "old_n"})
	d.commit("DELETE FROM p WHERE id = 1")
	require.Equal(t, "'delete'; 'update'", d.query("SELECT * FROM log ORDER BY 1"))
}

func TestTriggerWhoseTableIsMissingIsReportedOrLeftOutOfACopy(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, customers+`; CREATE TABLE log(line);
		CREATE TRIGGER logged AFTER UPDATE ON c BEGIN INSERT INTO log VALUES (new.id); END;
		CREATE TRIGGER touch AFTER INSERT ON c BEGIN UPDATE c SET seen = 1 WHERE id = new.id; END`, "DROP TABLE c; DROP TABLE log")
	require.Equal(t, []string{"old_touch"}, d.requireRestore(adminapi.RestoreTableRequest{Table: "c", NewName: "old"}).Triggers)
	d.requireRefusedRestore(failure.Conflict, `first "logged", would refer to a missing table`, adminapi.RestoreTableRequest{Table: "c"})
	require.Equal(t, []string{"logged"}, d.requireRestore(adminapi.RestoreTableRequest{Table: "c", AllowOrphans: true}).BrokenTriggers)
	d.requireRestore(adminapi.RestoreTableRequest{Table: "log"})
	require.Empty(t, d.requireRestore(adminapi.RestoreTableRequest{Table: "c", Replace: true}).BrokenTriggers)
}

func TestReplacementKeepsChildrenAndTheSequence(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, `CREATE TABLE p(id INTEGER PRIMARY KEY AUTOINCREMENT, name);
		CREATE TABLE c(p REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1, 'a'); INSERT INTO c VALUES (1)`,
		"UPDATE p SET name = 'bad'; INSERT INTO p VALUES (8, 'later'); INSERT INTO c VALUES (8)")
	d.requireRefusedRestore(failure.Conflict, "set replace", adminapi.RestoreTableRequest{Table: "p"})
	d.requireRefusedRestore(failure.Conflict, `1 rows of table "c" would have no parent in "p"`, adminapi.RestoreTableRequest{Table: "p", Replace: true})
	d.commit("DELETE FROM c WHERE p = 8")
	require.EqualValues(t, 2, *d.requireRestore(adminapi.RestoreTableRequest{Table: "p", Replace: true}).ReplacedRowCount)
	d.commit("INSERT INTO p(name) VALUES ('next')")
	require.Equal(t, "1 'a' 1; 9 'next' NULL", d.query("SELECT * FROM p LEFT JOIN c ON p = id"))
	d.checkIntegrity()
}

func TestRowsThatViolatedACheckReturnAsTheyWere(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{})
	d.run("PRAGMA ignore_check_constraints = ON")
	d.commit("CREATE TABLE t(a CHECK (a > 0)); INSERT INTO t VALUES (-1)")
	d.commit("DROP TABLE t")
	d.requireRestore(adminapi.RestoreTableRequest{Table: "t"})
	require.Equal(t, "-1", d.query("SELECT * FROM t"))
}

func TestOrphansNeedPermission(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, family, "DELETE FROM p WHERE id = 1")
	request := adminapi.RestoreTableRequest{Table: "c", Replace: true}
	d.requireRefusedRestore(failure.Conflict, "restore their parents first", request)
	request.AllowOrphans = true
	require.EqualValues(t, 1, d.requireRestore(request).OrphanCount)
}

func TestOrphanIsFoundAmongValuesThatItsColumnConsidersEqual(t *testing.T) {
	t.Parallel()
	for _, values := range []string{"('a'), ('A')", "(1), (1.0)"} {
		d := openTenant(t, enginetest.Options{}, `CREATE TABLE p(k TEXT PRIMARY KEY); CREATE TABLE c(k COLLATE NOCASE REFERENCES p);
			INSERT INTO p VALUES ('a'), ('A'), ('1'), ('1.0'); INSERT INTO c VALUES (NULL), `+values, "DROP TABLE c; DELETE FROM p WHERE k IN ('A', '1.0')")
		require.EqualValues(t, 1, d.requireRestore(adminapi.RestoreTableRequest{Table: "c", AllowOrphans: true}).OrphanCount, values)
	}
}

func TestDryRunOfARestoreNeedsNoWriteLock(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, family+`; CREATE TABLE "it's"(id INTEGER PRIMARY KEY, parent REFERENCES "it's", p REFERENCES p);
		INSERT INTO "it's" VALUES (1, NULL, NULL), (2, 1, NULL)`, `DELETE FROM "it's"; INSERT INTO p VALUES (3, 'c'); INSERT INTO c VALUES (30, 3)`)
	d.run("BEGIN IMMEDIATE")
	for table, expectedOrphanCount := range map[string]int64{"p": 1, "c": 0, "it's": 0} {
		report, err := d.restoreTable(1, adminapi.RestoreTableRequest{Table: table, Replace: true, AllowOrphans: true, DryRun: true})
		require.NoError(t, err)
		require.Equal(t, []int64{2, expectedOrphanCount}, []int64{report.RowCount, report.OrphanCount}, table)
	}
}

func TestVirtualTablesAreRestored(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, `CREATE VIRTUAL TABLE s USING fts5(body, content=''); INSERT INTO s(rowid, body) VALUES (7, 'word');
		INSERT INTO s(s, rank) VALUES ('rank', 'bm25(2.0)'); CREATE VIRTUAL TABLE r USING rtree(id, a, b, +label); INSERT INTO r VALUES (1, 2, 3, 'x')`,
		"INSERT INTO s(s) VALUES ('delete-all'); DROP TABLE r")
	require.EqualValues(t, 1, d.requireRestore(adminapi.RestoreTableRequest{Table: "s", Replace: true}).RowCount)
	require.EqualValues(t, 1, d.requireRestore(adminapi.RestoreTableRequest{Table: "r", NewName: "r2"}).RowCount)
	require.Equal(t, "7", d.query("SELECT rowid FROM s('word')"))
	require.Equal(t, "1 2f 3f 'x'", d.query("SELECT * FROM r2 WHERE a < 5"))
	d.checkIntegrity()
}

func TestRenamedTableKeepsTheNamesOfItsIndexes(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, customers+"; CREATE INDEX by_plan ON c(plan)", "ALTER TABLE c RENAME TO d")
	require.Equal(t, []string{"by_plan_2"}, d.requireRestore(adminapi.RestoreTableRequest{Table: "c"}).Indexes)
	d.checkIntegrity()
}

func TestRestoreRefusesWhatWouldBeWrong(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, notesSchema+twoNotes+"; CREATE VIEW v AS SELECT 1; CREATE TABLE plain(a); CREATE TABLE other(a)",
		`CREATE TRIGGER feed AFTER INSERT ON other BEGIN INSERT INTO stored VALUES (new.a); END`)
	for reason, request := range map[string]adminapi.RestoreTableRequest{
		"a part of the virtual table \"stored\"; restore that": {Table: "stored_data", NewName: "x"},
		"a part of the virtual table \"stored\"; choose":       {Table: "plain", NewName: "stored_data", Replace: true},
		"the name of an existing view":                         {Table: "plain", NewName: "v", Replace: true},
		"which would no longer match it":                       {Table: "stored", Replace: true},
		"also holds rows of other tables":                      {Table: "notes", Replace: true},
		"and those at txid 1 do not":                           {Table: "other", Replace: true},
		"holds only some rows":                                 {Table: "partial", NewName: "x"},
	} {
		d.requireRefusedRestore(failure.Conflict, reason, request)
	}
	d.requireRefusedRestore(failure.NotFound, `no table "v" at txid 1`, adminapi.RestoreTableRequest{Table: "v"})
}
