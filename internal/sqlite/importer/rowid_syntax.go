package importer

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// rowIDNames each mean a table's rowid, unless it has a column of that name.
var rowIDNames = []string{"rowid", "_rowid_", "oid"}

const contentOption = "content"

// tokenList is SQL that SQLite has accepted.
type tokenList []sqlscript.Token

// get returns an empty token for an index outside the list.
func (l tokenList) get(index int) sqlscript.Token {
	if index < 0 || index >= len(l) {
		return ""
	}
	return l[index]
}

// listStatedRowIDNames returns those of rowIDNames that are in the column list of an INSERT.
func listStatedRowIDNames(insert string) (names []string) {
	isInColumnList := false
	for token := range sqlscript.ScanTokens(insert) {
		switch {
		case token.Is(")", "values", "select"):
			return names
		case token.Is("("):
			isInColumnList = true
		case isInColumnList && slices.Contains(rowIDNames, token.Name()):
			names = append(names, token.Name())
		}
	}
	return names
}

// isContentless recognises an empty content option of FTS5, which accepts any prefix of an option's name.
func isContentless(definition string) bool {
	tokens := tokenList(slices.Collect(sqlscript.ScanTokens(definition)))
	for index, token := range tokens {
		if token.Is("=") && strings.HasPrefix(contentOption, tokens.get(index-1).Name()) && tokens.get(index+1).Name() == "" {
			return true
		}
	}
	return false
}

// namesRowIDOf reports whether definition has a token that may mean a rowid of one of tables, whose names are in lower case.
// A view has no rowid, so a definition reaches that of a table only by naming the table, or through last_insert_rowid.
func namesRowIDOf(definition string, tables map[string]bool) bool {
	var namesRowID, namesTable bool
	for token := range sqlscript.ScanTokens(definition) {
		name := token.Name()
		if name == "last_insert_rowid" {
			return true
		}
		namesRowID, namesTable = namesRowID || slices.Contains(rowIDNames, name), namesTable || tables[name]
	}
	return namesRowID && namesTable
}
