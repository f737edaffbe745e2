package engine

import "strings"

// Effect is what a statement may do, judged by its first word.
type Effect uint8

// The effects. Text that is not recognized counts as a write.
const (
	EffectWrite      Effect = iota
	EffectRead              // SELECT, VALUES or EXPLAIN
	EffectBegin             // BEGIN
	EffectCommit            // COMMIT or END
	EffectRollback          // ROLLBACK without TO
	EffectSavepoint         // SAVEPOINT, which may begin a transaction
	EffectRelease           // RELEASE, which may commit
	EffectRollbackTo        // ROLLBACK TO
)

var effects = []struct {
	verb   string
	effect Effect
}{
	{"select", EffectRead}, {"values", EffectRead}, {"explain", EffectRead}, {"begin", EffectBegin},
	{"commit", EffectCommit}, {"end", EffectCommit}, {"rollback", EffectRollback},
	{"savepoint", EffectSavepoint}, {"release", EffectRelease},
}

// IsEnd reports whether the statement ends a whole transaction.
func (e Effect) IsEnd() bool { return e == EffectCommit || e == EffectRollback }

// IsFinish reports whether the statement commits or rolls back a transaction or a savepoint.
func (e Effect) IsFinish() bool {
	return e.IsEnd() || e == EffectRelease || e == EffectRollbackTo
}

// ClassifyStatement returns the effect of the first statement of sql without compiling it.
func ClassifyStatement(sql string) Effect {
	verb := findVerb(sql)
	if isWord(verb, "rollback") && hasWord(sql, "to") {
		return EffectRollbackTo
	}
	for _, candidate := range effects {
		if isWord(verb, candidate.verb) {
			return candidate.effect
		}
	}
	return EffectWrite
}

// hasWord reports whether the unquoted word precedes the first semicolon of the first statement of sql.
func hasWord(sql, word string) bool {
	for token, rest := cutToken(skipSeparators(sql)); token != "" && token != ";"; token, rest = cutToken(rest) {
		if isWord(token, word) {
			return true
		}
	}
	return false
}

// hasCall reports whether sql has the unquoted word name before an opening parenthesis.
func hasCall(sql, name string) bool {
	previous := ""
	for token, rest := cutToken(sql); token != ""; token, rest = cutToken(rest) {
		if token == "(" && isWord(previous, name) {
			return true
		}
		previous = token
	}
	return false
}

// parseDroppedTable returns the unquoted name if sql starts with "DROP TABLE [IF EXISTS] [schema.]name".
// The authorizer cannot provide it: SQLite compiles IF EXISTS against a schema that may be outdated.
func parseDroppedTable(sql string) (name string, isDrop bool) {
	verb, rest := cutWord(skipSeparators(sql))
	if !isWord(verb, "drop") {
		return "", false
	}
	object, rest := cutWord(rest)
	first, after := cutToken(rest)
	if second, after := cutToken(after); isWord(first, "if") && isWord(second, "exists") {
		rest = after
	}
	name, _ = cutTableName(rest)
	return name, isWord(object, "table")
}

// parseRenamedTable returns the unquoted names if sql starts with "ALTER TABLE [schema.]name RENAME TO name".
func parseRenamedTable(sql string) (oldName, newName string, isRename bool) {
	oldName, action, rest := parseAlterTable(sql)
	preposition, rest := cutToken(rest)
	newName, _ = cutTableName(rest)
	return oldName, newName, isWord(action, "rename") && isWord(preposition, "to")
}

// parseAlterTable splits "ALTER TABLE [schema.]name action rest". The action is empty for any other statement.
func parseAlterTable(sql string) (name, action, rest string) {
	verb, rest := cutToken(skipSeparators(sql))
	if !isWord(verb, "alter") {
		return "", "", ""
	}
	_, rest = cutToken(rest)
	name, rest = cutTableName(rest)
	action, rest = cutToken(rest)
	return name, action, rest
}

// cutTableName returns the unquoted name of the "[schema.]name" that starts sql, and the text after it.
func cutTableName(sql string) (name, rest string) {
	name, rest = cutToken(sql)
	if next, after := cutToken(rest); next == "." {
		name, rest = cutToken(after)
	}
	if len(name) > 1 && !isWordByte(name[0]) {
		quote := name[len(name)-1:]
		name = strings.ReplaceAll(name[1:len(name)-1], quote+quote, quote)
	}
	return name, rest
}

// IsTransactionBegin reports whether sql is only a BEGIN statement.
func IsTransactionBegin(sql string) bool {
	verb, rest := cutWord(skipSeparators(sql))
	if !isWord(verb, "begin") {
		return false
	}
	if mode, after := cutWord(rest); isWord(mode, "immediate") || isWord(mode, "exclusive") {
		rest = after
	}
	mode, tail := cutDeferredBegin(cutWord(rest))
	return mode != beginNone && skipSeparators(tail) == ""
}

// IsTransactionEnd reports whether sql is only COMMIT, END or ROLLBACK, with an optional "TRANSACTION [name]".
func IsTransactionEnd(sql string) bool {
	tail, isEnd := cutTransactionEnd(sql)
	return isEnd && skipSeparators(tail) == ""
}

// cutTransactionEnd is IsTransactionEnd for the first statement of sql, and returns the text after it.
func cutTransactionEnd(sql string) (tail string, isEnd bool) {
	_, rest := cutToken(skipSeparators(sql))
	next, rest := cutToken(rest)
	if isWord(next, "transaction") {
		if next, rest = cutToken(rest); next != ";" {
			next, rest = cutToken(rest)
		}
	}
	return rest, (next == "" || next == ";") && ClassifyStatement(sql).IsEnd()
}

// findVerb returns the first word of the first statement of sql that is not part of a WITH clause.
func findVerb(sql string) string {
	token, rest := cutToken(skipSeparators(sql))
	if !isWord(token, "with") {
		return token
	}
	// The clause ends at the first closing parenthesis that is followed by neither AS nor a comma.
	for depth := 0; token != ""; {
		switch token, rest = cutToken(rest); token {
		case "(":
			depth++
		case ")":
			depth--
			if next, _ := cutToken(rest); depth == 0 && next != "," && !isWord(next, "as") {
				return next
			}
		}
	}
	return ""
}

// isFullReindex reports whether the first statement of sql is REINDEX without a name.
func isFullReindex(sql string) bool {
	verb, rest := cutToken(skipSeparators(sql))
	next, _ := cutToken(rest)
	return isWord(verb, "reindex") && (next == "" || next == ";")
}

// isAlterColumn reports whether sql starts with "ALTER TABLE [schema.]name ALTER".
func isAlterColumn(sql string) bool {
	_, action, _ := parseAlterTable(sql)
	return isWord(action, "alter")
}

// cutToken returns the word, quoted token or single character that follows white space and comments,
// and the text after it. The token is empty at the end of sql.
func cutToken(sql string) (token, rest string) {
	if token, rest = cutWord(sql); token != "" || rest == "" {
		return token, rest
	}
	index := strings.IndexByte("'\"`[", rest[0])
	if index < 0 {
		return rest[:1], rest[1:]
	}
	closingQuote := "'\"`]"[index : index+1]
	_, after, _ := strings.Cut(rest[1:], closingQuote)
	for closingQuote != "]" && strings.HasPrefix(after, closingQuote) { // a doubled quote is an escape
		_, after, _ = strings.Cut(after[1:], closingQuote)
	}
	return rest[:len(rest)-len(after)], after
}
