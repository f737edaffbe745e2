package undo_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

const (
	postsSchema = `CREATE TABLE authors(id INTEGER PRIMARY KEY, name); INSERT INTO authors VALUES (1, 'w9');
		CREATE TABLE posts(id INTEGER PRIMARY KEY, body, visible, views DEFAULT 0, link, CHECK (posts.views >= 0));`
	externalSearch = "CREATE VIRTUAL TABLE search USING fts5(body, content='posts', content_rowid='id');"
	storedSearch   = "CREATE VIRTUAL TABLE search USING fts5(body);"
	addEntry       = "INSERT INTO search(rowid, body) VALUES (new.id, new.body);"
	removeEntry    = "INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body);"
	deleteEntry    = "DELETE FROM search WHERE rowid = old.id;"
	addVisible     = "INSERT INTO search(rowid, body) SELECT new.id, new.body WHERE new.visible;"
	removeVisible  = "INSERT INTO search(search, rowid, body) SELECT 'delete', old.id, old.body WHERE old.visible;"
)

func buildTrigger(name, event, body string) string {
	return "CREATE TRIGGER " + name + " " + event + " BEGIN " + body + " END;"
}

func buildTriggers(insertion, deletion string) string {
	return buildTrigger("i", "AFTER INSERT ON posts", insertion) + buildTrigger("d", "AFTER DELETE ON posts", deletion) +
		buildTrigger("u", "AFTER UPDATE ON posts", deletion+insertion)
}

// searchSetup is one way in which an application maintains the index search of the table posts.
type searchSetup struct {
	schema string
	// before and after surround each write of the post $id.
	before, after string
	// directWrite is a statement of the application on the index, or on another table that it reads.
	directWrite string
	// isUsual is set if no undo may be refused. hasScript is set if that includes a diff script.
	isUsual, hasScript bool
	// hasFreeRowIDs is set if SQLite chooses the rowids of the index. isOneWay is set if no post becomes visible again.
	hasFreeRowIDs, isOneWay bool
}

