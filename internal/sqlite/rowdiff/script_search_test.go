package rowdiff_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	indexedPosts = `CREATE TABLE posts(id INTEGER PRIMARY KEY, body); INSERT INTO posts VALUES (1, 'word7'), (2, 'word11');
		CREATE VIRTUAL TABLE search USING fts5(body, content=posts, content_rowid=id);
		CREATE TRIGGER i AFTER INSERT ON posts BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;`
	rebuild   = "INSERT INTO search(search) VALUES ('rebuild');"
	laterPost = "INSERT INTO posts VALUES (3, 'word7')"
)

func TestScriptRefusesAnIndexThatItCannotReproduce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ setup, table, reason string }{
		{indexedPosts, "", "does not index exactly the rows"},
		{indexedPosts + rebuild, "search", "has also changed outside"},
		{indexedPosts + rebuild + "CREATE VIRTUAL TABLE s USING fts5(body); CREATE TRIGGER j AFTER INSERT ON posts BEGIN INSERT INTO s VALUES (new.body); END",
			"posts", "would no longer match it"},
	} {
		history := openDatabase(t, nil)
		first := history.commit(test.setup)
		_, err := readScript(t, history.openDiff(first, history.commit(laterPost), test.table), 10)
		require.ErrorContains(t, err, test.reason)
	}
}

func TestScriptOfOneTableLeavesNoIndexWithoutItsTriggers(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	first := history.commit(indexedPosts + rebuild)
	_, err := readScript(t, history.openDiff(first, history.commit("DROP TRIGGER i; DROP TABLE search;"+laterPost), "posts"), 10)
	require.ErrorContains(t, err, "would no longer match it")
}

func TestScriptOfOneTableRebuildsItsIndex(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	first := history.commit(indexedPosts + rebuild)
	script, err := readScript(t, history.openDiff(first, history.commit(laterPost), "posts"), 10)
	require.NoError(t, err)
	actual := openDatabase(t, history.images[first].data)
	require.NoError(t, actual.Exec(script))
	requireSameLines(t, history.dumpContent(), actual.dumpContent())
}

func TestScriptResetsRemovedSearchOptions(t *testing.T) {
	t.Parallel()
	history := openDatabase(t, nil)
	first := history.commit("CREATE VIRTUAL TABLE s USING fts5(a, b); INSERT INTO s VALUES ('x', 'y'), ('y', 'x y y y'), ('z', 'z'), ('z', 'z'), ('z', 'z')")
	const query = "SELECT group_concat(rowid) FROM (SELECT rowid FROM s('x') ORDER BY rank)"
	expected := history.queryRows(query)
	second := history.commit(`INSERT INTO s(s, rank) VALUES ('rank', 'bm25(0.01, 100.0)'), ('automerge', 8), ('crisismerge', 8), ('deletemerge', 1),
		('hashsize', 9999), ('insttoken', 1), ('pgsz', 500), ('secure-delete', 1), ('usermerge', 8)`)
	require.NotEqual(t, expected, history.queryRows(query))
	script, err := readScript(t, history.openDiff(second, first, ""), 100)
	require.NoError(t, err)
	require.NoError(t, history.Exec(script))
	require.Equal(t, expected, history.queryRows(query))
}
