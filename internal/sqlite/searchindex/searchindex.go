// Package searchindex compares the logical contents of FTS5 and R-tree tables, whose shadow tables
// depend on the order of the writes. See journal/search-index-proofs.md.
package searchindex

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// Query passes each row of sql to visit, in a session that may write temporary tables.
// It keeps its first error for its owner, and skips all statements after that.
type Query = func(sql string, visit func(row []engine.Value), arguments ...engine.Value)

// RowVisitor is an engine.RowWriter that passes each row to a function, which must not keep it.
type RowVisitor func(row []engine.Value)

// WriteColumns ignores the columns.
func (RowVisitor) WriteColumns([]engine.Column) error { return nil }

// WriteRow calls v.
func (v RowVisitor) WriteRow(row []engine.Value) error {
	v(row)
	return nil
}

// Table is an FTS5 or R-tree table of a session.
type Table struct {
	// Columns has the quoted names of the columns that are not hidden.
	Columns []string

	query          Query
	database, name string
	module         *sqlscript.VirtualTable
}

// Open describes the table name of the main database.
func Open(query Query, name string, module *sqlscript.VirtualTable) *Table {
	t := &Table{query: query, database: "main", name: name, module: module}
	query("SELECT name FROM builtin.pragma_table_info(?, 'main')", func(row []engine.Value) {
		t.Columns = append(t.Columns, sqlite3.QuoteIdentifier(string(row[0].Bytes)))
	}, engine.Value{Type: engine.Text, Bytes: []byte(name)})
	return t
}

// GetName returns the qualified name of t.
func (t *Table) GetName() string { return t.database + "." + sqlite3.QuoteIdentifier(t.name) }

func (t *Table) execute(sql string) { t.query(sql, func([]engine.Value) {}) }

// HasRows reports whether SQL reads the values of t from t itself.
func (t *Table) HasRows() bool {
	storage := t.module.GetStorage()
	return storage == sqlscript.StoredText || storage == sqlscript.SpatialIndex
}

// CreateScratch creates the empty temporary table name, which stores its rows, and has the checksums that t would have with them.
func (t *Table) CreateScratch(name string) *Table {
	var arguments []string
	for _, argument := range t.module.Arguments {
		if argument.Option != "prefix" && !strings.HasPrefix(argument.Option, "content") {
			arguments = append(arguments, argument.Text)
		}
	}
	scratch := *t
	scratch.database, scratch.name = "temp", name
	t.execute("CREATE VIRTUAL TABLE " + scratch.GetName() + " USING " + t.module.Module + "(" + strings.Join(arguments, ", ") + ")")
	return &scratch
}

// DropScratch drops a result of CreateScratch.
func (t *Table) DropScratch() { t.execute("DROP TABLE temp." + sqlite3.QuoteIdentifier(t.name)) }

// maxFilteredRowIDs bounds the parameter with which SQLite selects entries.
const maxFilteredRowIDs = 50_000

// VisitEntries passes a hash of each entry of t to visit: of each row if HasRows, and otherwise of each occurrence of
// a term, which reads the whole index. If rowIDs is not nil, it may omit the entries of other rows.
func (t *Table) VisitEntries(rowIDs []int64, visit func(rowID int64, hash uint64)) {
	var filter string
	var arguments []engine.Value
	if rowIDs != nil && len(rowIDs) <= maxFilteredRowIDs {
		encoded, _ := json.Marshal(rowIDs) // Integers have no error.
		filter, arguments = " IN (SELECT value FROM builtin.json_each(?))", []engine.Value{{Type: engine.Text, Bytes: encoded}}
	}
	var buffer []byte
	visitTable := func(table, rowID string, columns ...string) {
		sql := "SELECT " + rowID + ", " + strings.Join(columns, ", ") + " FROM " + table
		if filter != "" {
			sql += " WHERE " + rowID + filter
		}
		t.query(sql, func(row []engine.Value) {
			buffer = appendValues(buffer[:0], row[1:])
			visit(row[0].Integer, xxh3.Hash(buffer))
		}, arguments...)
	}
	switch {
	case len(t.Columns) == 0: // Open has failed.
		return
	case t.module.GetStorage() == sqlscript.SpatialIndex:
		visitTable(t.GetName(), t.Columns[0], t.Columns...)
		return
	case t.HasRows():
		visitTable(t.GetName(), "rowid", t.Columns...)
		return
	}
	const terms = `temp."bilberry terms"`
	t.execute("CREATE VIRTUAL TABLE " + terms + " USING fts5vocab(" + t.database + ", " + sqlite3.QuoteIdentifier(t.name) + ", instance)")
	visitTable(terms, "doc", "CAST(term AS BLOB)", "col", `"offset"`)
	t.execute("DROP TABLE " + terms)
	suffixes := t.module.ListShadowSuffixes()
	if slices.Contains(suffixes, "docsize") {
		visitTable(t.database+"."+sqlite3.QuoteIdentifier(t.name+"_docsize"), "id", "sz")
	}
	if slices.Contains(suffixes, "content") {
		visitTable(t.GetName(), "rowid", t.listUnindexedColumns()...)
	}
}

