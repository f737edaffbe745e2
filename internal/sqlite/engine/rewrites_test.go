package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// formatRewrites gives "first-last" for each range, with "!" after one that is replaced.
func formatRewrites(tables []commitlog.Rewrites) string {
	var parts []string
	for _, table := range tables {
		parts = append(parts, table.Table)
		for _, keys := range table.Ranges {
			parts = append(parts, fmt.Sprintf("%d-%d%s", keys.First, keys.Last, map[bool]string{true: "!"}[keys.IsReplaced]))
		}
	}
	return strings.Join(parts, " ")
}

func TestSummaryListsTheRewrittenRows(t *testing.T) {
	const schema = `CREATE TABLE t(early AS (text || 1), id INTEGER PRIMARY KEY, text TEXT, real REAL, other UNIQUE); CREATE TABLE log(event);
		INSERT INTO t VALUES (-1, 'a', 1, -1), (1, '5', 1e18, 1), (2, 'c', 2.5, 2), (3, NULL, NULL, zeroblob(3));
		CREATE TABLE keyed(value, id PRIMARY KEY) WITHOUT ROWID; INSERT INTO keyed VALUES (1, 'a')`
	// A statement that starts with "!" must fail.
	for script, expected := range map[string]string{
		"UPDATE t SET text = 'new'":                                               "",
		"UPDATE t SET text = 1, real = 2, other = id + 9":                         "",
		"UPDATE keyed SET value = 2":                                              "",
		"INSERT INTO t(id) VALUES (4) | UPDATE t SET real = 7":                    "",
		"UPDATE t SET real = 7 | DELETE FROM t WHERE id > 0":                      "",
		"UPDATE t SET text = text":                                                "t -1--1 1-3",
		"UPDATE t SET text = 5, real = 1000000000000000000 WHERE id = 1":          "t 1-1",
		"UPDATE t SET id = id, text = 'a', real = 1, other = -1 WHERE id<0":       "t -1--1",
		"UPDATE t SET other = zeroblob(3) WHERE id = 3":                           "t 3-3",
		"UPDATE t SET real = 7 WHERE id < 3 | UPDATE t SET real = 8 WHERE id > 1": "t 2-2",
		"REPLACE INTO t(id) VALUES (2)":                                           "t 2-2!",
		"DELETE FROM t | INSERT INTO t(id) VALUES (2), (3)":                       "t 2-3!",
		"!UPDATE t SET other = iif(id < 2, other, 1)":                             "",
		"!UPDATE OR FAIL t SET other = iif(id < 1, other, 2)":                     "t -1--1",
		"SAVEPOINT s | UPDATE t SET text = text | ROLLBACK TO s":                  "",
		"CREATE TEMP TABLE t AS SELECT 1 a | UPDATE t SET a = a":                  "",
		"CREATE TRIGGER touch AFTER UPDATE OF text ON t BEGIN UPDATE t SET real = 9 WHERE id = new.id; END | UPDATE t SET text = 'new'": "t -1--1 1-3",
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			fixture := enginetest.Open(t, enginetest.Options{})
			session := fixture.OpenSession(t)
			require.NoError(t, session.ExecuteScript(t.Context(), schema+"; BEGIN; INSERT INTO log VALUES (1)"))
			summaries := recordSummaries(fixture)
			for sql := range strings.SplitSeq(script+" | COMMIT", " | ") {
				sql, mustFail := strings.CutPrefix(sql, "!")
				require.Equal(t, mustFail, session.ExecuteScript(t.Context(), sql) != nil, sql)
			}
			changes, _ := commitlog.DecodeChanges((*summaries)[0].Changes)
			require.True(t, changes.ListsRewrites)
			require.Equal(t, expected, formatRewrites(changes.Rewrites))
		})
	}
}

func TestNextCommitListsTheRowsOfTransactionsWithoutATxid(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{})
	session := fixture.OpenSession(t)
	require.NoError(t, session.ExecuteScript(t.Context(), "CREATE TABLE t(a); CREATE TABLE log(event); INSERT INTO t VALUES (0), (0), (0), (0)"))
	summaries := recordSummaries(fixture)
	require.NoError(t, session.ExecuteScript(t.Context(),
		"UPDATE t SET a = 0 WHERE rowid = 2; BEGIN; UPDATE t SET a = 0; ROLLBACK; UPDATE t SET a = 0 WHERE rowid = 1"))
	require.Empty(t, *summaries)
	pending, isComplete := fixture.PendingRewrites.List()
	require.True(t, isComplete)
	require.Equal(t, "t 1-2", formatRewrites(pending))

	require.NoError(t, session.ExecuteScript(t.Context(), "INSERT INTO log VALUES (1); INSERT INTO log VALUES (2)"))
	for index, expected := range []string{"t 1-2", ""} {
		changes, _ := commitlog.DecodeChanges((*summaries)[index].Changes)
		require.Equal(t, expected, formatRewrites(changes.Rewrites))
		require.Equal(t, "log 1/0/0", formatChanges(changes))
	}
}
