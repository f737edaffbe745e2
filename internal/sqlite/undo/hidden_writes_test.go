package undo_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	loggedCustomers = customers + "; CREATE TABLE log(event)"
	downgrade       = "UPDATE c SET plan = 'free'"
	logEvent        = "INSERT INTO log VALUES (1)"
	// sparseRows has more keys that do not adjoin than a transaction tracks.
	sparseRows = "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 17000) " +
		"INSERT INTO t SELECT 2 * n, 0, 0 FROM s"
)

func newRewriteCase(later ...string) revertCase {
	return revertCase{
		setup: loggedCustomers, mistake: downgrade, later: later,
		query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} rewritten`},
	}
}

func TestRevertKeepsALaterWriteOfTheSameValues(t *testing.T) {
	const rewrite = downgrade + " WHERE id = 2"
	runRevertCases(t, map[string]revertCase{
		"in a commit":                newRewriteCase(rewrite + ";" + logEvent),
		"without a commit":           newRewriteCase(rewrite),
		"before a commit":            newRewriteCase(rewrite, logEvent),
		"before a VACUUM":            newRewriteCase(rewrite, "VACUUM"),
		"REPLACE":                    newRewriteCase("REPLACE INTO c VALUES (2, 'free', 0)"),
		"upsert":                     newRewriteCase("INSERT INTO c VALUES (2, 'free', 0) ON CONFLICT DO UPDATE SET plan = excluded.plan"),
		"there and back":             newRewriteCase("UPDATE c SET plan = 'max' WHERE id = 2;" + rewrite),
		"beside a rolled-back write": newRewriteCase("SAVEPOINT s; " + downgrade + "; ROLLBACK TO s;" + rewrite),
		"table that is reloaded": {
			setup: customers, mistake: downgrade, later: []string{"DELETE FROM c; INSERT INTO c VALUES (2, 'free', 0)"},
			query: "SELECT plan FROM c", expected: "'free'", conflicts: []string{`c {"id":1} deleted`, `c {"id":2} rewritten`, `c {"id":3} deleted`},
		},
		"merge_columns reverts it": {
			setup: customers, mistake: downgrade, later: []string{rewrite}, request: adminapi.RevertRequest{MergeColumns: true},
			query: "SELECT plan FROM c", expected: "'pro'; 'team'; 'pro'",
		},
		"WITHOUT ROWID": {
			setup:   "CREATE TABLE t(v, a TEXT COLLATE NOCASE, b REAL, PRIMARY KEY (b, a)) WITHOUT ROWID; INSERT INTO t VALUES (1, 'x', 1), (2, 'x', 2), (3, 'y', 2.5)",
			mistake: "UPDATE t SET v = 0, a = upper(a)", later: []string{"UPDATE t SET v = 0 WHERE b = 2", "REPLACE INTO t VALUES (0, 'Y', 2.5)"},
			query: "SELECT v FROM t", expected: "1; 0; 0", conflicts: []string{`t {"b":2.0,"a":"x"} rewritten`, `t {"b":2.5,"a":"y"} rewritten`},
		},
		"FTS5": {
			setup:   "CREATE VIRTUAL TABLE s USING fts5(body); INSERT INTO s VALUES ('a'), ('b'), ('c')",
			mistake: "UPDATE s SET body = 'z'", later: []string{"UPDATE s SET body = 'z' WHERE rowid = 2", "REPLACE INTO s(rowid, body) VALUES (3, 'z')"},
			query: "SELECT body FROM s", expected: "'a'; 'z'; 'z'", conflicts: []string{`s {"rowid":2} rewritten`, `s {"rowid":3} rewritten`},
		},
		"R-tree": {
			setup:   "CREATE VIRTUAL TABLE r USING rtree_i32(id, a, b); INSERT INTO r VALUES (1, 1, 9), (2, 2, 9), (3, 3, 9)",
			mistake: "UPDATE r SET a = 0", later: []string{"UPDATE r SET a = 0 WHERE id = 2", "DELETE FROM r WHERE id = 3; INSERT INTO r VALUES (3, 0, 9)"},
			query: "SELECT a FROM r ORDER BY id", expected: "1; 0; 0", conflicts: []string{`r {"id":2} rewritten`, `r {"id":3} rewritten`},
		},
		"too many keys, all of which changed": {
			setup: sparseRows, mistake: "UPDATE t SET a = 1 WHERE id <= 4", later: []string{"UPDATE t SET b = 1 WHERE id > 2"},
			query: "SELECT id FROM t WHERE a", expected: "4", conflicts: []string{`t {"id":4} changed`},
		},
		"too many keys, one of which did not change": {
			setup: sparseRows, mistake: "UPDATE t SET a = 1 WHERE id IN (2, 34000)", later: []string{"UPDATE t SET b = id < 34000 WHERE id > 2"},
			query: "SELECT id FROM t WHERE a", expected: "2; 34000", conflicts: []string{`t {"id":2} unverified`, `t {"id":34000} unverified`},
		},
		"too many keys without a commit": {
			setup: sparseRows, mistake: "UPDATE t SET a = 1 WHERE id = 34000", later: []string{"UPDATE t SET b = 0", "CREATE TABLE other(a)"},
			query: "SELECT id FROM t WHERE a", expected: "34000", conflicts: []string{`t {"id":34000} unverified`},
		},
	})
}

func TestRevertKeepsAWriteThatASchemaChangeHides(t *testing.T) {
	const creation, write = "(id INTEGER PRIMARY KEY, plan TEXT, seen INT, added DEFAULT 0);", downgrade + ", added = 1 WHERE id = 2;"
	runRevertCases(t, map[string]revertCase{
		"column added by a rebuild": {
			setup: customers, mistake: downgrade, later: []string{"CREATE TABLE n" + creation + "INSERT INTO n SELECT *, 0 FROM c; DROP TABLE c; ALTER TABLE n RENAME TO c;" + write},
			query: "SELECT DISTINCT plan FROM c", expected: "'free'", conflicts: []string{`c {"id":1} unverified`, `c {"id":2} rewritten`, `c {"id":3} unverified`},
		},
		"table filled under another name": {
			setup: customers, mistake: downgrade + " WHERE id = 2; DELETE FROM c WHERE id = 3",
			later: []string{"CREATE TABLE n" + creation + "INSERT INTO n SELECT id, iif(id = 2, 'free', plan), seen, 0 FROM c; DROP TABLE c; ALTER TABLE n RENAME TO c"},
			query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} unverified`},
		},
		"column added and dropped": newRewriteCase("ALTER TABLE c ADD added; ALTER TABLE c ADD other; ALTER TABLE c DROP other;" + write + "ALTER TABLE c DROP added"),
		"column added to too many rows": {
			setup: sparseRows, mistake: "UPDATE t SET a = 1 WHERE id = 34000", later: []string{"ALTER TABLE t ADD added; UPDATE t SET a = id = 34000, added = 1"},
			query: "SELECT id FROM t WHERE a", expected: "34000", conflicts: []string{`t {"id":34000} unverified`},
		},
		"table dropped and reloaded": {
			setup: customers, mistake: downgrade + " WHERE id = 2", later: []string{"DROP TABLE c;" + strings.Replace(customers, "team", "free", 1)},
			query: "SELECT plan FROM c", expected: "'pro'; 'free'; 'pro'", conflicts: []string{`c {"id":2} rewritten`},
		},
	})
}

