package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// recordSummaries returns the list to which each later commit of fixture adds its summary.
func recordSummaries(fixture *enginetest.Fixture) *[]chain.Summary {
	summaries := new([]chain.Summary)
	fixture.SetHooks(enginetest.Hooks{Append: func(record chain.Record) error {
		if record.Final {
			*summaries = append(*summaries, record.Summary)
		}
		return nil
	}})
	return summaries
}

// formatChanges gives "name inserted/updated/deleted" for each table, with "*" after a name whose schema has changed.
func formatChanges(changes commitlog.Changes) string {
	var parts []string
	if changes.IsSchemaChanged {
		parts = append(parts, "schema")
	}
	if !changes.HasRowCounts {
		parts = append(parts, "uncounted")
	}
	for _, table := range changes.Tables {
		if table.IsSchemaChanged {
			table.Name += "*"
		}
		parts = append(parts, fmt.Sprintf("%s %d/%d/%d", table.Name, table.Inserted, table.Updated, table.Deleted))
	}
	return strings.Join(parts, ", ")
}

func formatSummary(summary chain.Summary) string {
	changes, _ := commitlog.DecodeChanges(summary.Changes)
	return formatChanges(changes)
}

const countedSchema = `
	CREATE TABLE plain(id INTEGER PRIMARY KEY, code UNIQUE);
	CREATE TABLE Keyed(id TEXT PRIMARY KEY, code UNIQUE) WITHOUT ROWID;
	CREATE TABLE tree(id INTEGER PRIMARY KEY, parent REFERENCES tree ON DELETE CASCADE);
	CREATE VIRTUAL TABLE search USING fts5(body);
	CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
	INSERT INTO plain VALUES (1, 1), (2, 2), (3, 3);
	INSERT INTO Keyed SELECT * FROM plain;
	INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2);
	INSERT INTO search(rowid, body) SELECT * FROM plain;
	INSERT INTO boxes SELECT id, 0, 1 FROM plain`

