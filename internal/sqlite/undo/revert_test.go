package undo_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	customers = `CREATE TABLE c(id INTEGER PRIMARY KEY, plan TEXT, seen INT);
		INSERT INTO c VALUES (1, 'pro', 0), (2, 'team', 0), (3, 'pro', 0)`
	family = `CREATE TABLE p(id INTEGER PRIMARY KEY, code UNIQUE); CREATE TABLE c(id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES (1, 'a'), (2, 'b'); INSERT INTO c VALUES (10, 1), (20, 2)`
	users   = "CREATE TABLE u(name TEXT PRIMARY KEY, email UNIQUE); INSERT INTO u VALUES ('ada', 'a'), ('bob', 'b')"
	keyless = "CREATE TABLE l(line); INSERT INTO l VALUES ('a'), ('b'), ('c'), ('d')"
	series  = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 3000) "
)

type revertCase struct {
	setup, mistake string
	later          []string
	request        adminapi.RevertRequest
	// query has the rows expected after the revert, which skips conflicts.
	query, expected string
	conflicts       []string
	refusal         string
}

var revertCases = map[string]revertCase{
	"later write to the column": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'", later: []string{"UPDATE c SET plan = 'max' WHERE id = 2"},
		query: "SELECT plan FROM c", expected: "'pro'; 'max'; 'pro'", conflicts: []string{`c {"id":2} changed`},
	},
	"later write of the bad value with another column": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'", later: []string{"UPDATE c SET plan = 'free', seen = 1 WHERE id = 2"},
		query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} changed`},
	},
	"later writes that return to the bad value": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'",
		later: []string{"UPDATE c SET plan = 'max' WHERE id = 2", "UPDATE c SET plan = 'free' WHERE id = 2"},
		query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} changed`},
	},
	"later writes that return to the bad value in an R-tree": {
		setup:   "CREATE VIRTUAL TABLE r USING rtree_i32(id, a, b);" + series + "INSERT INTO r SELECT n, n, n FROM s",
		mistake: "UPDATE r SET a = 0 WHERE id < 10", later: []string{"UPDATE r SET a = -1 WHERE id = 2 OR id > 100", "UPDATE r SET a = 0 WHERE id = 2"},
		query: "SELECT a FROM r WHERE id IN (1, 2, 3)", expected: "1; 0; 3", conflicts: []string{`r {"id":2} changed`},
	},
	"values_only ignores writes that return to the bad value": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'", request: adminapi.RevertRequest{ValuesOnly: true},
		later: []string{"UPDATE c SET plan = 'max' WHERE id > 1", "UPDATE c SET plan = 'free' WHERE id = 2"},
		query: "SELECT plan FROM c", expected: "'pro'; 'team'; 'max'", conflicts: []string{`c {"id":3} changed`},
	},
	"merge_columns keeps other columns and still sees its own": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'; INSERT INTO c VALUES (4, 'x', 0)", request: adminapi.RevertRequest{MergeColumns: true},
		later: []string{"UPDATE c SET seen = 7", "UPDATE c SET plan = 'max' WHERE id = 2", "UPDATE c SET plan = 'free' WHERE id = 2"},
		query: "SELECT plan, seen FROM c", expected: "'pro' 7; 'free' 7; 'pro' 7; 'x' 7", conflicts: []string{`c {"id":2} changed`, `c {"id":4} changed`},
	},
	"values that SQL considers equal": {
		setup: "CREATE TABLE t(a COLLATE NOCASE); INSERT INTO t VALUES (1), (2), (3)", mistake: "UPDATE t SET a = iif(a = 1, 'x', 5)",
		request: adminapi.RevertRequest{ValuesOnly: true}, later: []string{"UPDATE t SET a = iif(a = 'x', 'X', 5.0) WHERE rowid < 3"},
		query: "SELECT a FROM t", expected: "'X'; 5f; 3", conflicts: []string{`t {"rowid":1} changed`, `t {"rowid":2} changed`},
	},
	"equal row inserted again": {
		setup: customers, mistake: "INSERT INTO c VALUES (4, 'x', 0)", later: []string{"DELETE FROM c WHERE id = 4", "INSERT INTO c VALUES (4, 'x', 0)"},
		query: "SELECT count(*) FROM c", expected: "4", conflicts: []string{`c {"id":4} changed`},
	},
	"reused rowid and deleted row": {
		setup: customers, mistake: "DELETE FROM c WHERE id > 1; UPDATE c SET seen = 1", later: []string{"INSERT INTO c(plan) VALUES ('new'); DELETE FROM c WHERE id = 1"},
		query: "SELECT id, plan FROM c", expected: "2 'new'; 3 'pro'", conflicts: []string{`c {"id":1} deleted`, `c {"id":2} key_reused`},
	},
	"reused hidden rowid of a table with a primary key": {
		setup: users, mistake: "DELETE FROM u", later: []string{"INSERT INTO u VALUES ('eve', 'e'), ('bob', 'new')"},
		query: "SELECT * FROM u ORDER BY 1", expected: "'ada' 'a'; 'bob' 'new'; 'eve' 'e'", conflicts: []string{`u {"name":"bob"} key_reused`},
	},
	"primary key that was inserted and deleted again": {
		setup: users, mistake: "DELETE FROM u WHERE name = 'ada'", later: []string{"INSERT INTO u VALUES ('ada', 'x')", "DELETE FROM u WHERE name = 'ada'"},
		query: "SELECT name FROM u", expected: "'bob'", conflicts: []string{`u {"name":"ada"} changed`},
	},
	"replaced row stays if its former image cannot return": {
		setup: users, mistake: "REPLACE INTO u VALUES ('ada', 'x')", later: []string{"INSERT INTO u VALUES ('eve', 'a')"},
		query: "SELECT * FROM u ORDER BY 1", expected: "'ada' 'x'; 'bob' 'b'; 'eve' 'a'", conflicts: []string{`u {"name":"ada"} constraint`, `u {"name":"ada"} constraint`},
	},
	"rows that were inserted again in another order": {
		setup:   users + "; INSERT INTO u VALUES ('cy', 'c')",
		mistake: "DELETE FROM u; INSERT INTO u VALUES ('cy', 1), ('ada', 2), ('bob', 3)", later: []string{"DELETE FROM u WHERE name = 'cy'"},
		query: "SELECT * FROM u ORDER BY 1", expected: "'ada' 'a'; 'bob' 'b'", conflicts: []string{`u {"name":"cy"} deleted`, `u {"name":"cy"} deleted`},
	},
	"changed primary key keeps its hidden rowid": {
		setup: users, mistake: "UPDATE u SET name = upper(name)", query: "SELECT rowid, name FROM u ORDER BY 1", expected: "1 'ada'; 2 'bob'",
	},
	"row with a changed primary key is not duplicated": {
		setup: users, mistake: "UPDATE u SET name = upper(name)", later: []string{"UPDATE u SET email = 'x' WHERE name = 'ADA'"},
		query: "SELECT name FROM u ORDER BY 1", expected: "'ADA'; 'bob'", conflicts: []string{`u {"name":"ada"} changed`, `u {"name":"ADA"} changed`},
	},
	"merge_columns with values_only skips another row with the hidden rowid": {
		setup:   "CREATE TABLE u(name TEXT PRIMARY KEY, plan); INSERT INTO u VALUES ('ada', 'pro'), ('bob', 'max')",
		mistake: "UPDATE u SET plan = 'free'", later: []string{"DELETE FROM u WHERE name = 'bob'", "INSERT INTO u VALUES ('eve', 'free')"},
		request: adminapi.RevertRequest{MergeColumns: true, ValuesOnly: true},
		query:   "SELECT * FROM u ORDER BY 1", expected: "'ada' 'pro'; 'eve' 'free'", conflicts: []string{`u {"name":"bob"} changed`},
	},
	"children do not return to another parent with the reused id": {
		setup:   family + "; CREATE TABLE n(id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE SET NULL); INSERT INTO n VALUES (1, 1), (2, 2)",
		mistake: "DELETE FROM p", later: []string{"INSERT INTO p(code) VALUES ('other')"},
		query: "SELECT 'c', * FROM c UNION ALL SELECT 'n', * FROM n", expected: "'c' 20 2; 'n' 1 NULL; 'n' 2 2",
		conflicts: []string{`c {"id":10} foreign_key`, `n {"id":1} foreign_key`, `p {"id":1} key_reused`},
	},
	"children return to a parent that was inserted again as it was": {
		setup: family, mistake: "DELETE FROM p", later: []string{"INSERT INTO p VALUES (1, 'a')"},
		query: "SELECT * FROM c", expected: "10 1; 20 2", conflicts: []string{`p {"id":1} key_reused`},
	},
	"children do not return to a row that has replaced their parent": {
		setup:   users + "; CREATE TABLE c(name REFERENCES u ON DELETE CASCADE); INSERT INTO c VALUES ('ada')",
		mistake: "REPLACE INTO u VALUES ('ada', 'x')", later: []string{"UPDATE u SET email = 'y' WHERE name = 'ada'"},
		query: "SELECT count(*) FROM c", expected: "0", conflicts: []string{`c {"rowid":1} foreign_key`, `u {"name":"ada"} key_reused`, `u {"name":"ada"} changed`},
	},
	"children do not follow a unique key to another parent": {
		setup:   family + "; CREATE TABLE d(code REFERENCES p(code) ON UPDATE CASCADE); INSERT INTO d VALUES ('a'), ('b')",
		mistake: "UPDATE p SET code = upper(code)", later: []string{"INSERT INTO p VALUES (3, 'a')"},
		query: "SELECT id FROM d JOIN p USING (code) ORDER BY d.rowid", expected: "1; 2", conflicts: []string{`d {"rowid":1} foreign_key`, `p {"id":1} constraint`},
	},
	"swap of unique values": {
		setup: family, mistake: "UPDATE p SET code = id; UPDATE p SET code = iif(id = 1, 'b', 'a')",
		query: "SELECT code, c.id FROM p JOIN c ON p = p.id", expected: "'a' 10; 'b' 20",
	},
	"shift of many unique values": {
		setup:   "CREATE TABLE t(id INTEGER PRIMARY KEY, rank UNIQUE);" + series + "INSERT INTO t SELECT n, n FROM s",
		mistake: "UPDATE t SET rank = rank - 1", query: "SELECT count(*) FROM t WHERE rank = id", expected: "3000",
	},
	"conflict that spreads to every row": {
		setup:   "CREATE TABLE t(id INTEGER PRIMARY KEY, rank UNIQUE);" + series + "INSERT INTO t SELECT n, n FROM s WHERE n <= 1010",
		mistake: "UPDATE t SET rank = rank - 1", later: []string{"INSERT INTO t VALUES (0, 1010)"}, refusal: "each skipped row makes another one violate",
	},
	"conflict clause of a table deletes no later row": {
		setup:   "CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT REPLACE); INSERT INTO t VALUES (1, 'a'), (2, 'b')",
		mistake: "DELETE FROM t WHERE id = 1; UPDATE t SET a = 'x'", later: []string{"INSERT INTO t VALUES (3, 'a'), (4, 'b')"},
		query: "SELECT * FROM t ORDER BY id", expected: "2 'x'; 3 'a'; 4 'b'", conflicts: []string{`t {"id":1} constraint`, `t {"id":2} constraint`},
	},
	"constraints that a migration has added": {
		setup: "CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t VALUES (1, NULL), (2, -1), (3, 3)", mistake: "UPDATE t SET a = 0",
		later:   []string{"CREATE TABLE n(id INTEGER PRIMARY KEY, b DEFAULT 'b', a NOT NULL CHECK (a >= 0)); INSERT INTO n(id, a) SELECT * FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"},
		request: adminapi.RevertRequest{MergeColumns: true},
		query:   "SELECT a, b FROM t", expected: "0 'b'; 0 'b'; 3 'b'", conflicts: []string{`t {"id":1} constraint`, `t {"id":2} constraint`},
	},
	"cascade is undone and does not run again": {
		setup: family, mistake: "DELETE FROM p WHERE id = 1; INSERT INTO p VALUES (3, 'c'), (4, 'd')", later: []string{"INSERT INTO c VALUES (30, 3)"},
		query: "SELECT p.id, c.id FROM p LEFT JOIN c ON p = p.id ORDER BY 1", expected: "1 10; 2 20; 3 30", conflicts: []string{`p {"id":3} foreign_key`},
	},
	"child of a skipped parent is skipped": {
		setup: family, mistake: "DELETE FROM p", later: []string{"INSERT INTO p VALUES (5, 'a')"},
		query: "SELECT * FROM c", expected: "20 2", conflicts: []string{`c {"id":10} foreign_key`, `p {"id":1} constraint`},
	},
	"parent key with an index, a collation and another affinity": {
		setup:   "CREATE TABLE p(k TEXT COLLATE NOCASE UNIQUE); CREATE TABLE c(k REFERENCES p(k)); CREATE TABLE d(k TEXT COLLATE NOCASE REFERENCES p(k)); CREATE INDEX ck ON c(k); CREATE INDEX dk ON d(k)",
		mistake: "INSERT INTO p VALUES ('a'), ('7'), ('b'), ('unused')", later: []string{"INSERT INTO c VALUES ('A'), (7); INSERT INTO d VALUES ('B')"},
		query: "SELECT count(*) FROM p", expected: "3", conflicts: []string{`p {"rowid":1} foreign_key`, `p {"rowid":2} foreign_key`, `p {"rowid":3} foreign_key`},
	},
	"triggers do not fire": {
		setup: customers + `; CREATE TABLE log(line); CREATE TRIGGER a AFTER UPDATE ON c BEGIN INSERT INTO log VALUES (new.id); END;
			CREATE TRIGGER b BEFORE DELETE ON log BEGIN SELECT RAISE(ABORT, 'append only'); END`,
		mistake: "UPDATE c SET plan = 'free' WHERE id = 1", later: []string{"UPDATE c SET seen = 1 WHERE id = 2"}, query: "SELECT * FROM log", expected: "2",
	},
	"AUTOINCREMENT issues no id twice": {
		setup:   "CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE b(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO b VALUES (9); DELETE FROM b",
		mistake: "INSERT INTO a VALUES (5); DELETE FROM sqlite_sequence WHERE name = 'b'", query: "SELECT * FROM sqlite_sequence ORDER BY 1", expected: "'a' 5; 'b' 9",
	},
	"key whose collation differs from its column's": {
		setup:   "CREATE TABLE t(k TEXT COLLATE NOCASE, v, g AS (v * 2) STORED, PRIMARY KEY (k COLLATE BINARY)) WITHOUT ROWID; INSERT INTO t VALUES ('a', 1), ('A', 2), ('b', 3)",
		mistake: "UPDATE t SET v = 0 WHERE v = 1; INSERT INTO t VALUES ('B', 4)", query: "SELECT * FROM t ORDER BY v", expected: "'a' 1 2; 'A' 2 4; 'b' 3 6",
	},
	"names that need quotes": {
		setup:   `CREATE TABLE "a""b'; k"("t" , "rowid", "x""y"); INSERT INTO "a""b'; k" VALUES (1, 2, 3); CREATE TABLE pragma_table_xinfo(a)`,
		mistake: `UPDATE "a""b'; k" SET "x""y" = 0, rowid = 9`, query: `SELECT * FROM "a""b'; k"`, expected: "1 2 3",
	},
	"added column": {
		setup: customers, mistake: "UPDATE c SET plan = 'free' WHERE id > 1; DELETE FROM c WHERE id = 1",
		later: []string{"ALTER TABLE c ADD COLUMN note DEFAULT 'none'", "UPDATE c SET note = 'vip' WHERE id = 2"},
		query: "SELECT plan, note FROM c", expected: "'pro' 'none'; 'free' 'vip'; 'pro' 'none'", conflicts: []string{`c {"id":2} changed`},
	},
	"one table of a commit that also changed the schema": {
		setup: customers, mistake: "CREATE TABLE n(a); INSERT INTO n VALUES (1); DELETE FROM c", request: adminapi.RevertRequest{Table: "C"},
		query: "SELECT count(*), a FROM c, n", expected: "3 1",
	},
	"VACUUM of a table with a key": {
		setup: users + "; DELETE FROM u WHERE name = 'ada'", mistake: "UPDATE u SET email = 'x'", later: []string{"VACUUM"}, query: "SELECT * FROM u", expected: "'bob' 'b'",
	},
	"large later commit": {
		setup: customers + "; CREATE TABLE big(b)", mistake: "UPDATE c SET plan = 'free'",
		later: []string{"UPDATE c SET plan = 'max' WHERE id = 2;" + series + "INSERT INTO big SELECT zeroblob(14000) FROM s", "UPDATE c SET plan = 'free' WHERE id = 2"},
		query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} changed`},
	},
	"VACUUM that renumbers": {
		setup: keyless, mistake: "DELETE FROM l WHERE line < 'c'", later: []string{"VACUUM"}, refusal: "the VACUUM of txid 3 renumbered its rows",
	},
	"VACUUM with values_only": {
		setup: keyless, mistake: "DELETE FROM l WHERE line < 'c'", later: []string{"VACUUM"}, request: adminapi.RevertRequest{ValuesOnly: true}, refusal: "it has no key",
	},
	"dropped table": {setup: customers, mistake: "DROP TABLE c", refusal: `definition of table "c"`},
	"user_version":  {setup: customers, mistake: "DELETE FROM c; PRAGMA user_version = 2", refusal: "PRAGMA user_version"},
	"table that was dropped and created since": {
		setup: customers, mistake: "DELETE FROM c", later: []string{"DROP TABLE c", "CREATE TABLE c(id INTEGER PRIMARY KEY, plan TEXT, seen INT)"}, refusal: "txid 3 dropped or renamed it",
	},
	"column that was renamed since": {
		setup: customers, mistake: "DELETE FROM c", later: []string{"ALTER TABLE c RENAME plan TO tier"}, refusal: `dropped or renamed its column "plan"`,
	},
	"columns that have swapped their names": {
		setup: "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 'a', 'b')", mistake: "DELETE FROM t",
		later: []string{"ALTER TABLE t RENAME a TO x", "ALTER TABLE t RENAME b TO a", "ALTER TABLE t RENAME x TO b"}, refusal: `dropped or renamed its column "a"`,
	},
	"external content without triggers": {
		setup:   customers + "; CREATE VIRTUAL TABLE s USING fts5(plan, content='c', content_rowid=id); INSERT INTO s(s) VALUES ('rebuild')",
		mistake: "UPDATE c SET plan = 'free'; INSERT INTO s(s) VALUES ('rebuild')", query: "SELECT rowid FROM s('pro')", expected: "1; 3",
	},
	"search index that was added since": {
		setup: customers, mistake: "UPDATE c SET plan = 'free'", later: []string{`CREATE VIRTUAL TABLE s USING fts5(plan); INSERT INTO s(rowid, plan) SELECT id, plan FROM c;
			CREATE TRIGGER i AFTER INSERT ON c BEGIN INSERT INTO s(rowid, plan) VALUES (new.id, new.plan); END;
			CREATE TRIGGER u AFTER UPDATE ON c BEGIN UPDATE s SET plan = new.plan WHERE rowid = new.id; END`},
		query: "SELECT rowid FROM s('pro')", expected: "1; 3",
	},
	"contentless index without triggers": {
		setup: "CREATE VIRTUAL TABLE s USING fts5(body, content='')", mistake: "INSERT INTO s VALUES ('x')", refusal: `search index "s" cannot be reverted`,
	},
	"skipped row of an index whose triggers read other tables": {
		setup: customers + `; CREATE VIRTUAL TABLE s USING fts5(plan); INSERT INTO s(rowid, plan) SELECT id, plan FROM c;
			CREATE TRIGGER u AFTER UPDATE OF plan ON c BEGIN UPDATE s SET plan = (SELECT max(plan) FROM c) WHERE rowid = new.id; END`,
		mistake: "UPDATE c SET plan = 'free'", later: []string{"UPDATE c SET seen = 1 WHERE id = 1"}, refusal: "its triggers read other tables",
	},
}

func TestRevertCases(t *testing.T) { runRevertCases(t, revertCases) }

func runRevertCases(t *testing.T, cases map[string]revertCase) {
	t.Parallel()
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := openTenant(t, enginetest.Options{}, c.setup)
			txid := d.commit(c.mistake)
			for _, sql := range c.later {
				if sql == "VACUUM" {
					d.run(sql)
				} else {
					d.commit(sql)
				}
			}
			request, dryRun, skipping := c.request, c.request, c.request
			dryRun.DryRun, skipping.OnConflict = true, adminapi.OnConflictSkip
			if c.refusal != "" {
				_, err := d.revertRange(txid, txid, skipping)
				require.ErrorContains(t, err, c.refusal)
				require.Equal(t, failure.Conflict, failure.CodeOf(err))
				return
			}
			preview := d.revert(txid, dryRun)
			if len(c.conflicts) > 0 {
				_, err := d.revertRange(txid, txid, request)
				require.Equal(t, failure.Conflict, failure.CodeOf(err))
				require.EqualValues(t, len(c.conflicts), failure.From(err).ConflictCount)
				request = skipping
			}
			report := d.revert(txid, request)
			require.Equal(t, preview, report)
			require.Equal(t, c.conflicts, describeConflicts(report))
			require.Equal(t, c.expected, d.query(c.query))

			repeated := d.revert(txid, skipping)
			require.Zero(t, repeated.RevertCounts, "a repeated revert")
			require.Equal(t, c.expected, d.query(c.query))
		})
	}
}

func TestWritersGoOnUntilThePastIsRead(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, customers, "UPDATE c SET plan = 'free'", "INSERT INTO c VALUES (4, 'x', 0)")
	var laterTxid chain.Txid
	d.onReadRecords = func() {
		if laterTxid == 0 {
			laterTxid = d.commit("UPDATE c SET plan = 'max' WHERE id = 2")
			d.commit("UPDATE c SET plan = 'free' WHERE id = 2")
		}
	}
	report := d.revert(2, skipConflicts)
	require.Equal(t, []string{`c {"id":2} changed`}, describeConflicts(report))
	require.Equal(t, laterTxid, report.Conflicts[0].Txid)
}

func TestRevertThatCannotCatchUpIsUnavailable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := openTenant(t, enginetest.Options{}, customers, "UPDATE c SET plan = 'free'", "UPDATE c SET seen = 1 WHERE id = 1")
		d.onReadRecords = func() {
			time.Sleep(2 * time.Second)
			d.commit("UPDATE c SET seen = seen + 1 WHERE id = 1")
		}
		_, err := d.revertRange(2, 2, skipConflicts)
		require.Equal(t, failure.Unavailable, failure.CodeOf(err))
		require.ErrorContains(t, err, "set values_only")
		require.Equal(t, "'free'; 'free'; 'free'", d.query("SELECT plan FROM c"))
		d.revert(2, adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, ValuesOnly: true})
		require.Equal(t, "'free'; 'team'; 'pro'", d.query("SELECT plan FROM c"))
	})
}

func TestMaxConflictCountLimitsSkippedRows(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, customers, "UPDATE c SET plan = 'free'", "UPDATE c SET seen = 1 WHERE id < 3")
	request := adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, MaxConflictCount: new(int64(1))}
	_, err := d.revertRange(2, 2, request)
	require.ErrorContains(t, err, "only 1 may be skipped")
	require.Len(t, failure.From(err).Conflicts, 2)
	*request.MaxConflictCount = 2
	require.EqualValues(t, 1, d.revert(2, request).Updated)
}

// TestLongHistoryOfSmallCommits has larger patches than the replay keeps, in commits to the reverted table and to another.
func TestLongHistoryOfSmallCommits(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{PageSize: 65536}, "CREATE TABLE t(id INTEGER PRIMARY KEY, v, padding); CREATE TABLE other(id INTEGER PRIMARY KEY, v);"+
		series+"INSERT INTO t SELECT n, 'good', zeroblob(15000) FROM s; INSERT INTO other SELECT id, 0 FROM t", "UPDATE t SET v = 'none' WHERE id % 5 = 0")
	d.omitsImages = true
	for _, value := range []string{"next", "more", "none"} {
		for id := 3; id <= 3000; id += 3 {
			d.commit(fmt.Sprintf("UPDATE t SET v = iif(id %% 5, v || '.', '%[1]s') WHERE id = %[2]d; UPDATE t SET padding = randomblob(15000) WHERE id = %[2]d + 1 AND id %% 5", value, id))
			d.commit(fmt.Sprintf("UPDATE other SET v = v + 1 WHERE id = %d", id))
		}
	}
	report := d.revert(2, skipConflicts)
	require.EqualValues(t, 200, report.ConflictCount)
	require.Equal(t, "200 0", d.query("SELECT count(*), sum(id % 15) FROM t WHERE v = 'none'"))
	require.Positive(t, d.openedPointCount)
}

func TestTextOfAUTF16DatabaseIsExact(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "utf16.db")
	file, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Exec(`PRAGMA encoding = 'UTF-16be';
		CREATE TABLE t(k TEXT PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO t VALUES ('é', '😀'), ('€', x'00ff'), ('😀', '')`), file.Close()))
	d := openTenant(t, enginetest.Options{ImportPath: path})
	expected := d.query("SELECT * FROM t")
	d.revert(d.commit("UPDATE t SET v = 1 WHERE k = 'é'; DELETE FROM t WHERE k != 'é'"), failOnConflict)
	require.Equal(t, expected, d.query("SELECT * FROM t"))
	_, err = d.restoreTable(0, adminapi.RestoreTableRequest{Table: "t", NewName: "copy"})
	require.NoError(t, err)
	require.Equal(t, expected, d.query("SELECT * FROM copy"))
}

func TestWideTable(t *testing.T) {
	t.Parallel()
	columns := make([]string, 900)
	for index := range columns {
		columns[index] = fmt.Sprintf("c%d DEFAULT %[1]d", index)
	}
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t("+strings.Join(columns, ", ")+"); INSERT INTO t(c0) VALUES (1), (2), (3)")
	expected := d.query("SELECT * FROM t")
	d.revert(d.commit("UPDATE t SET c899 = 0, c70 = 0 WHERE c0 = 1; UPDATE t SET c1 = 0; DELETE FROM t WHERE c0 = 3"), adminapi.RevertRequest{MergeColumns: true})
	require.Equal(t, expected, d.query("SELECT * FROM t"))
}

func TestEarlierOrphansAreNoConflict(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p, note)")
	d.run("PRAGMA foreign_keys=OFF", "INSERT INTO c VALUES (7, 'good')")
	txid := d.commit("UPDATE c SET note = 'bad'")
	_, err := d.revertRange(txid, txid, failOnConflict)
	require.NoError(t, err)
	require.Equal(t, "7 'good'", d.query("SELECT * FROM c"))
}

func TestRevertOfOneTableUpdatesItsSearchIndexes(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, notesSchema, "INSERT INTO notes(id, body, x) VALUES (1, 'a', 1), (2, 'b', 2)")
	txid := d.commit("UPDATE notes SET body = 'z', x = x + 1 WHERE id = 1; DELETE FROM notes WHERE id = 2; INSERT INTO notes(id, body, x) VALUES (3, 'c', 3)")
	report := d.revert(txid, adminapi.RevertRequest{Table: "notes"})
	require.Equal(t, []adminapi.RevertedTable{{Name: "notes", RevertCounts: adminapi.RevertCounts{Inserted: 1, Updated: 1, Deleted: 1}}}, report.Tables)
	require.Equal(t, "1 'a'; 2 'b'", d.query("SELECT id, body FROM notes"))
	require.Equal(t, "1; 2; 3", d.query("SELECT * FROM audit"))
	d.checkNotes()
}

func TestListOfConflictsIsBounded(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(k PRIMARY KEY, v) WITHOUT ROWID",
		series+"INSERT INTO t SELECT printf('%01000d', n), 0 FROM s", "UPDATE t SET v = 1")
	_, err := d.revertRange(2, 2, failOnConflict)
	require.EqualValues(t, 3000, failure.From(err).ConflictCount)
	require.Len(t, failure.From(err).Conflicts, 32)
}
