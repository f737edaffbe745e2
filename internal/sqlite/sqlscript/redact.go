package sqlscript

import "strings"

// RedactLiterals returns sql without comments, with one space for any white space, and with ? for each string or blob.
// It keeps a quoted text where SQLite takes that for the name of a table or another object.
// With allowsDoubleQuotedStrings, only the schema would tell any other text in double quotes from a string, so it becomes "?".
func RedactLiterals(sql string, allowsDoubleQuotedStrings bool) string {
	var redacted strings.Builder
	var previous, beforePrevious Token
	end := 0
	for offset, token := range LocateTokens(sql) {
		if offset > end && end > 0 {
			redacted.WriteByte(' ')
		}
		isName := previous.Is("table", "into", "update", "join", "exists", "index", "view", "trigger", "column", "to", "pragma", ".") ||
			previous.Is("from") && !beforePrevious.Is("distinct") || beforePrevious.Is("or") && previous.Is("rollback", "abort", "replace", "fail", "ignore")
		end = offset + len(token)
		switch {
		case token[0] == '\'' && !isName:
			redacted.WriteByte('?')
		case token[0] == '"' && allowsDoubleQuotedStrings && !isName && !previous.Is("set", "as") && !strings.HasPrefix(sql[end:], "."):
			redacted.WriteString(`"?"`)
		default:
			redacted.WriteString(string(token))
		}
		previous, beforePrevious = token, previous
	}
	return redacted.String()
}