var searchSetups = map[string]searchSetup{
	"manual": {schema: externalSearch + buildTriggers(addEntry, removeEntry), isUsual: true, hasScript: true},
	"sqlite-utils": {
		schema: "CREATE VIRTUAL TABLE [search] USING FTS5 (\n [body],\n tokenize='porter', content=[posts]\n);" + buildTriggers(
			"INSERT INTO [search] (rowid, [body]) VALUES (new.rowid, new.[body]);",
			"INSERT INTO [search] ([search], rowid, [body]) VALUES('delete', old.rowid, old.[body]);"),
		isUsual: true, hasScript: true,
	},
	"secure-delete": {
		schema: externalSearch + "INSERT INTO search(search, rank) VALUES ('secure-delete', 1);" + buildTriggers(addEntry, removeEntry), isUsual: true, hasScript: true,
	},
	"split": {
		schema: externalSearch + buildTrigger("i", "AFTER INSERT ON posts", addEntry) + buildTrigger("d", "AFTER DELETE ON posts", removeEntry) +
			buildTrigger("u1", "AFTER UPDATE ON posts", addEntry) + buildTrigger("u2", "AFTER UPDATE ON posts", removeEntry),
		isUsual: true, hasScript: true,
	},
	"view": {
		schema: "CREATE VIEW shown AS SELECT id, body FROM posts WHERE visible; CREATE VIRTUAL TABLE search USING fts5(body, content=shown, content_rowid=id);" +
			buildTriggers(addVisible, removeVisible),
		isUsual: true, hasScript: true,
	},
	"conditional": {schema: externalSearch + buildTriggers(addVisible, removeVisible), isUsual: true},
	"one-way": {
		schema: externalSearch + buildTrigger("i", "AFTER INSERT ON posts WHEN new.visible", addEntry) + buildTrigger("d", "AFTER DELETE ON posts WHEN old.visible", removeEntry) +
			buildTrigger("h", "AFTER UPDATE OF visible ON posts WHEN old.visible AND NOT new.visible", removeEntry) +
			buildTrigger("u", "AFTER UPDATE OF body ON posts WHEN old.visible AND new.visible", removeEntry+addEntry),
		isUsual: true, isOneWay: true,
	},
	"contentless": {schema: "CREATE VIRTUAL TABLE search USING fts5(body, cont='');" + buildTriggers(addEntry, removeEntry), isUsual: true},
	"contentless_delete": {
		schema: "CREATE VIRTUAL TABLE search USING fts5(body, content='', contentless_delete=1, detail=none);" + buildTriggers(addEntry, deleteEntry), isUsual: true,
	},
	"stored": {schema: storedSearch + buildTriggers(addEntry, deleteEntry), isUsual: true},
	"stored without rowids": {
		schema: "CREATE VIRTUAL TABLE search USING fts5(body, post UNINDEXED);" +
			buildTriggers("INSERT INTO search VALUES (new.body, new.id);", "DELETE FROM search WHERE post = old.id;"),
		isUsual: true, hasFreeRowIDs: true,
	},
	"stored with direct writes": {
		schema: storedSearch + buildTriggers(addEntry, deleteEntry), directWrite: "REPLACE INTO search(rowid, body) VALUES (100 + $id, $text)",
	},
	"external with direct writes": {
		schema: externalSearch + buildTrigger("i", "AFTER INSERT ON posts", addEntry), before: "INSERT INTO search(search, rowid, body) SELECT 'delete', id, body FROM posts WHERE id = $id;",
		after: ";INSERT INTO search(rowid, body) SELECT id, body FROM posts WHERE id = $id AND id NOT IN (SELECT id FROM search_docsize)", isUsual: true, hasScript: true,
	},
	"no triggers": {
		schema: externalSearch, before: "INSERT INTO search(search, rowid, body) SELECT 'delete', id, body FROM posts WHERE id = $id AND visible;",
		after: ";INSERT INTO search(rowid, body) SELECT id, body FROM posts WHERE id = $id AND visible",
	},
	"joined": {
		schema: "CREATE VIRTUAL TABLE search USING fts5(body, author);" + buildTrigger("a", "AFTER UPDATE ON authors", "UPDATE search SET author = new.name;") +
			buildTriggers("INSERT INTO search(rowid, body, author) SELECT new.id, new.body, name FROM authors;", deleteEntry),
		directWrite: "UPDATE authors SET name = $text",
	},
	"linked": {
		schema: storedSearch + buildTrigger("i", "AFTER INSERT ON posts", "INSERT INTO search VALUES (new.body); UPDATE posts SET link = last_insert_rowid() WHERE id = new.id;") +
			buildTrigger("d", "AFTER DELETE ON posts", "DELETE FROM search WHERE rowid = old.link;") +
			buildTrigger("u", "AFTER UPDATE OF body ON posts", "UPDATE search SET body = new.body WHERE rowid = new.link;"),
		hasFreeRowIDs: true,
	},
}

// stockDatabase is a file that SQLite writes without a page store.
type stockDatabase struct {
	*sqlite3.Conn
	t *testing.T
}

func openStockDatabase(t *testing.T, content []byte, statements ...string) stockDatabase {
	path := filepath.Join(t.TempDir(), "stock.db")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, engine.ConfigureStandalone(connection, true, 64<<20))
	for _, sql := range append([]string{"PRAGMA synchronous = OFF"}, statements...) {
		require.NoError(t, connection.Exec(sql), sql)
	}
	return stockDatabase{connection, t}
}

func (d stockDatabase) queryText(sql string) string {
	statement, _, err := d.Prepare(sql)
	require.NoError(d.t, err, sql)
	defer statement.Close()
	require.True(d.t, statement.Step(), "%s: %v", sql, statement.Err())
	return statement.ColumnText(0)
}