func TestTableRestoreRewritesNoRow(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, customers)
	mistake := d.commit(downgrade)
	d.commit("INSERT INTO c VALUES (4, 'new', 0)")
	_, err := d.restoreTable(mistake, adminapi.RestoreTableRequest{Table: "c", Replace: true})
	require.NoError(t, err)
	d.revert(mistake, failOnConflict)
	require.Equal(t, "'pro'; 'team'; 'pro'", d.query("SELECT plan FROM c"))
}

func TestRewrittenKeysOfAUTF16DatabaseAreExact(t *testing.T) {
	t.Parallel()
	for _, encoding := range []string{"UTF-16le", "UTF-16be"} {
		path := filepath.Join(t.TempDir(), "utf16.db")
		file, err := sqlite3.Open(path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Exec("PRAGMA encoding = '"+encoding+`';
			CREATE TABLE t(k TEXT PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO t VALUES ('a', 1), ('é', 2), ('😀', 3)`), file.Close()))
		d := openTenant(t, enginetest.Options{ImportPath: path})
		mistake := d.commit("UPDATE t SET v = 0")
		d.run("UPDATE t SET v = 0 WHERE k = 'é'", "REPLACE INTO t VALUES ('😀', 0)")
		require.ElementsMatch(t, []string{`t {"k":"é"} rewritten`, `t {"k":"😀"} rewritten`}, describeConflicts(d.revert(mistake, skipConflicts)))
		require.Equal(t, "'a'", d.query("SELECT k FROM t WHERE v"))
	}
}

