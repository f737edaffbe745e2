package undo_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestUndoFollowsATriggerThatSelectsItsOwnRow(t *testing.T) {
	t.Parallel()
	const matches = "SELECT (SELECT group_concat(rowid) FROM search('alpha')), (SELECT count(*) FROM search('bad')), (SELECT count(*) FROM search('later'))"
	for _, index := range []string{storedSearch, "CREATE VIRTUAL TABLE search USING fts5(body, content='', contentless_delete=1);"} {
		for _, query := range []string{
			"SELECT id, body FROM posts WHERE id = new.id",
			`SELECT posts.id, posts.body FROM main."posts" WHERE new.id = posts.id`,
			"SELECT p.id, body || ' ' || name FROM authors a JOIN posts p ON a.id = 1 WHERE p.rowid = new.rowid",
			"VALUES (new.id, (SELECT body FROM posts AS p WHERE p.id = new.id))",
		} {
			d := openTenant(t, enginetest.Options{}, postsSchema+index+buildTriggers("INSERT INTO search(rowid, body) "+query+";", deleteEntry)+
				"INSERT INTO posts(body) VALUES ('alpha'), ('beta')", "UPDATE posts SET body = 'bad' WHERE id = 1", "INSERT INTO posts(body) VALUES ('later')")
			d.revert(2, failOnConflict)
			require.Equal(t, "'1' 0 1", d.query(matches), query)
			d.requireRestore(adminapi.RestoreTableRequest{Table: "posts", Replace: true})
			require.Equal(t, "'1' 0 0", d.query(matches), query)
		}
	}
}

func TestSkippedRowsKeepTheEntriesThatATriggerWroteAgain(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, postsSchema+"CREATE VIRTUAL TABLE search USING fts5(post UNINDEXED, body);"+
		buildTriggers("INSERT INTO search VALUES (new.id, new.body);", "DELETE FROM search WHERE post = old.id;")+"INSERT INTO posts(body) VALUES ('a'), ('b'), ('c')",
		"UPDATE posts SET views = 1", "DELETE FROM posts WHERE id = 1; UPDATE posts SET body = 'edited' WHERE id = 2")
	d.revert(2, skipConflicts)
	require.Equal(t, "2 1; 3 0", d.query("SELECT id, views FROM posts"))
	require.Equal(t, "2 'edited'; 3 'c'", d.query("SELECT * FROM search ORDER BY post"))
}

func TestRevertOfManyDocumentsSeesADirectWriteAtAnyTime(t *testing.T) {
	t.Parallel()
	const directWrite = "INSERT INTO search(search, rowid, body) VALUES ('delete', 7, 'bad'); INSERT INTO search(rowid, body) VALUES (7, 'direct')"
	for _, timing := range []string{"never", "before the call", "during the call"} {
		d := openTenant(t, enginetest.Options{}, postsSchema+"CREATE VIRTUAL TABLE search USING fts5(body, content='');"+buildTriggers(addEntry, removeEntry)+
			series+"INSERT INTO posts(body) SELECT 'good' FROM s LIMIT 40", "UPDATE posts SET body = 'bad'", "INSERT INTO posts(body) VALUES ('later')")
		switch timing {
		case "before the call":
			d.commit(directWrite)
		case "during the call":
			d.onReadRecords = sync.OnceFunc(func() { d.commit(directWrite) })
		}
		_, err := d.revertRange(2, 2, failOnConflict)
		if timing == "never" {
			require.NoError(t, err)
			require.Equal(t, "40 0", d.query("SELECT count(*), (SELECT count(*) FROM search('bad')) FROM search('good')"))
		} else {
			require.ErrorContains(t, err, "cannot follow", timing)
		}
	}
}
