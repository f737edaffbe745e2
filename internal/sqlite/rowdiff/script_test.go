package rowdiff_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

func readScript(t *testing.T, diff *rowdiff.Diff, limit int) (string, error) {
	var script strings.Builder
	for request := (rowdiff.PageRequest{Limit: limit, IsSQL: true}); ; {
		page, next, err := diff.ReadPage(t.Context(), request)
		if script.WriteString(page.SQL); next == nil || err != nil {
			return script.String(), err
		}
		request.Start = next
	}
}

// dumpContent returns what SQL can observe of d, except for shadow tables, statistics and the rowids of sqlite_sequence.
func (d *database) dumpContent() (lines []string) {
	appendRows := func(sql string) {
		for _, row := range d.queryRows(sql) {
			lines = append(lines, sql+": "+formatValues(row))
		}
	}
	appendRows("SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY name, type")
	appendRows("PRAGMA user_version")
	for _, row := range d.queryRows("SELECT name, wr FROM pragma_table_list WHERE schema = 'main' AND type IN ('table', 'virtual') ORDER BY name") {
		name := string(row[0].Bytes)
		switch table := rowdiff.QuoteIdentifier(name); {
		case name == "sqlite_sequence":
			appendRows("SELECT * FROM sqlite_sequence ORDER BY name")
		case rowdiff.IsInternalTable(name):
		case row[1].Integer != 0:
			appendRows("SELECT * FROM " + table)
		default:
			appendRows("SELECT _rowid_, * FROM " + table + " ORDER BY 1")
		}
		if strings.HasSuffix(name, "search") {
			appendRows("SELECT rowid FROM " + name + "('word7 OR word11') ORDER BY 1")
		}
	}
	return lines
}

func requireScriptGivesSecondState(t *testing.T, history *database, fromIndex, toIndex int) {
	script, err := readScript(t, history.openDiff(fromIndex, toIndex, ""), 300)
	require.NoError(t, err)
	actual, expected := openDatabase(t, history.images[fromIndex].data), openDatabase(t, history.images[toIndex].data)
	require.NoError(t, actual.Exec(script))
	require.True(t, actual.GetAutocommit())
	requireSameLines(t, expected.dumpContent(), actual.dumpContent())
	require.Equal(t, `"ok"`, formatValues(actual.queryRows("PRAGMA integrity_check")[0]))
}

func TestRandomScriptsGiveTheSecondState(t *testing.T) {
	t.Parallel()
	forEachRandomPair(t, requireScriptGivesSecondState)
}

