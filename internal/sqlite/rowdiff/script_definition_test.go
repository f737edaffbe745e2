package rowdiff_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScriptClosesTheCommentOfADefinition(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	first := history.commit("CREATE TABLE t(a)")
	history.commit("CREATE INDEX i ON t(a) /* note")
	script, err := readScript(t, history.openDiff(first, history.commit("INSERT INTO t VALUES (1)"), ""), 10)
	require.NoError(t, err)
	actual := openDatabase(t, history.images[first].data)
	require.NoError(t, actual.Exec(script))
	require.True(t, actual.GetAutocommit())
	require.Len(t, actual.queryRows("SELECT * FROM t INDEXED BY i"), 1)
}

func TestScriptRefusesEachSpellingOfAContentlessTable(t *testing.T) {
	t.Parallel()
	for _, options := range []string{`tokenize="unicode61 tokenchars '--'", content=''`, "cont=''"} {
		history := openDatabase(t, nil)
		first := history.commit("CREATE VIRTUAL TABLE t USING fts5(a, " + options + ")")
		_, err := readScript(t, history.openDiff(first, history.commit("INSERT INTO t(rowid, a) VALUES (1, 'word')"), ""), 10)
		require.ErrorContains(t, err, "is contentless")
	}
}

func TestScriptKeepsATableWithTheNameOfAShadowTable(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	first := history.commit("CREATE TABLE a_search_content(a); INSERT INTO a_search_content VALUES ('word7')")
	second := history.commit("CREATE VIRTUAL TABLE a_search USING fts5(a, content=a_search_content); INSERT INTO a_search(a_search) VALUES ('rebuild')")
	requireScriptGivesSecondState(t, history, first, second)
}