// describeSearches returns the posts, the results of each search and of the integrity check, and the posts that are linked to another's entry.
func (d stockDatabase) describeSearches(setup searchSetup) []string {
	lines := []string{
		d.queryText("SELECT group_concat(concat_ws(' ', id, body, visible, views) ORDER BY id) FROM posts"),
		fmt.Sprint(d.Exec("INSERT INTO search(search, rank) VALUES ('integrity-check', 1)") == nil),
		d.queryText("SELECT group_concat(id) FROM posts p WHERE link NOTNULL AND body IS NOT (SELECT body FROM search WHERE rowid = p.link)"),
	}
	result := map[bool]string{false: "rowid", true: "body"}[setup.hasFreeRowIDs]
	for word := range 10 {
		lines = append(lines, d.queryText(fmt.Sprintf("SELECT group_concat(%s ORDER BY %[1]s) FROM search('w%d')", result, word)))
	}
	return lines
}

// postWrite is a statement that writes the post with id, or none if that is 0.
type postWrite struct {
	id  int
	sql string
}

func joinWrites(writes []postWrite) string {
	sql := "SELECT 1"
	for _, write := range writes {
		sql += ";" + write.sql
	}
	return sql
}

// searchHistory has the posts at txid 1, a mistake and later commits. Each statement writes constants to a row that it names,
// so that a replay without the mistake is what a revert should give.
type searchHistory struct {
	*tenant
	setup          searchSetup
	random         *rand.Rand
	ids            []int
	nextID         int
	mistake, later []postWrite
}

func (h *searchHistory) drawWrite(isInsertion bool) postWrite {
	index := h.random.IntN(max(len(h.ids), 1))
	statements := []string{
		"UPDATE posts SET body = $text WHERE id = $id", "UPDATE posts SET views = 1 + abs($id) WHERE id = $id", "DELETE FROM posts WHERE id = $id",
		"UPDATE posts SET visible = " + fmt.Sprint(h.random.IntN(2) == 0 && !h.setup.isOneWay) + " WHERE id = $id", "", h.setup.directWrite,
	}
	sql, id := statements[h.random.IntN(len(statements))], h.nextID+1
	switch {
	case isInsertion || sql == "" || len(h.ids) == 0:
		h.ids, h.nextID = append(h.ids, id), id
		sql = fmt.Sprintf("INSERT INTO posts(id, body, visible) VALUES ($id, $text, %d)", min(h.random.IntN(4), 1))
	case strings.HasPrefix(sql, "DELETE"):
		id, h.ids = h.ids[index], slices.Delete(slices.Clone(h.ids), index, index+1)
	default:
		id = h.ids[index]
	}
	write := postWrite{id, h.setup.before + sql + h.setup.after}
	if sql == h.setup.directWrite {
		write = postWrite{0, sql}
	}
	write.sql = strings.NewReplacer("$id", fmt.Sprint(id), "$text", fmt.Sprintf("'w%d w%d w0'", h.random.IntN(10), h.random.IntN(10))).Replace(write.sql)
	return write
}

func (h *searchHistory) drawWrites(count int, areInsertions bool) (writes []postWrite) {
	for range count {
		writes = append(writes, h.drawWrite(areInsertions))
	}
	return writes
}

var keywordPattern = regexp.MustCompile(`\b[A-Z]{2,}\b`)

func newSearchHistory(t *testing.T, setup searchSetup, random *rand.Rand) *searchHistory {
	h := &searchHistory{setup: setup, random: random}
	schema := keywordPattern.ReplaceAllStringFunc(postsSchema+setup.schema, func(keyword string) string {
		return []string{keyword, strings.ToLower(keyword), keyword + " /* content='' */", keyword + " -- insert\n"}[random.IntN(4)]
	})
	h.tenant = openTenant(t, enginetest.Options{}, schema+joinWrites(h.drawWrites(6, true)))
	// Its last insertion, which no later commit writes, makes sure that the mistake is a commit.
	h.mistake = h.drawWrites(1+random.IntN(4), false)
	h.commit(joinWrites(append(slices.Clone(h.mistake), h.drawWrite(true))))
	h.ids = h.ids[:len(h.ids)-1]
	for range random.IntN(4) {
		h.later = append(h.later, h.drawWrite(false))
		h.commit(h.later[len(h.later)-1].sql)
	}
	return h
}