func TestLastCommitHasItsRowCounts(t *testing.T) {
	const thousandRows = "WITH RECURSIVE n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 1009) "
	// A statement that starts with "!" must fail.
	for script, expected := range map[string]string{
		"DELETE FROM PLAIN":             "plain 0/0/3",
		"DELETE FROM keyed":             "Keyed 0/0/3",
		"DELETE FROM plain RETURNING 1": "plain 0/0/3",
		"DELETE FROM tree":              "tree 0/0/3",
		"DELETE FROM tree WHERE id = 1": "tree 0/0/3",
		"DELETE FROM tree | PRAGMA foreign_keys=OFF | INSERT INTO tree VALUES (7, 8) | DELETE FROM tree": "tree 0/0/1",
		"REPLACE INTO plain VALUES (1, 2)":                                           "plain 1/0/2",
		"REPLACE INTO keyed VALUES (1, 2)":                                           "Keyed 1/0/2",
		"UPDATE OR REPLACE keyed SET id = 2 WHERE id = 1":                            "Keyed 0/1/1",
		"UPDATE plain SET id = id + 10":                                              "plain 0/3/0",
		"INSERT INTO plain VALUES (3, 4), (5, 5) ON CONFLICT DO UPDATE SET code = 9": "plain 1/1/0",
		"!INSERT OR FAIL INTO plain VALUES (4, 4), (1, 1)":                           "plain 1/0/0",
		"BEGIN | !INSERT OR FAIL INTO plain VALUES (4, 4), (1, 1) | !INSERT INTO plain VALUES (5, 5), (1, 1) | COMMIT":                                             "plain 1/0/0",
		"BEGIN | DELETE FROM plain | ROLLBACK | DELETE FROM keyed":                                                                                                 "Keyed 0/0/3",
		"SAVEPOINT a | DELETE FROM keyed | SAVEPOINT A | DELETE FROM plain | ROLLBACK TO a | RELEASE a | RELEASE a":                                                "Keyed 0/0/3",
		"PRAGMA defer_foreign_keys=ON | BEGIN | PRAGMA defer_foreign_keys=ON | INSERT INTO tree VALUES (8, 9) | !COMMIT | INSERT INTO tree VALUES (9, 1) | COMMIT": "tree 2/0/0",
		"CREATE TEMP TABLE plain(a) | BEGIN | INSERT INTO plain VALUES (1) | DELETE FROM plain | DELETE FROM keyed | COMMIT":                                       "Keyed 0/0/3",
		"CREATE TRIGGER t AFTER INSERT ON tree BEGIN DELETE FROM plain; END | INSERT INTO tree VALUES (4, 1)":                                                      "plain 0/0/3, tree 1/0/0",
		"CREATE TRIGGER t AFTER DELETE ON keyed BEGIN DELETE FROM plain; END | DELETE FROM keyed":                                                                  "Keyed 0/0/3, plain 0/0/3",
		"CREATE TABLE copy(id INTEGER PRIMARY KEY, code UNIQUE) | INSERT INTO copy SELECT * FROM plain":                                                            "copy 3/0/0",
		"CREATE TABLE copy(id TEXT PRIMARY KEY, code UNIQUE) WITHOUT ROWID | INSERT INTO copy SELECT * FROM keyed":                                                 "copy 3/0/0",

		"CREATE TABLE copy AS SELECT * FROM plain":                                            "schema, copy* 3/0/0",
		"BEGIN | CREATE TABLE IF NOT EXISTS plain AS SELECT 1 | DELETE FROM keyed | COMMIT":   "Keyed 0/0/3",
		"BEGIN | SAVEPOINT a | DROP TABLE plain | ROLLBACK TO a | DELETE FROM keyed | COMMIT": "Keyed 0/0/3",
		"CREATE TABLE serial(id INTEGER PRIMARY KEY AUTOINCREMENT, code UNIQUE)":              "schema, serial* 0/0/0",
		"DROP TABLE tree":                     "schema, tree* 0/0/3",
		"ALTER TABLE plain RENAME TO renamed": "schema, plain* 0/0/0, renamed* 0/0/0",
		"ALTER TABLE tree ADD COLUMN extra | ALTER TABLE tree DROP COLUMN extra": "schema, tree* 0/0/0",
		"CREATE INDEX by_parent ON tree(parent)":                                 "schema, tree* 0/0/0",
		"VACUUM":                                                                 "",
		"ANALYZE | DELETE FROM plain | ANALYZE":                                  "",
		"PRAGMA user_version=3":                                                  "",

		"CREATE VIRTUAL TABLE other USING fts5(body)":                                                                    "schema, other* 0/0/0",
		"DROP TABLE search":                                                                                              "schema, search* 0/0/3",
		"ALTER TABLE search RENAME TO renamed | DELETE FROM renamed":                                                     "renamed 0/0/3",
		"UPDATE search SET body = 'new' WHERE rowid > 1":                                                                 "search 0/2/0",
		"REPLACE INTO search(rowid, body) VALUES (1, 'new'), (9, 'new')":                                                 "search 2/0/1",
		"INSERT INTO search(search, rank) VALUES ('automerge', 8)":                                                       "",
		thousandRows + "INSERT INTO boxes SELECT i, i, i + 1 FROM n":                                                     "boxes 1000/0/0",
		thousandRows + "INSERT INTO boxes SELECT i, i, i + 1 FROM n | DELETE FROM boxes":                                 "boxes 0/0/1003",
		"UPDATE OR REPLACE boxes SET id = 2 WHERE id = 1":                                                                "boxes 0/1/1",
		"INSERT OR IGNORE INTO boxes VALUES (1, 0, 1), (4, 0, 1)":                                                        "boxes 1/0/0",
		"CREATE VIRTUAL TABLE outside USING fts5(code, content=plain) | INSERT INTO outside(outside) VALUES ('rebuild')": "outside 3/0/0",
		"CREATE VIRTUAL TABLE bare USING fts5(a, content='', columnsize=0) | INSERT INTO bare(rowid, a) VALUES (1, 'x') | " +
			"INSERT INTO bare(bare, rowid, a) VALUES ('delete', 1, 'x')": "bare 0/0/1",
		"CREATE VIRTUAL TABLE temp.search USING fts5(a) | BEGIN | INSERT INTO search VALUES (1) | DELETE FROM plain | COMMIT": "plain 0/0/3",

		"DROP TABLE IF EXISTS main.KEYED": "schema, Keyed* 0/0/3",
		"BEGIN | DELETE FROM plain WHERE id = 1 | DROP TABLE plain | DROP TABLE IF EXISTS plain | COMMIT": "schema, plain* 0/0/3",
		"CREATE TEMP TABLE plain(a) | BEGIN | DROP TABLE plain | DELETE FROM keyed | COMMIT":              "Keyed 0/0/3",
		"CREATE TABLE boxes_content(a) | DROP TABLE boxes":                                                "schema, boxes* 0/0/3",
		"CREATE VIRTUAL TABLE terms USING fts5vocab(search, row) | DROP TABLE terms":                      "schema, terms* 0/0/0",
		"CREATE VIRTUAL TABLE bare USING fts5(a, content='', columnsize=0) | DROP TABLE bare":             "schema, uncounted",
		"CREATE VIEW broken AS SELECT * FROM plain | DROP TABLE plain | DROP TABLE search":                "schema, search* 0/0/3",

		// The cursor of search keeps a statement active, but not running, while the hook is called.
		"INSERT INTO plain SELECT rowid + 10, NULL FROM search": "plain 3/0/0",

		`CREATE TRIGGER "" AFTER DELETE ON keyed BEGIN DELETE FROM plain; END | DELETE FROM keyed`: "Keyed 0/0/3, plain 0/0/3",

		"BEGIN | " + strings.Repeat("SAVEPOINT a | ", 17<<10) + "DELETE FROM plain | COMMIT": "uncounted",
		"CREATE TABLE " + strings.Repeat("n", 2000) + "(a)":                                  "schema, uncounted",
	} {
		t.Run(script[:min(len(script), 100)], func(t *testing.T) {
			t.Parallel()
			fixture := enginetest.Open(t, enginetest.Options{})
			session := fixture.OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), countedSchema))
			summaries := recordSummaries(fixture)
			for sql := range strings.SplitSeq(script, " | ") {
				sql, mustFail := strings.CutPrefix(sql, "!")
				_, err := session.Query(t.Context(), sql)
				require.Equal(t, mustFail, err != nil, "%.200s: %v", sql, err)
			}
			require.NotEmpty(t, *summaries)
			require.Equal(t, expected, formatSummary((*summaries)[len(*summaries)-1]))
		})
	}
}

