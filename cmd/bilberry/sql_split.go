package main

import (
	"regexp"
	"strings"
)

var (
	// sqlTokenPattern matches a comment, a quoted token, a word or any other
	// character. An unterminated comment or quote extends to the end.
	sqlTokenPattern = regexp.MustCompile(`(?s)--[^\n]*|/\*.*?(?:\*/|$)|'[^']*'?|"[^"]*"?|\x60[^\x60]*\x60?|\[[^\]]*\]?|\w+|[^\s\x{FEFF}]`)
	triggerPattern  = regexp.MustCompile(`(?i)^(explain )?create (temp |temporary )?trigger\b`)
)

// splitStatements splits script at the semicolons that end a statement, by the rule of
// sqlite3_complete. Invalid text is kept for SQLite to report. isComplete is false if
// the last statement has no such semicolon, or a comment is open.
func splitStatements(script string) (statements []string, isComplete bool) {
	var tokens []string
	start, isInsideComment := 0, false
	for _, span := range sqlTokenPattern.FindAllStringIndex(script, -1) {
		switch token := script[span[0]:span[1]]; {
		case strings.HasPrefix(token, "/*"):
			isInsideComment = !strings.HasSuffix(token[2:], "*/")
		case strings.HasPrefix(token, "--") || (token == ";" && len(tokens) == 0):
		case token == ";" && !isInsideTrigger(tokens):
			statements, tokens = append(statements, script[start:span[0]]), tokens[:0]
		default:
			if len(tokens) == 0 {
				start = span[0]
			}
			tokens = append(tokens, token)
		}
	}
	if len(tokens) > 0 {
		return append(statements, script[start:]), false
	}
	return statements, !isInsideComment
}

// isInsideTrigger reports whether tokens start a CREATE TRIGGER statement and lack its final "; END".
func isInsideTrigger(tokens []string) bool {
	return triggerPattern.MatchString(strings.Join(tokens[:min(len(tokens), 4)], " ")) &&
		!strings.EqualFold(strings.Join(tokens[len(tokens)-2:], ""), ";end")
}