func TestCommitWithoutCountsLeavesExistingRowsUnverified(t *testing.T) {
	t.Parallel()
	var isUpgraded atomic.Bool
	d := openTenant(t, enginetest.Options{AllowsNewFunctions: isUpgraded.Load}, loggedCustomers)
	mistake := d.commit("DELETE FROM c WHERE id = 3;" + downgrade)
	later := d.commit(downgrade + " WHERE id = 2;" + logEvent)
	isUpgraded.Store(true)
	_, err := d.revertRange(mistake, mistake, failOnConflict)
	require.ErrorContains(t, err, "merge_columns")
	report := d.revert(mistake, skipConflicts)
	require.Equal(t, []string{`c {"id":1} unverified`, `c {"id":2} unverified`}, describeConflicts(report))
	require.Equal(t, later, report.Conflicts[0].Txid)
	require.Equal(t, "'free'; 'free'; 'pro'", d.query("SELECT plan FROM c"))
	d.revert(mistake, adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, MergeColumns: true})
	require.Equal(t, "'pro'; 'team'; 'pro'", d.query("SELECT plan FROM c"))
}

func newParentCase(isSameParent bool, later ...string) revertCase {
	c := revertCase{setup: family, mistake: "DELETE FROM c WHERE p = 2", later: later, query: "SELECT id FROM c", expected: "10; 20"}
	if !isSameParent {
		c.expected, c.conflicts = "10", []string{`c {"id":20} foreign_key`}
	}
	return c
}

