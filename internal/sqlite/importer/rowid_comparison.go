package importer

import (
	"slices"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// comparisonTokens form the operators that compare a value with others.
var comparisonTokens = []string{"=", "!", "<", ">", "is", "not", "in", "between"}

// findStoredOperand returns what the rowid at index is compared with, if that reads a column
// and takes its value from no rowid. Such a column holds former rowids. Otherwise the result is nil.
func (l tokenList) findStoredOperand(index int) tokenList {
	if l.get(l.findClause(index)).Is("set") {
		return nil // Its "=" may be an assignment.
	}
	start := index
	if l.get(index - 1).Is(".") {
		start -= 2
	}
	operand := l.readOperand(index+1, 1)
	if operand == nil {
		operand = l.readOperand(start-1, -1)
	}
	for offset, token := range operand {
		isRowID := slices.Contains(rowIDNames, token.Name()) || token.Is("last_insert_rowid")
		if isRowID && !operand.get(operand.findClause(offset)).Is("where", "on", "by") {
			return nil
		}
	}
	if !slices.ContainsFunc(operand, mayNameColumn) {
		return nil
	}
	return operand
}

// readOperand returns the operand beyond the comparison operator at index, or nil. step is 1 to read forward and -1 backward.
func (l tokenList) readOperand(index, step int) tokenList {
	first := index
	for l.get(first).Is(comparisonTokens...) {
		first += step
	}
	if first == index {
		return nil
	}
	end := first
	for depth := 0; l.get(end) != ""; end += step {
		if l.get(end - 1).Is(".") {
			continue // A qualified name may be a keyword.
		}
		if l[end].Is("(", "case") {
			depth += step
		} else if l[end].Is(")", "end") {
			depth -= step
		}
		if depth < 0 || depth == 0 && l[end].Is(",", "and", "or", "where", "on", "when", "then", "else", "join", "left", "inner",
			"cross", "select", "from", "as", "having", "group", "order", "limit", "union", "intersect", "except") {
			break
		}
	}
	if step < 0 {
		return l[end+1 : first+1]
	}
	return l[first:end]
}

// mayNameColumn is false for an operator or a literal.
func mayNameColumn(token sqlscript.Token) bool {
	first := token[0]
	isName := first|0x20 >= 'a' && first|0x20 <= 'z' || first >= 0x80 || slices.Contains([]byte("_\"`["), first)
	return isName && !token.Is("null")
}
