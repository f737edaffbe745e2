package undo_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/undo"
)

func TestCopyReachesNoLiveTable(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, `CREATE TABLE p(id INTEGER PRIMARY KEY, code, UNIQUE (id, code)); CREATE TABLE items(o);
		CREATE TABLE o(id INTEGER PRIMARY KEY, a INT(8) CONSTRAINT x REFERENCES "p" ON DELETE SET NULL ON UPDATE NO ACTION NOT DEFERRABLE NOT NULL,
			b DEFAULT (1) REFERENCES p(id) MATCH SIMPLE DEFERRABLE INITIALLY DEFERRED, parent REFERENCES o, c DEFAULT 'references p',
			CONSTRAINT y FOREIGN KEY (a, c) REFERENCES p(id, code) ON DELETE CASCADE, FOREIGN KEY (b) REFERENCES p CHECK (a > 0), FOREIGN KEY (a) REFERENCES p);
		CREATE TRIGGER prune AFTER DELETE ON o BEGIN DELETE FROM items WHERE o = old.id; END;
		INSERT INTO p VALUES (1, 'references p'); INSERT INTO o(id, a) VALUES (1, 1); INSERT INTO items VALUES (1)`)
	require.Empty(t, d.requireRestore(adminapi.RestoreTableRequest{Table: "o", NewName: "old"}).Triggers)
	require.Equal(t, "'old'", d.query(`SELECT "table" FROM pragma_foreign_key_list('old')`))
	require.Equal(t, "'a'", d.query(`SELECT name FROM pragma_table_info('old') WHERE "notnull"`))
	require.Error(t, d.session.ExecuteScript(t.Context(), "UPDATE old SET a = 0"))
	d.commit("DELETE FROM old")
	require.Equal(t, "1", d.query("SELECT * FROM items"))
}

func TestCopyReplacesNoOtherTable(t *testing.T) {
	t.Parallel()
	d := openTenant(t, enginetest.Options{}, family)
	d.requireRefusedRestore(failure.Conflict, "choose another new_name", adminapi.RestoreTableRequest{Table: "p", NewName: "c", Replace: true})
}

func TestRestoreThatWouldBreakWritesIsRefused(t *testing.T) {
	t.Parallel()
	const counter = "ALTER TABLE posts ADD total; CREATE TABLE comments(post); CREATE VIEW totals AS SELECT total FROM posts;"
	for name, test := range map[string]struct{ setup, later, refusal string }{
		"column of another table's trigger": {"", counter + buildTrigger("g", "AFTER INSERT ON comments", "UPDATE posts SET total = 1;"), `first "g"`},
		"column of a view that it reads":    {"", counter + buildTrigger("g", "AFTER UPDATE OF post ON comments", "SELECT * FROM totals;"), `first "g"`},
		"unique key":                        {"", "CREATE UNIQUE INDEX k ON posts(body); CREATE TABLE links(body REFERENCES posts(body))", "would lack the unique key"},
		"table beside a search index": {
			"CREATE TABLE audit(id);" + storedSearch + buildTrigger("g", "AFTER INSERT ON posts", addEntry+"INSERT INTO audit VALUES (new.id);"),
			"DROP TABLE posts; DROP TABLE audit", `first "g"`,
		},
		"missing parent":                 {"ALTER TABLE posts ADD author REFERENCES authors;", "DROP TABLE posts; DROP TABLE authors", "restore its parents first"},
		"trigger that was broken before": {"", "CREATE TABLE comments(post);" + buildTrigger("g", "AFTER INSERT ON comments", "UPDATE posts SET absent = 1;"), ""},
		"trigger that the restore repairs": {
			"CREATE TABLE comments(post); CREATE VIEW v AS SELECT id FROM posts;" + buildTrigger("g", "AFTER DELETE ON comments", "DELETE FROM posts WHERE id IN v;"), "DROP TABLE posts", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := openTenant(t, enginetest.Options{}, postsSchema+test.setup+twoPosts, test.later)
			request := adminapi.RestoreTableRequest{Table: "posts", Replace: true}
			if test.refusal == "" {
				require.Empty(t, d.requireRestore(request).BrokenTriggers)
				return
			}
			d.requireRefusedRestore(failure.Conflict, test.refusal, request)
			d.run("BEGIN IMMEDIATE") // A dry run needs no write lock.
			request.DryRun = true
			d.requireRefusedRestore(failure.Conflict, test.refusal, request)
		})
	}
}

// expiredHistory is a tenant whose records are gone.
type expiredHistory struct{ *tenant }

func (expiredHistory) ReadRecords(context.Context, chain.Txid, chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		yield(chain.Record{}, failure.Errorf(failure.PointExpired, "expired"))
	}
}

func TestRestoreGivesNoRowToAnotherParent(t *testing.T) {
	t.Parallel()
	const deletion, reuse, reference = "DELETE FROM p WHERE id = 2", "INSERT INTO p(code) VALUES ('eve')", "INSERT INTO c VALUES (30, 2)"
	for name, test := range map[string]struct {
		table                string
		later                []string
		isExpired, isRefused bool
	}{
		"parent":                           {table: "p", later: []string{deletion, reuse, reference}, isRefused: true},
		"dropped parent":                   {table: "p", later: []string{deletion, reuse, reference, "PRAGMA foreign_keys = OFF; DROP TABLE p"}, isRefused: true},
		"child":                            {table: "c", later: []string{deletion, reuse, "DROP TABLE c"}, isRefused: true},
		"child of a parent that is new":    {table: "c", later: []string{"DROP TABLE c; DROP TABLE p", "CREATE TABLE p(id INTEGER PRIMARY KEY, code); INSERT INTO p VALUES (1, 1), (2, 2)"}, isRefused: true},
		"child without the later commits":  {table: "c", later: []string{deletion, reuse}, isExpired: true, isRefused: true},
		"parent without later children":    {table: "p", later: []string{deletion, reuse}},
		"updated parent":                   {table: "p", later: []string{"UPDATE p SET code = id", reference}},
		"child of an updated parent":       {table: "c", later: []string{"UPDATE p SET code = id", "DROP TABLE c"}},
		"child of a parent that is back":   {table: "c", later: []string{deletion, reuse, "UPDATE p SET code = 'b' WHERE id = 2"}},
		"unchanged parent without commits": {table: "c", later: []string{"INSERT INTO p VALUES (3, 'c')", "DROP TABLE c"}, isExpired: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := openTenant(t, enginetest.Options{}, append([]string{family}, test.later...)...)
			var history undo.History = d
			if test.isExpired {
				history = expiredHistory{d}
			}
			restore := func(isPreview bool) (adminapi.RestoreTableReport, error) {
				options := d.newOptions()
				defer options.Session.Close()
				request := adminapi.RestoreTableRequest{Table: test.table, Replace: true, DryRun: isPreview, AllowOrphans: isPreview}
				report, _, err := undo.RestoreTable(t.Context(), d.images[1], history, request, options)
				return report, err
			}
			preview, err := restore(true)
			require.NoError(t, err)
			require.Equal(t, test.isRefused, preview.OrphanCount > 0)
			if _, err = restore(false); test.isRefused {
				require.ErrorContains(t, err, "may get another parent")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