func TestRevertGivesNoRowToAnotherParent(t *testing.T) {
	const deletion, reuse = "DELETE FROM p WHERE id = 2", "INSERT INTO p(code) VALUES ('other')"
	const byCode = family + "; CREATE TABLE d(code REFERENCES p(code)); INSERT INTO d VALUES ('a'), ('b')"
	runRevertCases(t, map[string]revertCase{
		"id reused":                      newParentCase(false, deletion, reuse),
		"id reused in one commit":        newParentCase(false, deletion+";"+reuse),
		"id taken by an update":          newParentCase(false, "INSERT INTO p VALUES (3, 'other')", "UPDATE p SET id = 4 WHERE id = 2; UPDATE p SET id = 2 WHERE id = 3"),
		"id reused after a rename":       newParentCase(false, deletion, "ALTER TABLE p RENAME TO q", "ALTER TABLE q RENAME id TO k", "INSERT INTO q(code) VALUES ('x')"),
		"id reused before a rename":      newParentCase(false, deletion, reuse, "ALTER TABLE p RENAME TO q"),
		"parent updated twice":           newParentCase(true, "UPDATE p SET code = code || 1; UPDATE p SET code = code || 2; INSERT INTO p VALUES (7, 7); DELETE FROM p WHERE id = 7"),
		"parent renamed":                 newParentCase(true, "ALTER TABLE p RENAME TO q", "UPDATE q SET code = id"),
		"parent returned as it was":      newParentCase(true, deletion, "INSERT INTO p VALUES (2, 'b')", "UPDATE p SET code = id"),
		"parent returned and then lost":  newParentCase(false, deletion, "INSERT INTO p VALUES (2, 'b')", deletion, reuse),
		"parent returned a second time":  newParentCase(true, deletion, "INSERT INTO p VALUES (2, 'b')", "UPDATE p SET code = id", deletion, "INSERT INTO p VALUES (2, 2)"),
		"values_only compares no parent": {setup: family, mistake: "DELETE FROM c", later: []string{deletion, reuse}, request: adminapi.RevertRequest{ValuesOnly: true}, query: "SELECT id FROM c", expected: "10; 20"},
		"updated reference": {
			setup: family, mistake: "UPDATE c SET p = 1", later: []string{deletion, reuse},
			query: "SELECT p FROM c", expected: "1; 1", conflicts: []string{`c {"id":20} foreign_key`},
		},
		"revert of the child table alone": {
			setup: family, mistake: deletion, later: []string{reuse}, request: adminapi.RevertRequest{Table: "c"},
			query: "SELECT id FROM c", expected: "10", conflicts: []string{`c {"id":20} foreign_key`},
		},
		"id reused by the reverted commit": {
			setup: family, mistake: deletion + ";" + reuse, query: "SELECT code FROM c JOIN p ON p.id = p", expected: "'a'; 'b'",
		},
		"id reused by the reverted commit, and kept": {
			setup: family, mistake: deletion + ";" + reuse, later: []string{"UPDATE p SET code = 'kept' WHERE id = 2"},
			query: "SELECT id FROM c", expected: "10", conflicts: []string{`c {"id":20} foreign_key`, `p {"id":2} changed`},
		},
		"later child of the row that reused the id": {
			setup: family, mistake: deletion + ";" + reuse, later: []string{"INSERT INTO c VALUES (30, 2)"},
			query: "SELECT c.id, code FROM c JOIN p ON p.id = p", expected: "10 'a'; 30 'other'", conflicts: []string{`c {"id":20} foreign_key`, `p {"id":2} foreign_key`},
		},
		"earlier children of a replaced row": {
			setup:   "CREATE TABLE p(id INTEGER PRIMARY KEY, v); CREATE TABLE c(p REFERENCES p); INSERT INTO p VALUES (1, 'a'), (2, 'b'); INSERT INTO c VALUES (2)",
			mistake: "REPLACE INTO p VALUES (2, 'x')", later: []string{"INSERT INTO c VALUES (1)"}, query: "SELECT v FROM p", expected: "'a'; 'b'",
		},
		"later child of a swapped key": {
			setup: byCode + "; DELETE FROM d", mistake: "UPDATE p SET code = id; UPDATE p SET code = iif(id = 1, 'b', 'a')", later: []string{"INSERT INTO d VALUES ('a')"},
			query: "SELECT id FROM d JOIN p USING (code)", expected: "2", conflicts: []string{`p {"id":1} foreign_key`, `p {"id":2} constraint`},
		},
		"unique keys swapped": {
			setup: byCode, mistake: "DELETE FROM d", later: []string{"UPDATE p SET code = id; UPDATE p SET code = iif(id = 1, 'b', 'a')"},
			query: "SELECT count(*) FROM d", expected: "0", conflicts: []string{`d {"rowid":1} foreign_key`, `d {"rowid":2} foreign_key`},
		},
		"key taken in another case": {
			setup:   "CREATE TABLE p(k TEXT COLLATE NOCASE PRIMARY KEY, v); CREATE TABLE c(k REFERENCES p); INSERT INTO p VALUES ('a', 1); INSERT INTO c VALUES ('a')",
			mistake: "DELETE FROM c", later: []string{"DELETE FROM p", "INSERT INTO p VALUES ('A', 2)"},
			query: "SELECT count(*) FROM c", expected: "0", conflicts: []string{`c {"rowid":1} foreign_key`},
		},
		"key taken in the commit that frees it": {
			setup:   users + "; CREATE TABLE c(name REFERENCES u); INSERT INTO c VALUES ('ada')",
			mistake: "DELETE FROM c", later: []string{"DELETE FROM u WHERE name = 'ada'; INSERT INTO u VALUES ('ada', 'x')"},
			query: "SELECT count(*) FROM c", expected: "0", conflicts: []string{`c {"rowid":1} foreign_key`},
		},
		"parent saved as it was with REPLACE": {
			setup:   users + "; CREATE TABLE c(name REFERENCES u); INSERT INTO c VALUES ('ada')",
			mistake: "DELETE FROM c", later: []string{"REPLACE INTO u VALUES ('ada', 'a')"}, query: "SELECT * FROM c", expected: "'ada'",
		},
	})
}

