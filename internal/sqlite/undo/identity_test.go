package undo_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestHalvesOfOneRowHaveOneOutcome(t *testing.T) {
	const teams = "CREATE TABLE p(id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1), (2);"
	const accounts = "CREATE TABLE t(id INTEGER PRIMARY KEY, name, version DEFAULT 0); INSERT INTO t(id, name) VALUES (1, 'ada'), (2, 'bob')"
	const names = "SELECT group_concat(name ORDER BY name) FROM t"
	runRevertCases(t, map[string]revertCase{
		"key of a WITHOUT ROWID table": {
			setup:   teams + "CREATE TABLE t(p REFERENCES p, name, PRIMARY KEY (p, name)) WITHOUT ROWID; INSERT INTO t VALUES (1, 'ada')",
			mistake: "UPDATE t SET p = 2", later: []string{"DELETE FROM p WHERE id = 1"}, query: names, expected: "'ada'",
			conflicts: []string{`t {"p":1,"name":"ada"} foreign_key`, `t {"p":2,"name":"ada"} foreign_key`},
		},
		"REPLACE by a unique column": {
			setup:   teams + "CREATE TABLE t(id INTEGER PRIMARY KEY, name UNIQUE, p REFERENCES p); INSERT INTO t VALUES (1, 'ada', 1), (2, 'bob', 2)",
			mistake: "REPLACE INTO t(name, p) VALUES ('ada', 2), ('bob', 2)", later: []string{"DELETE FROM p WHERE id = 1"},
			query: "SELECT id, name FROM t ORDER BY id", expected: "2 'bob'; 3 'ada'", conflicts: []string{`t {"id":1} foreign_key`, `t {"id":3} foreign_key`},
		},
		"rowid with another column": {
			setup: accounts, mistake: "UPDATE t SET id = 7, version = 1 WHERE id = 1", later: []string{"UPDATE t SET version = 2 WHERE id = 7"},
			query: names, expected: "'ada,bob'", conflicts: []string{`t {"id":1} changed`, `t {"id":7} changed`},
		},
		"shifted rowids": {
			setup: accounts, mistake: "UPDATE t SET id = id - 1", later: []string{"UPDATE t SET version = 2 WHERE id = 1"},
			query: names, expected: "'ada,bob'", conflicts: []string{`t {"id":0} changed`, `t {"id":1} changed`, `t {"id":2} changed`},
		},
		"swapped rowids": {
			setup: accounts, mistake: "UPDATE t SET id = -id; UPDATE t SET id = id + 3", later: []string{"UPDATE t SET version = 2 WHERE id = 1"},
			query: names, expected: "'ada,bob'", conflicts: []string{`t {"id":1} changed`, `t {"id":2} changed`},
		},
		"separate rows stay separate": {
			setup: accounts, mistake: "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (7, 'cy', 0); UPDATE t SET version = 1; UPDATE t SET version = 2",
			later: []string{"UPDATE t SET version = 3 WHERE id = 7"}, query: names, expected: "'ada,bob,cy'", conflicts: []string{`t {"id":7} changed`},
		},
	})
}

func TestRevertTakesNoNameForIdentity(t *testing.T) {
	const prices = "CREATE TABLE t(id INTEGER PRIMARY KEY, price INT); INSERT INTO t VALUES (1, 5), (2, 7)"
	newCase := func(setup, migration, refusal string) revertCase {
		return revertCase{setup: setup, mistake: "DELETE FROM t WHERE price = 5", later: []string{migration}, refusal: refusal}
	}
	const conversion = "CREATE TABLE n(id %s PRIMARY KEY, price INT); INSERT INTO n SELECT id, 100 * price FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"
	runRevertCases(t, map[string]revertCase{
		"column renamed":   newCase(prices, "ALTER TABLE t RENAME price TO dollars; ALTER TABLE t ADD price INT; UPDATE t SET price = 100 * dollars", `its column "price"`),
		"column dropped":   newCase(prices, "ALTER TABLE t DROP price; ALTER TABLE t ADD price INT", "gave its name to another"),
		"table renamed":    newCase(prices, "ALTER TABLE t RENAME TO old; CREATE TABLE t(id INTEGER PRIMARY KEY, price INT)", "txid 3 dropped or renamed it"),
		"values converted": newCase(prices, fmt.Sprintf(conversion, "INTEGER"), "converted the values"),
		"values converted under hidden rowids": newCase("CREATE TABLE t(id INT PRIMARY KEY, price INT); INSERT INTO t VALUES (1, 5), (2, 7)",
			fmt.Sprintf(conversion, "INT"), "converted the values"),
		"other columns added, dropped and filled": {
			setup: prices, mistake: "DELETE FROM t WHERE id = 1", query: "SELECT * FROM t", expected: "1 5 NULL; 2 7 700",
			later: []string{"ALTER TABLE t ADD a", "ALTER TABLE t ADD cents; ALTER TABLE t DROP a; UPDATE t SET cents = 100 * price"},
		},
		"values_only compares added columns with their defaults": {
			setup: prices, mistake: "INSERT INTO t VALUES (3, 0), (4, 0)", request: adminapi.RevertRequest{ValuesOnly: true},
			later: []string{"ALTER TABLE t ADD a; ALTER TABLE t ADD b TEXT DEFAULT -1; ALTER TABLE t ADD c DEFAULT none; ALTER TABLE t ADD d DEFAULT 'it''s'", "UPDATE t SET a = 1 WHERE id = 4"},
			query: "SELECT id FROM t", expected: "1; 2; 4", conflicts: []string{`t {"id":4} changed`},
		},
		"AUTOINCREMENT counter of the selected table": {
			setup:   "CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO a VALUES (1), (9); DELETE FROM a WHERE id = 9",
			mistake: "DELETE FROM a; DELETE FROM sqlite_sequence", request: adminapi.RevertRequest{Table: "A"}, query: "SELECT * FROM sqlite_sequence", expected: "'a' 9",
		},
	})
}