func TestScriptsGiveTheSecondState(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][2]string{
		"swapped unique values": {"CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
			"UPDATE t SET a = -a; UPDATE t SET a = -a % 3 + 1"},
		"new unique index": {"CREATE TABLE t(a); INSERT INTO t VALUES (1), (1), (2)", "UPDATE t SET a = 4 - rowid; CREATE UNIQUE INDEX i ON t(a)"},
		"new constraints": {"CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t VALUES (1, NULL), (2, '5')",
			"DROP TABLE t; CREATE TABLE t(b TEXT NOT NULL, id INTEGER PRIMARY KEY, a INT CHECK (a > 5)) STRICT; INSERT INTO t VALUES ('x', 1, 6)"},
		"swapped names": {"CREATE TABLE a(x, y); CREATE TABLE b(z); INSERT INTO a VALUES (1, 2); INSERT INTO b VALUES (3); CREATE VIEW v AS SELECT x FROM a",
			"ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b"},
		"triggers": {"CREATE TABLE t(a); CREATE TABLE log(a); CREATE VIEW v AS SELECT a FROM t; CREATE TRIGGER i INSTEAD OF INSERT ON v BEGIN " +
			"INSERT INTO t VALUES (new.a); END; CREATE TRIGGER l AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.a); END",
			"INSERT INTO v VALUES (1); ALTER TABLE log RENAME COLUMN a TO b; PRAGMA user_version=3"},
		"names and comments": {`CREATE TABLE diff_copy_0("a""; --" PRIMARY KEY, rowid); CREATE TABLE "'" AS SELECT 1`,
			`ALTER TABLE diff_copy_0 ADD COLUMN "é"; INSERT INTO diff_copy_0 VALUES (1, 2, 3); DROP TABLE "'"; CREATE VIEW v AS SELECT 1 -- note`},
		"texts": {"CREATE TABLE t(a)", "INSERT INTO t VALUES (char(13, 10)), (CAST(x'ff00' AS TEXT)), (''), (x''), (-0.0), (-9223372036854775808), (char(65535))"},
		"UTF-16 texts": {"PRAGMA encoding='UTF-16be'; CREATE TABLE t(a)",
			"INSERT INTO t VALUES (char(13, 128512)), (CAST(x'0041d800' AS TEXT)), (CAST(x'ffff' AS TEXT))"},
		"defaults": {"CREATE TABLE t(a); INSERT INTO t VALUES (1)", `ALTER TABLE t ADD b DEFAULT (-2.0); ALTER TABLE t ADD c TEXT DEFAULT 0x10;
			ALTER TABLE t ADD d DEFAULT "quoted"; ALTER TABLE t ADD e DEFAULT (CAST('a' AS BLOB)); CREATE TABLE u(a DEFAULT (random()))`},
		"counters": {"CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO t VALUES (9)", "INSERT INTO t VALUES (20); DELETE FROM t; ANALYZE"},
		"virtual tables": {"CREATE VIRTUAL TABLE a_search USING fts5(a); INSERT INTO a_search VALUES ('word7'); CREATE VIRTUAL TABLE r USING rtree_i32(id, a, b, c, d); " +
			"INSERT INTO r VALUES (1, 1, 2, 3, 4); CREATE VIRTUAL TABLE unchanged USING fts5(a, content='')",
			"DROP TABLE a_search; CREATE VIRTUAL TABLE a_search USING fts5(a, tokenize=porter); INSERT INTO a_search VALUES ('word7'); " +
				"INSERT INTO a_search(a_search, rank) VALUES ('pgsz', 500); UPDATE r SET d = 5"},
	} {
		t.Run(name, func(t *testing.T) {
			history := openDatabase(t, nil)
			first, second := history.commit(steps[0]), history.commit(steps[1])
			requireScriptGivesSecondState(t, history, first, second)
			requireScriptGivesSecondState(t, history, second, first)
		})
	}
}

func TestScriptsKeepEveryBitOfARealNumber(t *testing.T) {
	t.Parallel()
	history, random := openDatabase(t, nil), rand.New(rand.NewPCG(1, 1))
	history.commit("CREATE TABLE t(a)")
	insert, _, err := history.Prepare("INSERT INTO t VALUES (?), (?), (?), (?)")
	require.NoError(t, err)
	require.NoError(t, history.Exec("BEGIN"))
	for range 5000 {
		numbers := []float64{math.Float64frombits(random.Uint64()), math.Float64frombits(random.Uint64N(1 << 52)), random.NormFloat64(), float64(random.IntN(1e7)) / 100}
		for index, number := range numbers {
			require.NoError(t, insert.BindFloat(index+1, number))
		}
		require.NoError(t, insert.Exec())
	}
	require.NoError(t, insert.Close())
	requireScriptGivesSecondState(t, history, 0, history.commit("COMMIT"))
}

func TestScriptOfOneTableIsReadable(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	history.commit("CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2); CREATE TABLE other(a)")
	history.commit("UPDATE t SET b = 19.99 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 'it''s', x'01'); DROP TABLE other")
	script, err := readScript(t, history.openDiff(0, 1, "T"), 1)
	require.NoError(t, err)
	require.Equal(t, []string{
		"PRAGMA foreign_keys=OFF;\n", "BEGIN;\n", `UPDATE "t" SET "b" = 19.99 WHERE "id" = 1;` + "\n", `DELETE FROM "t" WHERE "id" = 2;` + "\n",
		`INSERT INTO "t"("id", "a", "b") VALUES (3, 'it''s', x'01');` + "\n", "COMMIT;\n",
	}, slices.Collect(strings.Lines(script)))
}

func TestScriptRefusesWhatSQLCannotReproduce(t *testing.T) {
	t.Parallel()
	for definition, reason := range map[string]string{
		"VIRTUAL TABLE t USING fts5(a, content='')": "is contentless", "TABLE t(a, rowid, _rowid_, oid)": "columns named rowid",
	} {
		history := openDatabase(t, nil)
		history.commit(fmt.Sprint("CREATE ", definition))
		diff := history.openDiff(0, history.commit("INSERT INTO t(a) VALUES ('word')"), "")
		_, err := readScript(t, diff, 10)
		require.ErrorContains(t, err, reason)
		require.NotEmpty(t, readChanges(t, diff))
	}
}