func TestRevertFollowsRowsThroughARebuild(t *testing.T) {
	const setup = users + "; INSERT INTO u VALUES ('cy', 'c'), ('di', 'd'), ('ed', 'e'); DELETE FROM u WHERE name = 'ada'"
	const mistake = "DELETE FROM u WHERE name = 'bob'; UPDATE u SET email = upper(email); INSERT INTO u VALUES ('fay', 'f')"
	const creation, query = "CREATE TABLE n(added DEFAULT 1, name TEXT PRIMARY KEY, email UNIQUE);", "SELECT group_concat(email, '' ORDER BY name) FROM u"
	buildRebuild := func(rest string) string {
		return creation + "INSERT INTO n(name, email) SELECT name, email FROM u " + rest + "; DROP TABLE u; ALTER TABLE n RENAME TO u"
	}
	merging := adminapi.RevertRequest{MergeColumns: true}
	runRevertCases(t, map[string]revertCase{
		"no conflict": {setup: setup, mistake: mistake, request: merging, later: []string{buildRebuild("ORDER BY name DESC")}, query: query, expected: "'bcde'"},
		"original renamed first": {
			setup: setup, mistake: mistake, request: merging, query: query, expected: "'bcde'",
			later: []string{"ALTER TABLE u RENAME TO old; CREATE TABLE u(name TEXT PRIMARY KEY, email UNIQUE); INSERT INTO u SELECT name, email FROM old; DROP TABLE old"},
		},
		"writes on both sides": {
			setup: setup, mistake: mistake, query: query, expected: "'bCDEf'",
			conflicts: []string{`u {"name":"cy"} rewritten`, `u {"name":"di"} changed`, `u {"name":"ed"} unverified`, `u {"name":"fay"} unverified`},
			later: []string{
				"UPDATE u SET email = 'C' WHERE name = 'cy'", "CREATE TABLE other(a)", buildRebuild(""),
				"UPDATE u SET email = 'x' WHERE name = 'di'", "UPDATE u SET email = 'D' WHERE name = 'di'",
			},
		},
		"row left out": {
			setup: setup, mistake: mistake, request: merging, later: []string{buildRebuild("WHERE name != 'cy'")},
			query: query, expected: "'bde'", conflicts: []string{`u {"name":"cy"} changed`},
		},
		"update between two rebuilds": {
			setup: setup, mistake: "UPDATE u SET email = upper(email) WHERE name = 'cy'", query: query, expected: "'Cde'", conflicts: []string{`u {"name":"cy"} unverified`},
			later: []string{buildRebuild("") + "; UPDATE u SET email = 'C' WHERE name = 'cy'; DELETE FROM u WHERE name = 'bob';" + buildRebuild("")},
		},
		"copy updated": {
			setup: users, mistake: "UPDATE u SET email = upper(email)", later: []string{buildRebuild("; UPDATE n SET email = 'B' WHERE name = 'bob'")},
			query: query, expected: "'AB'", conflicts: []string{`u {"name":"ada"} unverified`, `u {"name":"bob"} unverified`},
		},
	})
}

// TestConflictsAreExactlyTheRowsThatWereWrittenLater has few values, so that most writes change nothing.
func TestConflictsAreExactlyTheRowsThatWereWrittenLater(t *testing.T) {
	t.Parallel()
	const rowCount = 30
	definitions := []string{
		"(id INTEGER PRIMARY KEY, v)", "(id INT PRIMARY KEY, v REAL)", "(g AS (v + 1), id INTEGER PRIMARY KEY, h AS (id), v TEXT, s AS (v) STORED)",
		"(g AS (id), v NUMERIC, id REAL PRIMARY KEY) WITHOUT ROWID", "(id INTEGER PRIMARY KEY, padding DEFAULT (zeroblob(5000)), v)",
		"(id INTEGER PRIMARY KEY, v); CREATE INDEX by_value ON t(v)",
	}
	runSeeds(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 3))
		d := openTenant(t, enginetest.Options{}, "CREATE TABLE log(event); CREATE TABLE t"+definitions[seed%uint64(len(definitions))],
			series+fmt.Sprint("INSERT INTO t(id, v) SELECT n, 7 FROM s WHERE n <= ", rowCount))
		for range 6 {
			d.commit("UPDATE t SET v = 7")
			mistake, writtenIDs := d.commit("UPDATE t SET v = 0"), []int{}
			for range random.IntN(6) {
				statements, end := []string{"BEGIN"}, []string{"COMMIT", "COMMIT", "ROLLBACK"}[random.IntN(3)]
				for range 1 + random.IntN(3) {
					id, value := 1+random.IntN(rowCount-1), random.IntN(4)/3
					writes := []string{
						"UPDATE t SET v = %[2]d WHERE id = %[1]d", "UPDATE t SET v = 9 WHERE id = %[1]d; UPDATE t SET v = %[2]d WHERE id = %[1]d",
						"INSERT INTO t(id, v) VALUES (%d, %d) ON CONFLICT DO UPDATE SET v = excluded.v", "REPLACE INTO t(id, v) VALUES (%d, %d)",
						"DELETE FROM t WHERE id = %[1]d; INSERT INTO t(id, v) VALUES (%[1]d, %[2]d)",
						"UPDATE t SET id = -id WHERE id = %[1]d; UPDATE t SET id = -id, v = %[2]d WHERE id < 0",
					}
					switch sql := fmt.Sprintf(writes[random.IntN(len(writes))], id, value); random.IntN(6) {
					case 0:
						statements = append(statements, "SAVEPOINT s", sql, "ROLLBACK TO s")
					case 1:
						statements = append(statements, logEvent)
					default:
						if statements = append(statements, sql); end == "COMMIT" {
							writtenIDs = append(writtenIDs, id)
						}
					}
				}
				d.run(append(statements, end)...)
			}
			slices.Sort(writtenIDs)
			writtenIDs = slices.Compact(writtenIDs)
			require.EqualValues(t, len(writtenIDs), d.revert(mistake, skipConflicts).ConflictCount)
			require.Equal(t, strings.ReplaceAll(strings.Trim(fmt.Sprint(writtenIDs), "[]"), " ", "; "),
				d.query("SELECT CAST(id AS INT) FROM t WHERE v != 7 ORDER BY id"))
		}
	})
}

