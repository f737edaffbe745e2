package undo_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestOtherWritesHideNoUpdateOfAKey(t *testing.T) {
	const rows, query = "; INSERT INTO t(k, v) VALUES (1, 'a'), (2, 'only copy')", "SELECT count(*) FROM t WHERE v LIKE 'only copy%'"
	const keyed, move = "CREATE TABLE t(k INTEGER PRIMARY KEY, v)", "; UPDATE t SET k = 9, v = v || '!' WHERE k = 2"
	newCase := func(definition, mistake, later string, conflicts ...string) revertCase {
		return revertCase{setup: definition + rows, mistake: mistake, later: []string{later}, query: query, expected: "1", conflicts: conflicts}
	}
	const reuse, replacement = "INSERT INTO t VALUES (2, 'later')", "REPLACE INTO t VALUES (1, 'b')"
	reused := []string{`t {"k":1} key_reused`, `t {"k":2} key_reused`, `t {"k":9} key_reused`}
	runRevertCases(t, map[string]revertCase{
		"REPLACE of another row":                newCase(keyed, replacement+move, reuse, reused...),
		"REPLACE of another row, WITHOUT ROWID": newCase(keyed+" WITHOUT ROWID", replacement+move, reuse, reused...),
		"row inserted and deleted again":        newCase(keyed, "INSERT INTO t VALUES (5, 'x'); DELETE FROM t WHERE k = 5; UPDATE t SET k = 9 WHERE k = 2", reuse, reused[1:]...),
		"vacated key taken by an insertion": newCase(keyed, move[1:]+"; INSERT INTO t VALUES (2, 'new')", "UPDATE t SET v = 'later' WHERE k = 2",
			`t {"k":2} changed`, `t {"k":9} changed`),
		"hidden rowid": newCase("CREATE TABLE t(k, v)", "UPDATE t SET rowid = 9 WHERE k = 2", "INSERT INTO t(rowid, v) VALUES (2, 'later')",
			`t {"rowid":2} key_reused`, `t {"rowid":9} key_reused`),
	})
}

func TestRangeRevertLinksAMovedRowWithTheOneThatTookItsKey(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE t(k INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (2, 'only copy')",
		"UPDATE t SET k = 9", "INSERT INTO t VALUES (2, 'new')", "UPDATE t SET v = 'later' WHERE k = 2")
	_, err := d.revertRange(2, 3, skipConflicts)
	require.NoError(t, err)
	require.Equal(t, "2 'later'; 9 'only copy'", d.query("SELECT * FROM t"))
}

// checkValue returns an error unless query has the result expected.
func (d *tenant) checkValue(query, expected string) error {
	if actual := d.query(query); actual != expected {
		return fmt.Errorf("%s returns %s, expected %s", query, actual, expected)
	}
	return nil
}

func TestRevertWithSkipKeepsARowWhoseKeyUpdateNoSummaryShows(t *testing.T) {
	t.Parallel()
	const setup = "CREATE TABLE t(k INTEGER PRIMARY KEY, v, version); INSERT INTO t VALUES (2, 'only copy', 0)"
	const move = "UPDATE t SET k = 9, version = 1"
	cancelled := openTenant(t, enginetest.Options{}, setup, "INSERT INTO t(k) VALUES (5); DELETE FROM t WHERE k = 5;"+move, "INSERT INTO t(k) VALUES (2)")
	cancelled.revert(2, skipConflicts)
	undone := openTenant(t, enginetest.Options{}, setup, move)
	undone.revert(2, failOnConflict)
	undone.commit("INSERT INTO t(k) VALUES (9)")
	undone.revert(3, skipConflicts)
	for _, d := range []*tenant{cancelled, undone} {
		knownbug.ExpectFailure(t, "w202", "returns 0, expected 1", d.checkValue("SELECT count(v) FROM t", "1"))
	}
}