// SQLite keeps the first rows of a failed statement for which it has no journal.
func TestRowsOfAFailedStatementAreCountedIfTheyStay(t *testing.T) {
	for sql, expectedCount := range map[string]int{
		"INSERT INTO typed VALUES (4), ('text')":         1,
		"INSERT INTO typed VALUES (4), (zeroblob(1e10))": 0,
	} {
		fixture := enginetest.Open(t, enginetest.Options{})
		summaries, session := recordSummaries(fixture), fixture.OpenSession(t)
		executeAll(t, session, "CREATE TABLE typed(a INTEGER) STRICT", "BEGIN", "INSERT INTO typed VALUES (1)")
		_, err := session.Query(t.Context(), sql)
		require.Error(t, err)
		executeAll(t, session, "COMMIT")
		requireValue(t, session, "SELECT count(*) FROM typed", 1+expectedCount)
		require.Equal(t, fmt.Sprintf("typed %d/0/0", 1+expectedCount), formatSummary((*summaries)[1]))
	}
}

// A later virtual table may get the address of a closed one.
func TestClosedVirtualTableIsNoLongerCounted(t *testing.T) {
	session := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
	require.NoError(t, session.ExecuteScript(t.Context(), "BEGIN;"+countedSchema))
	require.Equal(t, []string{"boxes", "search"}, session.ListCountedVirtualTables())
	executeAll(t, session, "DROP TABLE search")
	require.Equal(t, []string{"boxes"}, session.ListCountedVirtualTables())
	executeAll(t, session, "COMMIT", "BEGIN", "ALTER TABLE boxes RENAME TO renamed", "DELETE FROM renamed")
	require.Equal(t, []string{"renamed"}, session.ListCountedVirtualTables())
}

