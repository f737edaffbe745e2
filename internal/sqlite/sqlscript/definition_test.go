package sqlscript_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

func TestClosedDefinitionIsOneCompleteStatement(t *testing.T) {
	const view, trigger = "CREATE VIEW v AS SELECT '--', '/*'", "create trigger g delete on t begin select 1; select 2; end"
	for definition, expected := range map[string]string{
		view: view, view + " -- a": view + " -- a\n", view + " /* a": view + " /* a */", view + " /*": view + " /* */",
		view + "; DROP TABLE t": view, trigger: trigger, trigger + "; DROP TABLE t": trigger,
	} {
		require.Equal(t, expected, sqlscript.CloseDefinition(definition))
		require.True(t, sqlscript.IsComplete(expected+";"), expected)
	}
}

func TestCutName(t *testing.T) {
	for definition, expected := range map[string][3]string{
		`create /* table */ table if not exists "a b"(c)`: {"create /* table */ table ", `"a b"`, "(c)"},
		"CREATE UNIQUE INDEX if ON t(a)":                  {"CREATE UNIQUE INDEX ", "if", " ON t(a)"},
		"CREATE TABLE[t](a)":                              {"CREATE TABLE", "[t]", "(a)"},
	} {
		before, name, after := sqlscript.CutName(definition)
		require.Equal(t, expected, [3]string{before, string(name), after})
	}
}

func TestStorageOfVirtualTables(t *testing.T) {
	for clause, expected := range map[string]sqlscript.Storage{
		"fts5(content, a /* , content='' */)":                       sqlscript.StoredText,
		`fts5(a, tokenize="unicode61 tokenchars '--'", content='')`: sqlscript.ContentlessText,
		"FTS5(a, cont=)":                   sqlscript.ContentlessText,
		"fts5(a, content_rowid=id)":        sqlscript.StoredText,
		"'fts5'(a, C = [t], content_r=id)": sqlscript.ExternalText,
		"rtree_i32(id, a, b)":              sqlscript.SpatialIndex,
		"other":                            sqlscript.UnknownStorage,
	} {
		require.Equal(t, expected, sqlscript.ParseVirtualTable(`create virtual table "using" using `+clause).GetStorage(), clause)
	}
	require.Nil(t, sqlscript.ParseVirtualTable("CREATE TABLE virtual(a)"))
}
