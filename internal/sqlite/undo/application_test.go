package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// applicationSchema has what applications commonly add to a table: cascades, a timestamp and counter kept by triggers, and search indexes.
const applicationSchema = `
	CREATE TABLE "User"("id" TEXT NOT NULL PRIMARY KEY, "email" TEXT NOT NULL, "postCount" INT DEFAULT 0);
	CREATE UNIQUE INDEX "User_email_key" ON "User"(lower("email"));
	CREATE TABLE "Post"("id" TEXT PRIMARY KEY, "title" TEXT COLLATE NOCASE, "data" TEXT, "updatedAt" INT DEFAULT 0, "x" REAL DEFAULT 0.1,
		"summary" AS (data ->> 'summary'), "userId" TEXT NOT NULL,
		CONSTRAINT "Post_userId_fkey" FOREIGN KEY ("userId") REFERENCES "User"("id") ON DELETE CASCADE ON UPDATE CASCADE);
	CREATE VIRTUAL TABLE "Post fts" USING fts5(title, summary, userId UNINDEXED, content="Post", tokenize='trigram', prefix='2 3');
	CREATE VIRTUAL TABLE tags USING fts5(post UNINDEXED, tag);
	CREATE VIRTUAL TABLE places USING rtree(id, low, high, +label);
	CREATE VIRTUAL TABLE partial_words USING fts5vocab("Post fts", row);
	CREATE TRIGGER touch AFTER UPDATE OF title, data ON "Post" FOR EACH ROW BEGIN UPDATE "Post" SET updatedAt = updatedAt + 1 WHERE id = new.id; END;
	CREATE TRIGGER post_insert AFTER INSERT ON "Post" BEGIN
		UPDATE "User" SET postCount = postCount + 1 WHERE id = new.userId;
		INSERT INTO "Post fts"(rowid, title, summary, userId) VALUES (new.rowid, new.title, new.summary, new.userId);
		INSERT INTO tags SELECT new.id, value FROM json_each(new.data, '$.tags');
		INSERT INTO places VALUES (new.rowid, new.x, new.x, new.title);
	END;
	CREATE TRIGGER post_delete BEFORE DELETE ON "Post" BEGIN
		INSERT INTO "Post fts"("Post fts", rowid, title, summary, userId) VALUES ('delete', old.rowid, old.title, old.summary, old.userId);
		DELETE FROM tags WHERE post = old.id;
		DELETE FROM places WHERE id = old.rowid;
	END;
	CREATE TRIGGER post_update AFTER UPDATE OF title, data ON "Post" BEGIN
		INSERT INTO "Post fts"("Post fts", rowid, title, summary, userId) VALUES ('delete', old.rowid, old.title, old.summary, old.userId);
		INSERT INTO "Post fts"(rowid, title, summary, userId) VALUES (new.rowid, new.title, new.summary, new.userId);
		DELETE FROM tags WHERE post = old.id;
		INSERT INTO tags SELECT new.id, value FROM json_each(new.data, '$.tags');
		UPDATE places SET label = new.title WHERE id = new.rowid;
	END;
	INSERT INTO "User"(id, email) VALUES ('ada', 'a'), ('bob', 'b'), ('cy', 'c');
	INSERT INTO "Post"(id, title, data, userId) VALUES ('p1', 'First "post"', '{"summary": "é 😀 text", "tags": ["a", "b", "b"]}', 'ada'),
		('p2', NULL, '{"summary": 12345}', 'ada'), ('p3', 'x', '{"tags": ["a"]}', 'bob')`

func (d *tenant) checkApplicationIndexes() {
	d.t.Helper()
	d.checkIntegrity()
	require.Equal(d.t, d.query("SELECT p.id, value FROM Post p, json_each(data, '$.tags') ORDER BY 1, 2"), d.query("SELECT * FROM tags ORDER BY 1, 2"))
	require.Equal(d.t, d.query("SELECT rowid, title FROM Post ORDER BY 1"), d.query("SELECT id, label FROM places ORDER BY 1"))
}

func TestUsualSchemaIsNeverRefused(t *testing.T) {
	t.Parallel()
	const later = `INSERT INTO Post(id, title, data, userId) VALUES ('p4', 'later', '{"tags": ["c"]}', 'cy'); UPDATE Post SET title = 'edited' WHERE id = 'p2'`
	for _, mistake := range []string{`UPDATE Post SET title = 'wrong', data = '{"tags": ["z"]}'`, "DELETE FROM User WHERE id != 'cy'", "DELETE FROM Post"} {
		for _, request := range []adminapi.RevertRequest{{}, {Table: "Post"}, {MergeColumns: true}, {ValuesOnly: true}} {
			d := openTenant(t, enginetest.Options{}, applicationSchema, mistake, later)
			request.OnConflict = adminapi.OnConflictSkip
			if report := d.revert(2, request); request.Table == "" {
				require.Equal(t, `'First "post"'`, d.query("SELECT title FROM Post WHERE id = 'p1'"), "%s: %v", mistake, describeConflicts(report))
			}
			d.checkApplicationIndexes()
			d.requireRestore(adminapi.RestoreTableRequest{Table: "User", Replace: true})
			d.requireRestore(adminapi.RestoreTableRequest{Table: "Post", Replace: true})
			d.requireRestore(adminapi.RestoreTableRequest{Table: "Post", NewName: "old"})
			d.checkApplicationIndexes()
		}
	}
}