// TestRevertedRowsKeepTheirParents gives each parent a serial number, which its children copy.
func TestRevertedRowsKeepTheirParents(t *testing.T) {
	t.Parallel()
	var refusedCount, returnedCount atomic.Int64
	runSeeds(t, func(t *testing.T, seed uint64) {
		random, serial := rand.New(rand.NewPCG(seed, 4)), 0
		d := openTenant(t, enginetest.Options{}, `CREATE TABLE p(id INTEGER PRIMARY KEY, serial, version DEFAULT 0);
			CREATE TABLE c(id INTEGER PRIMARY KEY AUTOINCREMENT, p REFERENCES p ON DELETE CASCADE, serial)`)
		drawStatement := func() string {
			serial++
			const lastParent = "(SELECT max(id) FROM p)"
			return []string{
				fmt.Sprintf("INSERT INTO p(serial) VALUES (%d); INSERT INTO c(p, serial) SELECT id, serial FROM p", serial),
				fmt.Sprintf("INSERT INTO p(serial) VALUES (%d)", serial), "DELETE FROM p WHERE id = " + lastParent, "DELETE FROM p WHERE id = " + lastParent,
				"DELETE FROM c WHERE p >= " + lastParent + " - 1", "UPDATE p SET version = version + 1",
				"UPDATE c SET (p, serial) = (SELECT id, serial FROM p ORDER BY id LIMIT 1) WHERE p = " + lastParent,
			}[random.IntN(7)]
		}
		d.commit("INSERT INTO p(serial) VALUES (-1), (-2), (-3); INSERT INTO c(p, serial) SELECT id, serial FROM p")
		for range 25 {
			for range 3 {
				d.commit(drawStatement() + ";" + []string{"", drawStatement()}[random.IntN(2)])
			}
			last := chain.Txid(max(len(d.images)-1-random.IntN(4), 3))
			if int(last) >= len(d.images) {
				continue
			}
			request := adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, Table: []string{"", "", "c", "p"}[random.IntN(4)]}
			report, err := d.revertRange(max(last-chain.Txid(random.IntN(2)), 3), last, request)
			require.NoError(t, err)
			d.checkIntegrity()
			require.Empty(t, d.query("SELECT c.id FROM c JOIN p ON p.id = c.p WHERE p.serial != c.serial"), "txid %d", last)
			returnedCount.Add(min(report.Inserted, 1))
			if slices.ContainsFunc(report.Conflicts, func(conflict adminapi.RevertConflict) bool { return conflict.Reason == adminapi.ConflictForeignKey }) {
				refusedCount.Add(1)
			}
		}
	})
	require.Greater(t, min(refusedCount.Load(), returnedCount.Load()), int64(*seedCount))
}

func TestDryRunOfARevertNeedsNoWriteLock(t *testing.T) {
	t.Parallel()
	// The rows exceed the memory of a transaction.
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(id INTEGER PRIMARY KEY, code UNIQUE, padding); CREATE VIRTUAL TABLE s USING fts5(body);"+
		series+"INSERT INTO t SELECT n, n, zeroblob(6000) FROM s", "DELETE FROM t", "INSERT INTO t VALUES (0, 5, 0)")
	d.run("BEGIN IMMEDIATE", "INSERT INTO t VALUES (-1, 6, 0)")
	report, err := d.revertRange(2, 2, adminapi.RevertRequest{DryRun: true})
	require.NoError(t, err)
	require.Equal(t, []string{`t {"id":5} constraint`}, describeConflicts(report))
	require.EqualValues(t, 2999, report.Inserted)
	_, err = d.restoreTable(1, adminapi.RestoreTableRequest{Table: "s", Replace: true, DryRun: true})
	require.NoError(t, err)
	d.run("COMMIT")
	require.Equal(t, "-1; 0", d.query("SELECT id FROM t ORDER BY id"))
}