func (t *Table) listUnindexedColumns() (names []string) {
	columns := slices.DeleteFunc(slices.Clone(t.module.Arguments), func(argument sqlscript.Argument) bool { return argument.Option != "" })
	for index, column := range columns {
		if column.IsUnindexed() {
			names = append(names, t.Columns[index])
		}
	}
	return names
}

func appendValues(buffer []byte, values []engine.Value) []byte {
	for _, value := range values {
		switch buffer = append(buffer, byte(value.Type)); value.Type {
		case engine.Integer:
			buffer = binary.AppendVarint(buffer, value.Integer)
		case engine.Float:
			buffer = binary.AppendUvarint(buffer, math.Float64bits(value.Float))
		case engine.Text, engine.Blob:
			buffer = append(binary.AppendUvarint(buffer, uint64(len(value.Bytes))), value.Bytes...)
		}
	}
	return buffer
}

// HashEntry returns what an entry of VisitEntries adds to a checksum.
func HashEntry(rowID int64, hash uint64) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(rowID))
	return xxh3.HashSeed(encoded[:], hash)
}

// ComputeChecksum returns the sum of all entries.
func (t *Table) ComputeChecksum() (checksum uint64) {
	t.VisitEntries(nil, func(rowID int64, hash uint64) { checksum += HashEntry(rowID, hash) })
	return checksum
}

// BuildContentValues returns the rowid and the columns that a rebuild of t reads from the content row alias.
func (t *Table) BuildContentValues(alias string) string {
	rowID, hasOption := t.module.FindOption("content_rowid")
	if !hasOption {
		rowID = "rowid"
	}
	return alias + "." + strings.Join(append([]string{sqlite3.QuoteIdentifier(rowID)}, t.Columns...), ", "+alias+".")
}

// MatchesContent reports whether a rebuild would leave t, an FTS5 table with external content, as it is.
func (t *Table) MatchesContent() bool {
	content, _ := t.module.FindOption("content")
	scratch := t.CreateScratch("bilberry content")
	defer scratch.DropScratch()
	t.execute("INSERT INTO " + scratch.GetName() + "(rowid, " + strings.Join(t.Columns, ", ") + ") SELECT " + t.BuildContentValues("c") +
		" FROM main." + sqlite3.QuoteIdentifier(content) + " c")
	return scratch.ComputeChecksum() == t.ComputeChecksum()
}

// ExpandViews returns the folded names, with each token of the views among them. views has definitions by folded name.
func ExpandViews(names []string, views map[string]string) (expanded []string) {
	isListed := map[string]bool{}
	addName := func(name string) {
		if name = chain.FoldName(name); !isListed[name] {
			expanded, isListed[name] = append(expanded, name), true
		}
	}
	for _, name := range names {
		addName(name)
	}
	for position := 0; position < len(expanded); position++ {
		for token := range sqlscript.ScanTokens(views[expanded[position]]) {
			addName(token.Unquote())
		}
	}
	return expanded
}