func (h *searchHistory) requireState(expected stockDatabase, actual []byte, statements ...string) {
	require.Equal(h.t, expected.describeSearches(h.setup), openStockDatabase(h.t, actual, statements...).describeSearches(h.setup),
		"mistake: %s\nlater: %s", joinWrites(h.mistake), joinWrites(h.later))
}

func (h *searchHistory) getLatestImage() *image { return h.images[len(h.images)-1] }

// checkRevert compares a revert with the replay of the writes that it keeps.
func (h *searchHistory) checkRevert() error {
	request := adminapi.RevertRequest{OnConflict: adminapi.OnConflictSkip, Table: []string{"", "", "posts"}[h.random.IntN(3)]}
	report, err := h.revertRange(2, 2, request)
	isDirect := func(write postWrite) bool { return write.id == 0 }
	if err != nil || slices.ContainsFunc(h.mistake, isDirect) && (request.Table != "" || report.ConflictCount > 0 || strings.Contains(h.setup.directWrite, "authors")) {
		return err // The direct write may stay, or later writes were computed from it.
	}
	kept := slices.DeleteFunc(slices.Clone(h.mistake), func(write postWrite) bool {
		return !slices.ContainsFunc(report.Conflicts, func(conflict adminapi.RevertConflict) bool {
			return conflict.Table == "posts" && string(conflict.Key) == fmt.Sprintf(`{"id":%d}`, write.id)
		})
	})
	h.requireState(openStockDatabase(h.t, h.images[1].data, joinWrites(kept), joinWrites(h.later)), h.getLatestImage().data)
	return nil
}

func (h *searchHistory) checkRestore() error {
	direct := slices.DeleteFunc(slices.Concat(h.mistake, h.later), func(write postWrite) bool { return write.id != 0 })
	request := adminapi.RestoreTableRequest{Table: "posts", Replace: h.random.IntN(2) == 0}
	if !request.Replace {
		h.commit("DROP TABLE posts")
	}
	_, err := h.restoreTable(1, request)
	if err == nil {
		h.requireState(openStockDatabase(h.t, h.images[1].data, joinWrites(direct)), h.getLatestImage().data)
	}
	return err
}

func (h *searchHistory) checkScript(table string) error {
	from := h.getLatestImage()
	diff, err := rowdiff.Open(h.t.Context(), from, h.images[1], rowdiff.Options{Table: table})
	require.NoError(h.t, err)
	defer diff.Close()
	page, _, err := diff.ReadPage(h.t.Context(), rowdiff.PageRequest{Limit: 1000, IsSQL: true})
	if err == nil {
		h.requireState(openStockDatabase(h.t, h.images[1].data), from.data, page.SQL)
	}
	return err
}

func TestSearchIndexesEqualAReplayOnStockSQLite(t *testing.T) {
	t.Parallel()
	var reverts, restores, scripts undoCounters
	runSeeds(t, func(t *testing.T, seed uint64) {
		for name, setup := range searchSetups {
			t.Run(name, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, uint64(len(name+setup.schema))))
				h := newSearchHistory(t, setup, random)
				check := func(counters *undoCounters, isUsual bool, err error) {
					if counters.count(t, err); isUsual {
						require.NoError(t, err, "mistake: %s\nlater: %s", joinWrites(h.mistake), joinWrites(h.later))
					}
				}
				table := []string{"", "posts"}[random.IntN(2)]
				check(&scripts, setup.hasScript || table == "" && strings.HasPrefix(name, "stored"), h.checkScript(table))
				if random.IntN(4) == 0 {
					check(&restores, setup.isUsual, h.checkRestore())
				} else {
					check(&reverts, setup.isUsual, h.checkRevert())
				}
			})
		}
	})
	for _, counters := range []*undoCounters{&reverts, &restores, &scripts} {
		counters.requireMostlyAccepted(t)
	}
}
