package searchindex_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/searchindex"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

func TestIndexIsComparedWithItsContent(t *testing.T) {
	const definition = "CREATE VIRTUAL TABLE s USING fts5(title, body, label UNINDEXED, content=t, tokenize=porter, prefix=2)"
	const removal = "INSERT INTO s(s, rowid, title, body) SELECT 'delete', rowid, title, body FROM t;"
	for edit, expected := range map[string]bool{
		"INSERT INTO s(s) VALUES ('optimize')": true,
		removal:                                false,
		removal + "INSERT INTO s(rowid, title, body) SELECT 1, title, body FROM t":                           true,
		removal + "INSERT INTO s(rowid, title, body) SELECT 2, title, body FROM t":                           false,
		removal + "INSERT INTO s(rowid, title, body) SELECT 1, 'plans agreed', body FROM t":                  false,
		removal + "INSERT INTO s(rowid, title, body) SELECT 1, title, replace(body, 'last', 'other') FROM t": false,
	} {
		session := enginetest.Open(t, enginetest.Options{}).OpenSession(t)
		require.NoError(t, session.ExecuteScript(t.Context(), "CREATE TABLE t(title, body, label);"+definition+`;
			INSERT INTO t VALUES ('agreed "plans"', '`+strings.Repeat("some words, ", 100)+"last', 7); INSERT INTO s(s) VALUES ('rebuild');"+edit))
		query := func(sql string, visit func([]engine.Value), arguments ...engine.Value) {
			_, err := session.Execute(t.Context(), &engine.Statement{SQL: sql, Arguments: arguments}, searchindex.RowVisitor(visit))
			require.NoError(t, err, sql)
		}
		index := searchindex.Open(query, "s", sqlscript.ParseVirtualTable(definition))
		require.Equal(t, expected, index.MatchesContent(), edit)
		scratch := index.CreateScratch("scratch")
		query("INSERT INTO scratch SELECT * FROM t", nil)
		require.Equal(t, expected, index.HasSameText(scratch, []int64{1, 2}), edit)
	}
}
