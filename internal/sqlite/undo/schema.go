package undo

import (
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
	"bilberry.dev/bilberry/internal/sqlite/searchindex"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// The values of schemaObject.kind.
const (
	kindTable   = "table"
	kindIndex   = "index"
	kindTrigger = "trigger"
	kindView    = "view"
)

// schemaObject is a row of sqlite_schema.
type schemaObject struct{ kind, name, table, sql string }

// schema lists the objects of a database in the order of their creation, without those that SQLite creates itself.
type schema []schemaObject

func (s *session) readSchema(database string) (objects schema) {
	s.visitRows("SELECT lower(type), name, tbl_name, sql FROM "+database+`.sqlite_schema
		WHERE sql NOTNULL AND name NOT LIKE 'sqlite\_%' ESCAPE '\' ORDER BY rowid`, func(row []engine.Value) {
		objects = append(objects, schemaObject{string(row[0].Bytes), string(row[1].Bytes), string(row[2].Bytes), sqlscript.CloseDefinition(string(row[3].Bytes))})
	})
	return objects
}

func isSameName(a, b string) bool {
	return len(a) == len(b) && chain.FoldName(a) == chain.FoldName(b)
}

// findObject returns nil if no object of one of kinds has name.
func (s schema) findObject(name string, kinds ...string) *schemaObject {
	for index, object := range s {
		if slices.Contains(kinds, object.kind) && isSameName(object.name, name) {
			return &s[index]
		}
	}
	return nil
}

// listAttached returns the indexes or triggers of table.
func (s schema) listAttached(kind, table string) (attached schema) {
	for _, object := range s {
		if object.kind == kind && isSameName(object.table, table) {
			attached = append(attached, object)
		}
	}
	return attached
}

// expandViews is searchindex.ExpandViews with the views of s.
func (s schema) expandViews(names []string) []string {
	views := map[string]string{}
	for _, object := range s {
		if object.kind == kindView {
			views[chain.FoldName(object.name)] = object.sql
		}
	}
	return searchindex.ExpandViews(names, views)
}

// buildCreation returns the statement that creates o as database.name.
func (o schemaObject) buildCreation(database, name string) string {
	before, _, after := sqlscript.CutName(o.sql)
	for _, token := range slices.Backward(locateTokens(after)) {
		// A CHECK constraint may qualify a column with the name of its table.
		if rest := after[token.offset+len(token.Token):]; o.kind == kindTable && token.IsName(o.name) && strings.HasPrefix(strings.TrimSpace(rest), ".") {
			after = after[:token.offset] + quote(name) + rest
		}
	}
	return before + " " + database + "." + quote(name) + after
}

// qualify is buildCreation without a change of the name's text, which SQLite stores.
func (o schemaObject) qualify(database string) string {
	before, name, after := sqlscript.CutName(o.sql)
	return before + " " + database + "." + string(name) + after
}

// column is a column that can be written.
type column struct{ name, declaredType, defaultText string }

// buildDefault returns the default of c as an expression. SQLite takes a name in that place for a text.
func (c column) buildDefault() string {
	tokens := locateTokens(c.defaultText)
	switch {
	case len(tokens) == 0:
		return "NULL"
	case len(tokens) == 1 && !unicode.IsDigit(rune(tokens[0].Token[0])) && !tokens[0].Is("null", "true", "false"):
		return sqlite3.Quote(tokens[0].Unquote())
	}
	return "(" + c.defaultText + "\n)"
}

// keyColumn is a column of a key, or the rowid.
type keyColumn struct{ name, collation string }

// table describes how to address and write the rows of a table, which may be virtual.
type table struct {
	name    string
	columns []column
	// key is the rowid, or the primary key of a WITHOUT ROWID table. It is nil if columns shadow each name of the rowid.
	key []keyColumn
	// hasHiddenRowID is set if key is not among columns.
	hasHiddenRowID bool
	isWithoutRowID bool
	// primaryKey is the declared key of a table with a hidden rowid, if it has one.
	primaryKey          []keyColumn
	hasGeneratedColumns bool
	hasIndex            bool
}

// describeTable requires that the table exists.
func (s *session) describeTable(name string) *table {
	described, argument := &table{name: name}, newText(name)
	var declaredKey []keyColumn
	rowIDNames := []string{"rowid", "_rowid_", "oid"}
	s.visitRows("SELECT name, type, pk, hidden, dflt_value FROM builtin.pragma_table_xinfo(?, 'main')", func(row []engine.Value) {
		name, hidden := string(row[0].Bytes), row[3].Integer
		rowIDNames = slices.DeleteFunc(rowIDNames, func(candidate string) bool { return isSameName(candidate, name) })
		if hidden == 0 {
			described.columns = append(described.columns, column{name, strings.ToUpper(string(row[1].Bytes)), string(row[4].Bytes)})
		}
		described.hasGeneratedColumns = described.hasGeneratedColumns || hidden >= 2
		if row[2].Integer > 0 {
			declaredKey = append(declaredKey, keyColumn{name, "BINARY"})
		}
	}, argument)
	var indexedKey []keyColumn
	s.visitRows(`SELECT c.name, upper(c.coll) FROM builtin.pragma_index_list(?, 'main') i, builtin.pragma_index_xinfo(i.name, 'main') c
		WHERE i.origin = 'pk' AND c.key ORDER BY c.seqno`, func(row []engine.Value) {
		indexedKey = append(indexedKey, keyColumn{string(row[0].Bytes), string(row[1].Bytes)})
	}, argument)
	described.hasIndex = s.queryInteger("SELECT count(*) FROM builtin.pragma_index_list(?, 'main')", argument) > 0
	switch described.isWithoutRowID = s.queryInteger("SELECT count(*) FROM builtin.pragma_index_info(?, 'main')", argument) > 0; {
	case described.isWithoutRowID:
		described.key = indexedKey
	case len(declaredKey) == 1 && indexedKey == nil:
		described.key = declaredKey
	case len(rowIDNames) == 0:
		s.refuse("the rows of table %.100q cannot be addressed, because it has columns named rowid, _rowid_ and oid", name)
	default:
		described.key, described.hasHiddenRowID, described.primaryKey = []keyColumn{{rowIDNames[0], "BINARY"}}, true, indexedKey
	}
	return described
}

// findColumn returns the index in t.columns, or -1.
func (t *table) findColumn(name string) int {
	return slices.IndexFunc(t.columns, func(candidate column) bool { return isSameName(candidate.name, name) })
}

// listWrittenNames returns the columns that an insertion of a whole row sets, with a hidden rowid first.
func (t *table) listWrittenNames() (names []string) {
	if t.hasHiddenRowID {
		names = append(names, t.key[0].name)
	}
	for _, column := range t.columns {
		names = append(names, column.name)
	}
	return names
}

// readSequence returns the highest rowid that AUTOINCREMENT has issued for table, or 0.
func (s *session) readSequence(table string) int64 {
	if s.queryInteger("SELECT count(*) FROM main.sqlite_schema WHERE name = 'sqlite_sequence'") == 0 {
		return 0
	}
	return s.queryInteger("SELECT max(CAST(seq AS INTEGER)) FROM main.sqlite_sequence WHERE name = ? COLLATE NOCASE", newText(table))
}

// raiseSequence makes AUTOINCREMENT continue after sequence, unless it is there already.
func (s *session) raiseSequence(table string, sequence int64) {
	if sequence <= s.readSequence(table) {
		return
	}
	if s.execute("UPDATE main.sqlite_sequence SET seq = ?2 WHERE name = ?1", newText(table), newInteger(sequence)) == 0 {
		s.execute("INSERT INTO main.sqlite_sequence VALUES (?, ?)", newText(table), newInteger(sequence))
	}
}

// pastState is a past state of the database, with a read-only session.
type pastState struct {
	*session
	pages             chain.PageSource
	schema            schema
	database          *pastsql.Database
	hasScratchSession bool
}

// openPastState does not own pages. Its errors are in the result's err.
func openPastState(ctx context.Context, pages chain.PageSource, options Options) *pastState {
	database := pastsql.Open(struct{ chain.PageSource }{pages}, options.Engine, func(context.Context) error { return nil })
	engineSession, err := database.OpenSession(ctx)
	state := &pastState{session: newSession(ctx, engineSession, options), pages: pages, database: database}
	state.setError(err)
	state.schema = state.readSchema("main")
	return state
}

// getScratchSession returns the session of p, which may write temporary tables from now on.
func (p *pastState) getScratchSession() *session {
	if !p.hasScratchSession && p.err == nil {
		p.engine.Close()
		scratch, err := p.database.OpenScratchSession(p.ctx)
		p.engine, p.hasScratchSession = scratch, true
		p.setError(err)
	}
	return p.session
}

func (p *pastState) close() { _ = p.database.Close() } // It has no file.

func (p *pastState) getTxid() chain.Txid { return p.pages.Position().Txid }

type locatedToken struct {
	sqlscript.Token
	offset int
}

func locateTokens(sql string) (tokens []locatedToken) {
	for offset, token := range sqlscript.LocateTokens(sql) {
		tokens = append(tokens, locatedToken{token, offset})
	}
	return tokens
}
