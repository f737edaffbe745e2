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

// scanTrigger omits the tokens that would be taken for a table or a clause: "main." and the FROM of IS DISTINCT FROM.
func scanTrigger(definition string) (kept tokenList) {
	tokens := tokenList(slices.Collect(sqlscript.ScanTokens(definition)))
	for index := 0; index < len(tokens); index++ {
		switch token := tokens[index]; {
		case token.Name() == "main" && tokens.get(index+1).Is(".") && !slices.Contains(rowIDNames, tokens.get(index+2).Name()):
			index++
		case !token.Is("from") || !tokens.get(index-1).Is("distinct"):
			kept = append(kept, token)
		}
	}
	return kept
}

// splitTriggerBody returns the statements between BEGIN and END. It does not ask SQLite,
// which cannot compile any trigger of a table while one of them calls an application's function.
func splitTriggerBody(definition string) (statements []tokenList) {
	tokens := scanTrigger(definition)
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

// findClause returns the index of the keyword that starts the innermost clause around index, or -1.
func (l tokenList) findClause(index int) int {
	for depth := 0; index >= 0; index-- {
		switch token := l[index]; {
		case token.Is(")"):
			depth++
		case token.Is("("):
			depth = max(depth-1, 0)
		case depth == 0 && token.Is("select", "from", "where", "on", "by", "having", "limit", "set", "values", "into"):
			return index
		}
	}
	return -1
}

// listJoinedTables returns the tables in the FROM clause of the query or UPDATE that starts at index.
func (l tokenList) listJoinedTables(index int) (tables []string) {
	for depth := 0; index < len(l) && depth >= 0; index++ {
		switch token := l[index]; {
		case token.Is("("):
			depth++
		case token.Is(")"):
			depth--
		case depth == 0 && token.Is("union", "intersect", "except"):
			return tables
		case depth == 0 && token.Is("from", "join", ",") && l.get(l.findClause(index)).Is("from", "on"):
			tables = append(tables, l.get(l.skipTokens(index+1, "(")).Name())
		}
	}
	return tables
}

// findQueryStart returns the index of the SELECT of the innermost query around index, or 0.
func (l tokenList) findQueryStart(index int) int {
	for index >= 0 && !l[index].Is("select") {
		index = l.findClause(index - 1)
	}
	return max(index, 0)
}

// skipTokens returns the first index from start whose token is none of words.
func (l tokenList) skipTokens(start int, words ...string) int {
	for l.get(start).Is(words...) {
		start++
	}
	return start
}

// resolveAlias returns the table that name stands for, or name if it is no alias. The search begins at start.
func (l tokenList) resolveAlias(name string, start int) string {
	for offset := range l {
		index := (start + offset) % len(l)
		if !l[index].Is("from", "join", ",") {
			continue
		}
		tableIndex := l.skipTokens(index+1, "(")
		table, alias := l.get(tableIndex), l.get(l.skipTokens(tableIndex+1, ")", "as"))
		if alias.Name() == name && !table.Is("select") && l.get(l.findClause(index)).Is("from", "on") {
			return table.Name()
		}
	}
	return name
}

// listRowIDSources returns the tables to which the name at index may belong, unless its use does not depend on its value.
func (l tokenList) listRowIDSources(index int, triggerTable string) []string {
	qualifier, queryStart := l.get(index-2).Name(), l.findQueryStart(index)
	switch clause, isQualified := l.get(l.findClause(index)), l.get(index-1).Is("."); {
	case isQualified && l.isCounted(index-2) && l.get(index+1).Is(")"):
		return nil
	case isQualified && (qualifier == "new" || qualifier == "old"):
		return []string{triggerTable}
	case isQualified && qualifier == "excluded":
		return []string{l.findWrittenTable()}
	case isQualified && clause.Is("by"):
		return nil // New rowids keep the order of the rows.
	case isQualified:
		return []string{l.resolveAlias(qualifier, queryStart)}
	case l.get(index - 1).Is("as"), l.isCounted(index), strings.HasPrefix(string(l[index]), "'"):
		return nil
	case clause.Is("select"):
		return l.listJoinedTables(queryStart)
	case clause.Is("where") && l.findStoredOperand(index) != nil:
		tables := l.listJoinedTables(queryStart)
		if !l[queryStart].Is("select") {
			tables = append(tables, l.findWrittenTable())
		}
		// In a join, oid is more likely an ordinary column.
		if len(tables) == 1 || l[index].Name() != "oid" {
			return tables
		}
	case clause.Is("set"):
		return append([]string{l.findWrittenTable()}, l.listJoinedTables(0)...)
	}
	return nil
}

// isCounted reports whether index starts the argument of count().
func (l tokenList) isCounted(index int) bool {
	if l.get(index - 1).Is("distinct") {
		index--
	}
	return l.get(index-2).Is("count") && l.get(index-1).Is("(")
}

// isTriggerRowCondition reports whether the name at index is the first rowid of "table.rowid = new.rowid" in a condition,
// in either order, or of the same with old. table is that of the trigger, and names are those of its rowid.
func (l tokenList) isTriggerRowCondition(index int, table string, names []string) bool {
	return l.get(index-3).Is("where", "and", "on") && l.get(index-1).Is(".") && l.get(index+1).Is("=") && l.get(index+3).Is(".") &&
		l.get(index-2).Is("new", "old") != l.get(index+2).Is("new", "old") &&
		slices.Contains(names, l.get(index+4).Name()) && slices.Contains(l.listRowIDSources(index+4, table), table)
}

// isUsedAsData is false if the rowid of table at index only selects the rows of that table which the statement writes.
func (l tokenList) isUsedAsData(index int, table string) bool {
	return table != l.findWrittenTable() || l.get(l.findClause(index)).Is("set", "values") || l.isInWrittenResult(index)
}

// isInWrittenResult reports whether index is in a result column of a query that provides values, and not a condition.
func (l tokenList) isInWrittenResult(index int) bool {
	for index >= 0 {
		startsTable := l.get(index).Is("(") && l.get(index-1).Is("join", ",", "as", "materialized")
		isExistenceTest := l.get(index - 1).Is("exists")
		index = l.findClause(index)
		// A joined query may follow an ON clause, and the common table of an INSERT follows INTO.
		providesValues := l.get(index).Is("select", "from", "set", "values") || startsTable && l.get(index).Is("on", "into")
		if isExistenceTest || !providesValues {
			return false
		}
		index = l.findOpeningParenthesis(index)
	}
	return true
}

// findOpeningParenthesis returns the index of the innermost parenthesis that is open at index, or -1.
func (l tokenList) findOpeningParenthesis(index int) int {
	for depth := 0; index >= 0; index-- {
		if l[index].Is(")") {
			depth++
		} else if l[index].Is("(") {
			if depth--; depth < 0 {
				break
			}
		}
	}
	return index
}

// findComparisonEnd returns the index of the last token of "rowid = new.rowid" if that starts at index, or -1.
// It also accepts old and the other comparison operators. names are those of the table's rowid.
func (l tokenList) findComparisonEnd(index int, names []string) int {
	next := index + 1
	for l.get(next).Is("=", "!", "<", ">") {
		next++
	}
	if next > index+1 && l.get(next).Is("new", "old") && l.get(next+1).Is(".") && slices.Contains(names, l.get(next+2).Name()) {
		return next + 2
	}
	return -1
}

// onlyLooksUpRow reports whether the name at index ends "FROM table WHERE rowid = new.rowid", or the same with old,
// and the statement has no other of names, which are those of the table's rowid.
func (l tokenList) onlyLooksUpRow(index int, table string, names []string) bool {
	isRowID := func(token sqlscript.Token) bool { return slices.Contains(names, token.Name()) }
	isLookup := l.get(index-7).Is("from") && l.get(index-6).Name() == table && l.get(index-5).Is("where") &&
		isRowID(l.get(index-4)) && l.get(index-3).Is("=") && l.get(index-1).Is(".")
	return isLookup && !slices.ContainsFunc(l[:index-4], isRowID) && !slices.ContainsFunc(l[index+1:], isRowID)
}
