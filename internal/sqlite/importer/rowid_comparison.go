package importer

import (
	"slices"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// comparisonTokens form the operators that compare a value with others.
var comparisonTokens = []string{"=", "!", "<", ">", "is", "not", "in", "between"}

// operandDelimiters end an operand outside parentheses.
var operandDelimiters = []string{",", "and", "or", "where", "on", "when", "then", "else", "join", "left", "inner",
	"cross", "select", "from", "as", "having", "group", "order", "limit", "union", "intersect", "except"}

// findStoredOperand returns what the expression around the rowid at index is compared with, if that may hold a former rowid.
// Otherwise the result is nil.
func (l tokenList) findStoredOperand(index int) tokenList {
	clause := l.findClause(index)
	if l.get(clause).Is("set") {
		return nil // Its "=" may be an assignment.
	}
	delimiters := slices.Concat(operandDelimiters, comparisonTokens)
	// Each round continues outside the next parentheses, such as those of a function or CAST.
	for start, end := index, index; start > clause; end = l.findOperandEnd(start+1, 1, nil) {
		operand := l.readOperand(l.findOperandEnd(end+1, 1, delimiters), 1)
		if operand == nil {
			operand = l.readOperand(l.findOperandEnd(start-1, -1, delimiters), -1)
		}
		if operand.mayBeStoredRowID() {
			return operand
		} else if operand != nil {
			break
		}
		start = l.findOpeningParenthesis(start - 1)
	}
	return nil
}

// mayBeStoredRowID reports whether l, or an element of the list or the arguments that it consists of,
// reads a column and takes its value from no rowid.
func (l tokenList) mayBeStoredRowID() bool {
	opening := l.findOpeningParenthesis(len(l) - 2)
	if l.get(len(l)-1).Is(")") && (opening == 0 || opening == 1) && !l.get(opening+1).Is("select", "with") {
		for start := opening + 1; start < len(l); {
			end := l.findOperandEnd(start, 1, []string{",", "as"})
			if isTypeName := l[start-1].Is("as"); !isTypeName && l[start:end].mayBeStoredRowID() {
				return true
			}
			start = end + 1
		}
		return false
	}
	for offset, token := range l {
		isRowID := slices.Contains(rowIDNames, token.Name()) || token.Is("last_insert_rowid")
		if isRowID && !l.get(l.findClause(offset)).Is("where", "on", "by") {
			return false
		}
	}
	return slices.ContainsFunc(l, mayNameColumn)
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
	end := l.findOperandEnd(first, step, operandDelimiters)
	if step < 0 {
		return l[end+1 : first+1]
	}
	return l[first:end]
}

// findOperandEnd returns the first index from index on, in the direction of step, that has one of delimiters
// outside parentheses and CASE, or is outside those that enclose index.
func (l tokenList) findOperandEnd(index, step int, delimiters []string) int {
	for depth := 0; l.get(index) != ""; index += step {
		if l.get(index - 1).Is(".") {
			continue // A qualified name may be a keyword.
		}
		if l[index].Is("(", "case") {
			depth += step
		} else if l[index].Is(")", "end") {
			depth -= step
		}
		if depth < 0 || depth == 0 && l[index].Is(delimiters...) {
			break
		}
	}
	return index
}

// mayNameColumn is false for an operator or a literal.
func mayNameColumn(token sqlscript.Token) bool {
	first := token[0]
	isName := first|0x20 >= 'a' && first|0x20 <= 'z' || first >= 0x80 || slices.Contains([]byte("_\"`["), first)
	return isName && !token.Is("null")
}