// parentDefinitions has the kinds of parent keys. Each has the columns code and serial.
var parentDefinitions = []string{
	"(code INTEGER PRIMARY KEY, serial, unit, version)", "(code TEXT PRIMARY KEY, serial, unit, version)",
	"(id INTEGER PRIMARY KEY, code UNIQUE, serial, unit, version)", "(code TEXT PRIMARY KEY, serial, unit, version) WITHOUT ROWID",
}

func TestRangeRevertGivesNoLaterChildToAFormerParent(t *testing.T) {
	t.Parallel()
	for _, definition := range parentDefinitions {
		d := openTenant(t, enginetest.Options{}, "CREATE TABLE p"+definition+"; CREATE TABLE c(code REFERENCES p(code)); INSERT INTO p(code, serial) VALUES (1, 'bob')",
			"DELETE FROM p", "INSERT INTO p(code, serial) VALUES (1, 'eve')", "INSERT INTO c SELECT code FROM p")
		report, err := d.revertRange(2, 3, skipConflicts)
		require.NoError(t, err)
		require.Contains(t, strings.Join(describeConflicts(report), " "), adminapi.ConflictForeignKey)
		require.Equal(t, "'eve'", d.query("SELECT serial FROM p"), definition)
	}
}

// TestUndoKeepsTheIdentityOfRowsAndColumns gives each parent a serial number, which its children copy and no write changes.
// A migration gives the name unit to a new column, so all its values are equal unless a row returns with that of the former one.
func TestUndoKeepsTheIdentityOfRowsAndColumns(t *testing.T) {
	t.Parallel()
	var counters undoCounters
	runSeeds(t, func(t *testing.T, seed uint64) {
		random, serial, unit := rand.New(rand.NewPCG(seed, 5)), 0, 0
		d := openTenant(t, enginetest.Options{}, "CREATE TABLE p"+parentDefinitions[seed%uint64(len(parentDefinitions))]+`;
			CREATE TABLE c(id INTEGER PRIMARY KEY AUTOINCREMENT, code REFERENCES p(code) ON DELETE CASCADE ON UPDATE CASCADE, serial);
			CREATE TABLE m(id INTEGER PRIMARY KEY, name UNIQUE, team REFERENCES t, version DEFAULT 0); CREATE TABLE t(id INTEGER PRIMARY KEY);
			INSERT INTO t VALUES (1), (2), (3); INSERT INTO m(name, team) VALUES ('a', 1), ('b', 2), ('c', 3)`)
		drawStatement := func() string {
			serial++
			code, member := random.IntN(3), fmt.Sprintf("'%c'", 'a'+random.IntN(3))
			deletion := fmt.Sprintf("DELETE FROM p WHERE code = %d", code)
			insertion := fmt.Sprintf("INSERT OR IGNORE INTO p(code, serial, unit, version) VALUES (%d, %d, %d, 0)", code, serial, unit)
			if random.IntN(30) == 0 {
				unit++
				return fmt.Sprintf("ALTER TABLE p RENAME unit TO unit%d; ALTER TABLE p ADD unit; UPDATE p SET unit = %[1]d", unit)
			}
			return []string{
				insertion, insertion, deletion, deletion + ";" + insertion, "INSERT INTO c(code, serial) SELECT code, serial FROM p",
				fmt.Sprintf("DELETE FROM c WHERE code = %d", code), fmt.Sprintf("UPDATE p SET version = version + 1 WHERE code = %d", code),
				fmt.Sprintf("UPDATE m SET id = 1000 * %d WHERE name = %s", serial, member), "UPDATE m SET version = version + 1 WHERE name = " + member,
				"REPLACE INTO m(name, team) SELECT " + member + ", max(id) FROM t",
				fmt.Sprintf("DELETE FROM t WHERE id NOT IN (SELECT team FROM m); INSERT INTO t VALUES (%d)", 10+serial),
			}[random.IntN(11)]
		}
		for range 20 {
			for range 4 {
				d.commit(drawStatement())
			}
			last := chain.Txid(max(len(d.images)-1-random.IntN(5), 3))
			if int(last) >= len(d.images) {
				continue
			}
			var err error
			if table := []string{"c", "p", "", "", "", ""}[random.IntN(6)]; table == "" {
				_, err = d.revertRange(max(last-chain.Txid(random.IntN(3)), 2), last, skipConflicts)
			} else if table == "c" || unit == 0 {
				_, err = d.restoreTable(last, adminapi.RestoreTableRequest{Table: table, Replace: true})
			}
			counters.count(t, err)
			d.checkIntegrity()
			require.Empty(t, d.query("SELECT c.id FROM c JOIN p USING (code) WHERE p.serial != c.serial"), "a child has another parent")
			require.Empty(t, d.query(fmt.Sprint("SELECT * FROM p WHERE unit IS NOT ", unit)), "a value is in another column")
			require.Equal(t, "'a'; 'b'; 'c'", d.query("SELECT name FROM m ORDER BY name"), "a row has vanished")
		}
	})
	counters.requireMostlyAccepted(t)
}

