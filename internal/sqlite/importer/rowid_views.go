package importer

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// rowIDView is a view whose columns may hold the new rowids of table.
type rowIDView struct {
	table string
	// columns are in lower case. Without any, each column may hold them.
	columns []string
}

// rowIDViews is keyed by the lower-case name of a view.
type rowIDViews map[string]rowIDView

// listRowIDViews asks SQLite which views read new rowids, through any number of other views, and notes those in report.
func (r renumberedTables) listRowIDViews(c *connection, objects []schemaObject, report *adminapi.ImportReport) (rowIDViews, error) {
	views, definitions := rowIDViews{}, map[string]tokenList{}
	for _, object := range objects {
		if object.kind == "view" {
			definitions[strings.ToLower(object.name)] = slices.Collect(sqlscript.ScanTokens(object.sql))
		}
	}
	for _, object := range objects {
		if object.kind != "view" {
			continue
		}
		name, query := strings.ToLower(object.name), "SELECT * FROM main."+sqlite3.QuoteIdentifier(object.name)
		var compileError error
		table, err := r.findReadRowIDs(c, func() { compileError = c.compileStatement(query) })
		if err != nil {
			return nil, err
		}
		if compileError != nil { // It may call a function of the application.
			if table = r.findNamedRowIDs(expandView(name, definitions)); table != "" {
				views[name] = rowIDView{table: table}
			}
		} else if table != "" {
			columns, err := r.listRowIDColumns(c, query, expandView(name, definitions))
			if err != nil {
				return nil, err
			} else if len(columns) > 0 {
				views[name] = rowIDView{table: table, columns: columns}
			}
		}
		if table != "" {
			report.Differences = append(report.Differences, newNote("new_rowids",
				"%s reads the rowids of table %q, but the dump gives its rows new ones; to keep them, %s", object, table, rowIDRemedy))
		}
	}
	return views, nil
}

// expandView returns the definitions of the view name and of the views that it names, directly or not.
func expandView(name string, definitions map[string]tokenList) tokenList {
	tokens, isIncluded := slices.Clone(definitions[name]), map[string]bool{name: true}
	for index := 0; index < len(tokens); index++ {
		if other := tokens[index].Name(); !isIncluded[other] {
			tokens, isIncluded[other] = append(tokens, definitions[other]...), true
		}
	}
	return tokens
}

func (l tokenList) hasName(names []string) bool {
	return slices.ContainsFunc(l, func(token sqlscript.Token) bool { return slices.Contains(names, token.Name()) })
}

// findNamedRowIDs returns a renumbered table that definition names together with its rowid, or "".
func (r renumberedTables) findNamedRowIDs(definition tokenList) string {
	for _, token := range definition {
		if names := r[token.Name()]; len(names) > 0 && definition.hasName(names) {
			return token.Name()
		}
	}
	return ""
}

// listRowIDColumns omits the columns of query that SQLite traces to something else than a new rowid.
func (r renumberedTables) listRowIDColumns(c *connection, query string, definition tokenList) (columns []string, err error) {
	statement, _, err := c.Prepare(query)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, statement.Close()) }()
	// SQLite traces only one operand of a compound query.
	isCompound := definition.hasName([]string{"union", "intersect", "except"})
	for index := range statement.ColumnCount() {
		origin := strings.ToLower(statement.ColumnOriginName(index))
		_, isRenumbered := r[strings.ToLower(statement.ColumnTableName(index))]
		if isCompound || origin == "" || origin == "rowid" && isRenumbered {
			columns = append(columns, strings.ToLower(statement.ColumnName(index)))
		}
	}
	return columns, nil
}

// findUsedRowIDs returns a table whose new rowids statement, a write in a trigger on triggerTable, takes from a view, or "".
func (v rowIDViews) findUsedRowIDs(statement tokenList, triggerTable string) string {
	selectsAll := false
	for index, token := range statement {
		selectsAll = selectsAll || token.Is("*") && statement.get(index-1).Is("select", "distinct", "all", ",", ".")
	}
	for index, token := range statement {
		view, isView := v[token.Name()]
		if isView && (view.columns == nil || selectsAll || statement.get(index-1).Is("in") || statement.hasName(view.columns)) {
			return view.table
		}
		view, isView = v[triggerTable]
		isOfTriggerRow := isView && statement.get(index-2).Is("new", "old") && statement.get(index-1).Is(".")
		if isOfTriggerRow && (view.columns == nil || slices.Contains(view.columns, token.Name())) && statement.isUsedAsData(index, view.table) {
			return view.table
		}
	}
	return ""
}
