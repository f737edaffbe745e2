package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const (
	twoPosts    = "INSERT INTO posts(id, body, visible) VALUES (1, 'our plan', 1), (2, 'draft plan', 0);"
	planMatches = "SELECT rowid FROM search('plan') ORDER BY 1"
)

func buildSearchSetup(name string) string { return postsSchema + searchSetups[name].schema + twoPosts }

func TestRevertFollowsAnIndexOnlyWithAProof(t *testing.T) {
	const cannotFollow = `the search index "search" cannot follow`
	runRevertCases(t, map[string]revertCase{
		"split triggers":        {setup: buildSearchSetup("split"), mistake: "UPDATE posts SET body = 'bad plan'", query: planMatches, expected: "1; 2"},
		"first secure deletion": {setup: buildSearchSetup("secure-delete"), mistake: "DELETE FROM posts", query: planMatches, expected: "1; 2"},
		"emptied index with later entries": {
			setup: buildSearchSetup("manual"), mistake: "INSERT INTO search(search) VALUES ('delete-all')", later: []string{"INSERT INTO posts(id, body) VALUES (3, 'plan')"},
			refusal: "run its command 'rebuild' and repeat the revert",
		},
		"later direct write": {
			setup: buildSearchSetup("stored"), mistake: "UPDATE posts SET body = 'bad'", later: []string{"UPDATE search SET body = 'good' WHERE rowid = 1"}, refusal: cannotFollow,
		},
		"later direct write of as many terms": {
			setup: buildSearchSetup("contentless"), mistake: "UPDATE posts SET body = 'bad plan' WHERE id = 1", refusal: cannotFollow,
			later: []string{"INSERT INTO search(search, rowid, body) VALUES ('delete', 1, 'bad plan'); INSERT INTO search(rowid, body) VALUES (1, 'good plan')"},
		},
		"direct write of the mistake beside a conflict": {
			setup: buildSearchSetup("stored") + "INSERT INTO search(rowid, body) VALUES (7, 'file')", mistake: "DELETE FROM posts; DELETE FROM search",
			later: []string{"INSERT INTO posts(id, body) VALUES (2, 'later')"}, refusal: cannotFollow,
		},
		"joined table that has changed since": {
			setup: buildSearchSetup("joined"), mistake: "DELETE FROM posts WHERE id = 1", later: []string{"UPDATE authors SET name = 'other'"}, refusal: cannotFollow,
		},
		"joined table that has changed elsewhere": {
			setup: buildSearchSetup("joined"), mistake: "DELETE FROM posts WHERE id = 1", later: []string{"UPDATE authors SET id = 2"},
			query: "SELECT rowid FROM search('w9')", expected: "1; 2",
		},
		"rowids that SQLite has chosen, and a trigger has stored": {
			setup: buildSearchSetup("linked"), mistake: "DELETE FROM posts", later: []string{"INSERT INTO posts(id, body) VALUES (3, 'later')"}, refusal: cannotFollow,
		},
		"index without an INSERT trigger that was added since": {
			setup: postsSchema + twoPosts, mistake: "UPDATE posts SET body = 'bad'", refusal: cannotFollow,
			later: []string{storedSearch + "INSERT INTO search(rowid, body) SELECT id, body FROM posts;" +
				buildTrigger("u", "AFTER UPDATE ON posts", "UPDATE search SET body = new.body WHERE rowid = new.id;")},
		},
	})
}

func TestRevertRepairsAnIndexThatTheMistakeHasDamaged(t *testing.T) {
	t.Parallel()
	for _, mistake := range []string{
		"INSERT INTO search(search) VALUES ('delete-all'); INSERT INTO posts(id, body) VALUES (3, 'plan')", "REPLACE INTO posts(id, body) VALUES (1, 'bad')",
	} {
		d := openTenant(t, enginetest.Options{}, buildSearchSetup("manual"), mistake)
		d.revert(2, failOnConflict)
		require.Equal(t, "1; 2", d.query(planMatches))
		require.Empty(t, d.query("SELECT rowid FROM search('bad')"))
	}
}

const indexVisible = "INSERT INTO search(rowid, body) SELECT id, body FROM posts WHERE visible"

func TestUndoAddsNoExcludedRowToAnIndex(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ setup, mistake string }{
		{buildSearchSetup("no triggers") + indexVisible, "UPDATE posts SET views = 1"},
		{buildSearchSetup("no triggers") + indexVisible, "DELETE FROM posts"},
		{buildSearchSetup("one-way"), "UPDATE posts SET visible = 0"},
	} {
		d := openTenant(t, enginetest.Options{}, test.setup, test.mistake)
		_, err := d.revertRange(2, 2, failOnConflict)
		require.NoError(t, err)
		require.Equal(t, "1", d.query(planMatches))
		d.commit(test.mistake)
		d.requireRestore(adminapi.RestoreTableRequest{Table: "posts", Replace: true})
		require.Equal(t, "1", d.query(planMatches))
	}
	d := openTenant(t, enginetest.Options{}, postsSchema+twoPosts, "UPDATE posts SET body = body || 's'", externalSearch+indexVisible)
	_, err := d.revertRange(2, 2, failOnConflict)
	require.ErrorContains(t, err, "cannot follow")
	d.requireRefusedRestore(failure.Conflict, "does not index exactly the rows", adminapi.RestoreTableRequest{Table: "posts", Replace: true})
}

func TestRestoreDiscardsNoRowOfAnIndexThatItsTableDoesNotExplain(t *testing.T) {
	t.Parallel()
	const file = "INSERT INTO search(rowid, body) VALUES (7, 'file')"
	for _, commits := range [][]string{{"", "DROP TABLE posts", file}, {"", file, "DROP TABLE posts"}, {"", file}, {file, "DELETE FROM search WHERE rowid = 7"}} {
		commits[0] = buildSearchSetup("stored") + commits[0]
		d := openTenant(t, enginetest.Options{}, commits...)
		request := adminapi.RestoreTableRequest{Table: "posts", Replace: true}
		d.requireRefusedRestore(failure.Conflict, "drop it first to restore it with the table", request)
		d.commit("DROP TABLE search")
		d.requireRestore(request)
		require.Equal(t, "1; 2", d.query(planMatches))
	}
}

func TestRestoreGivesAnIndexNoSecondTable(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, buildSearchSetup("manual"), "ALTER TABLE posts RENAME TO archive")
	d.requireRefusedRestore(failure.Conflict, "also holds rows of other tables", adminapi.RestoreTableRequest{Table: "posts"})
}