// undoCounters counts the calls of a property test, and those that were refused.
type undoCounters struct{ callCount, refusedCount atomic.Int64 }

func (c *undoCounters) count(t *testing.T, err error) {
	if c.callCount.Add(1); err != nil {
		require.Contains(t, []failure.Code{failure.Conflict, failure.InvalidRequest}, failure.CodeOf(err), "%v", err)
		c.refusedCount.Add(1)
	}
}

func (c *undoCounters) requireMostlyAccepted(t *testing.T) {
	t.Logf("%d of %d calls were refused", c.refusedCount.Load(), c.callCount.Load())
	require.Less(t, 2*c.refusedCount.Load(), c.callCount.Load())
}

func TestRangeRevertLinksOnlyTheRowsOfCommitsThatMoveKeys(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')",
		"UPDATE t SET id = 7, v = 'x' WHERE id = 1", "UPDATE t SET id = 8 WHERE id = 7", "INSERT INTO t VALUES (4, 'd'), (5, 'e')",
		"DELETE FROM t WHERE id IN (2, 5); REPLACE INTO t VALUES (3, 'y')", "UPDATE t SET v = 'z' WHERE id = 3", "UPDATE t SET v = 'later' WHERE id = 8")
	report, err := d.revertRange(2, 6, skipConflicts)
	require.NoError(t, err)
	require.Equal(t, []string{`t {"id":1} changed`, `t {"id":8} changed`}, describeConflicts(report))
	require.Equal(t, "2 'b'; 3 'c'; 8 'later'", d.query("SELECT * FROM t"))
}

func TestUndoShowsALaterOneThatItHasReplacedAParent(t *testing.T) {
	t.Parallel()
	for _, definition := range parentDefinitions {
		for _, isRestore := range []bool{false, true} {
			d := openTenant(t, enginetest.Options{}, "CREATE TABLE p"+definition+"; CREATE TABLE c(code REFERENCES p(code)); INSERT INTO p(code, serial) VALUES (1, 'bob')",
				"DELETE FROM p; INSERT INTO p(code, serial) VALUES (1, 'eve')", "INSERT INTO c SELECT code FROM p", "DELETE FROM c")
			if isRestore {
				d.requireRestore(adminapi.RestoreTableRequest{Table: "p", Replace: true})
			} else {
				d.revert(2, failOnConflict)
			}
			require.Equal(t, []string{`c {"rowid":1} foreign_key`}, describeConflicts(d.revert(4, skipConflicts)), definition)
			require.Equal(t, "'bob'", d.query("SELECT serial FROM p"))
		}
	}
}

func TestRangeRevertGivesNoReplacedChildToAnotherParent(t *testing.T) {
	t.Parallel()
	for _, definition := range parentDefinitions {
		for name, c := range map[string]struct{ later, table, expected string }{
			"no conflict":    {"CREATE TABLE other(a)", "", "'bob' 'bob'"},
			"parent skipped": {"UPDATE p SET version = 1", "", "'eve' 'eve'"},
			"child only":     {"CREATE TABLE other(a)", "c", "'eve' 'eve'"},
		} {
			const insertion = "INSERT INTO c SELECT code, serial FROM p"
			d := openTenant(t, enginetest.Options{}, "CREATE TABLE p"+definition+"; CREATE TABLE c(code REFERENCES p(code), serial); INSERT INTO p(code, serial) VALUES (1, 'bob');"+insertion,
				"DELETE FROM c; DELETE FROM p", "INSERT INTO p(code, serial) VALUES (1, 'eve')", insertion, c.later)
			_, err := d.revertRange(2, 4, adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, Table: c.table})
			require.NoError(t, err)
			require.Equal(t, c.expected, d.query("SELECT c.serial, p.serial FROM c JOIN p USING (code)"), "%s: %s", name, definition)
		}
	}
}