func TestTableThatCannotBeCountedIsStillDropped(t *testing.T) {
	path := createStockFile(t, `CREATE TABLE items(name TEXT PRIMARY KEY COLLATE nocase) WITHOUT ROWID; INSERT INTO items VALUES ('a');
		PRAGMA writable_schema=ON; UPDATE sqlite_schema SET sql = replace(sql, 'nocase', 'absent')`)
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: path})
	summaries := recordSummaries(fixture)
	executeAll(t, fixture.OpenSession(t), "DROP TABLE items")
	require.Equal(t, "schema, uncounted", formatSummary((*summaries)[0]))
}

func TestUnqualifiedDeleteStillTruncates(t *testing.T) {
	var exports [][]byte
	for _, omitsSummaries := range []bool{true, false} {
		fixture := enginetest.Open(t, enginetest.Options{OmitsSummaries: omitsSummaries})
		summaries := recordSummaries(fixture)
		executeAll(t, fixture.OpenSession(t), "CREATE TABLE items(body)",
			"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) INSERT INTO items SELECT printf('%0200d', i) FROM n",
			"DELETE FROM items")
		if exports = append(exports, fixture.ExportBytes(t)); !omitsSummaries {
			require.Equal(t, "items 0/0/20000", formatSummary((*summaries)[2]))
			require.Greater(t, (*summaries)[1].PageCount, uint32(1000))
			require.Less(t, (*summaries)[2].PageCount, uint32(10), "a loop over the rows would write every leaf")
		}
	}
	require.Equal(t, exports[0], exports[1])
}

func TestCommitHasNoSummaryBeforeTheUpgrade(t *testing.T) {
	var isUpgraded atomic.Bool
	fixture := enginetest.Open(t, enginetest.Options{AllowsNewFunctions: isUpgraded.Load})
	summaries, session := recordSummaries(fixture), fixture.OpenSession(t)
	executeAll(t, session, "CREATE TABLE items(body)", "INSERT INTO items VALUES (1)", "BEGIN", "INSERT INTO items VALUES (2)")
	isUpgraded.Store(true)
	executeAll(t, session, "INSERT INTO items VALUES (3)", "COMMIT")
	require.Equal(t, []chain.Summary{{}, {}}, (*summaries)[:2])
	require.Equal(t, "items 2/0/0", formatSummary((*summaries)[2]))
}

// BenchmarkRowCounts alternates between two databases, so that both see the same load.
func BenchmarkRowCounts(b *testing.B) {
	var runners [2]func(account int64) error
	for index := range runners {
		session := enginetest.Open(b, enginetest.Options{ImportPath: createAccountsFile(b), OmitsSummaries: index == 0}).OpenSession(b)
		runners[index] = func(account int64) error { return runEngineTransaction(b, session, account) }
	}
	var latencies [2][]time.Duration
	for iteration := 0; b.Loop(); iteration++ {
		index, start := iteration/50%2, time.Now()
		require.NoError(b, runners[index](1+rand.Int64N(accountCount)))
		latencies[index] = append(latencies[index], time.Since(start))
	}
	for index, unit := range []string{"uncounted-p50-ns", "counted-p50-ns"} {
		if slices.Sort(latencies[index]); len(latencies[index]) > 0 {
			b.ReportMetric(float64(latencies[index][len(latencies[index])/2]), unit)
		}
	}
}
