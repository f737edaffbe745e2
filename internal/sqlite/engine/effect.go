package engine

import "strings"

// Effect is what a statement may do, judged by its first word.
type Effect uint8

// The effects. Text that is not recognized counts as a write.
const (
	EffectWrite  Effect = iota
	EffectRead          // SELECT, VALUES or EXPLAIN
	EffectBegin         // BEGIN or SAVEPOINT
	EffectFinish        // COMMIT, END, RELEASE or ROLLBACK
)

var effects = map[string]Effect{
	"select": EffectRead, "values": EffectRead, "explain": EffectRead, "begin": EffectBegin, "savepoint": EffectBegin,
	"commit": EffectFinish, "end": EffectFinish, "release": EffectFinish, "rollback": EffectFinish,
}

// ClassifyStatement returns the effect of the first statement of sql without compiling it.
func ClassifyStatement(sql string) Effect { return effects[findVerb(sql)] }

// IsRollback reports whether the first statement of sql is a ROLLBACK.
func IsRollback(sql string) bool { return findVerb(sql) == "rollback" }

// findVerb returns the lower-case first word of the first statement of sql that is not part of a WITH clause.
func findVerb(sql string) string {
	token, rest := cutToken(skipSeparators(sql))
	if !isWord(token, "with") {
		return strings.ToLower(token)
	}
	// The clause ends at the first closing parenthesis that is followed by neither AS nor a comma.
	for depth := 0; token != ""; {
		switch token, rest = cutToken(rest); token {
		case "(":
			depth++
		case ")":
			depth--
			if next, _ := cutToken(rest); depth == 0 && next != "," && !isWord(next, "as") {
				return strings.ToLower(next)
			}
		}
	}
	return ""
}

// isAlterColumn reports whether sql starts with "ALTER TABLE [schema.]name ALTER".
func isAlterColumn(sql string) bool {
	if findVerb(sql) != "alter" {
		return false
	}
	token, rest := "", skipSeparators(sql)
	for range 4 { // up to the token after the first name
		token, rest = cutToken(rest)
	}
	if token == "." {
		_, rest = cutToken(rest)
		token, _ = cutToken(rest)
	}
	return isWord(token, "alter")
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
