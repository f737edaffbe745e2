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

// splitTriggerBody returns the statements between BEGIN and END. It does not ask SQLite,
// which cannot compile any trigger of a table while one of them calls an application's function.
func splitTriggerBody(definition string) (statements []tokenList) {
	tokens := tokenList(slices.Collect(sqlscript.ScanTokens(definition)))
	start := -1
	for index, token := range tokens {
		switch {
		case start < 0 && token.Is("begin") && tokens.get(index+1).Is("insert", "replace", "update", "delete", "select", "with", "values"):
			start = index + 1
		case start >= 0 && token.Is(";"):
			statements, start = append(statements, tokens[start:index]), index+1
		}
	}
	return statements
}

// findWrittenTable returns the target of a statement in a trigger, or "" for a query.
func (l tokenList) findWrittenTable() string {
	if !l.get(0).Is("insert", "replace", "update", "delete") {
		return ""
	}
	index := 1
	if l.get(index).Is("or") {
		index += 2
	}
	if l.get(index).Is("into", "from") {
		index++
	}
	return l.get(index).Name()
}

// findRowIDSource returns the table that qualifies or selects the name at index, or "".
func (l tokenList) findRowIDSource(index int, triggerTable string) string {
	switch qualifier := l.get(index - 2).Name(); {
	case l.get(index - 1).Is("select"):
		if offset := slices.IndexFunc(l[index:], func(token sqlscript.Token) bool { return token.Is("from") }); offset >= 0 {
			return l.get(index + offset + 1).Name()
		}
		return ""
	case !l.get(index - 1).Is("."):
		return ""
	case qualifier == "new" || qualifier == "old":
		return strings.ToLower(triggerTable)
	default:
		return qualifier
	}
}

// onlyLooksUpRow reports whether the name at index ends "FROM table WHERE rowid = new.rowid", or the same with old,
// and the statement has no other of names, which are those of the table's rowid.
func (l tokenList) onlyLooksUpRow(index int, table string, names []string) bool {
	isRowID := func(token sqlscript.Token) bool { return slices.Contains(names, token.Name()) }
	isLookup := l.get(index-7).Is("from") && l.get(index-6).Name() == table && l.get(index-5).Is("where") &&
		isRowID(l.get(index-4)) && l.get(index-3).Is("=") && l.get(index-1).Is(".")
	return isLookup && !slices.ContainsFunc(l[:index-4], isRowID) && !slices.ContainsFunc(l[index+1:], isRowID)
}
