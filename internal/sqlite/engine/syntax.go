package engine

import "strings"

// keyword classifies a statement by its first word.
type keyword int

const (
	keywordOther  keyword = iota
	keywordChange         // INSERT, UPDATE, DELETE or REPLACE
	keywordWith
	keywordBegin
	keywordExplain
	keywordPragma
	keywordVacuum
	keywordSchema // CREATE, DROP, ALTER, ANALYZE or REINDEX
)

var keywords = []struct {
	word    string
	keyword keyword
}{
	{"insert", keywordChange}, {"update", keywordChange}, {"delete", keywordChange}, {"replace", keywordChange},
	{"with", keywordWith}, {"begin", keywordBegin}, {"explain", keywordExplain}, {"pragma", keywordPragma},
	{"vacuum", keywordVacuum}, {"create", keywordSchema}, {"drop", keywordSchema}, {"alter", keywordSchema},
	{"analyze", keywordSchema}, {"reindex", keywordSchema},
}

// beginMode is the kind of transaction that a BEGIN statement starts.
type beginMode int

const (
	beginNone     beginMode = iota // not a BEGIN statement, or a form that is left to SQLite
	beginDeferred                  // BEGIN [DEFERRED] [TRANSACTION]
	beginReadOnly                  // the same, followed by libSQL's READONLY
	beginWrite                     // BEGIN IMMEDIATE or BEGIN EXCLUSIVE
)

// parsePrefix classifies the first statement of sql without compiling it.
func parsePrefix(sql string) (keyword, beginMode) {
	word, rest := cutWord(skipSeparators(sql))
	for _, candidate := range keywords {
		if !isWord(word, candidate.word) {
			continue
		}
		if candidate.keyword == keywordBegin {
			return keywordBegin, parseBeginMode(rest)
		}
		return candidate.keyword, beginNone
	}
	return keywordOther, beginNone
}

func parseBeginMode(sql string) beginMode {
	word, rest := cutWord(sql)
	if isWord(word, "immediate") || isWord(word, "exclusive") {
		return beginWrite
	}
	mode, _ := cutDeferredBegin(word, rest)
	return mode
}

// cutDeferredBegin parses a deferred BEGIN statement from any of its words
// onward, and returns its mode and the text after it.
func cutDeferredBegin(word, rest string) (beginMode, string) {
	for _, optional := range []string{"deferred", "transaction"} {
		if isWord(word, optional) {
			word, rest = cutWord(rest)
		}
	}
	mode := beginDeferred
	if isWord(word, "readonly") {
		mode = beginReadOnly
		word, rest = cutWord(rest)
	}
	if word != "" || rest != "" && rest[0] != ';' {
		return beginNone, ""
	}
	return mode, rest
}

// skipDeferredBegin returns the text after the deferred BEGIN statement that starts sql.
func skipDeferredBegin(sql string) string {
	_, rest := cutWord(skipSeparators(sql))
	_, rest = cutDeferredBegin(cutWord(rest))
	return rest
}

// parsePragmaName returns the lower-case name in "PRAGMA [schema.]name".
func parsePragmaName(sql string) string {
	_, rest := cutWord(skipSeparators(sql))
	name, rest := cutWord(rest)
	if rest, hasSchema := strings.CutPrefix(skipSpace(rest), "."); hasSchema {
		name, _ = cutWord(rest)
	}
	return strings.ToLower(name)
}

func isWord(word, expected string) bool {
	return len(word) == len(expected) && strings.EqualFold(word, expected)
}

// cutWord returns the unquoted word that follows white space and comments, and the text after it.
func cutWord(sql string) (word, rest string) {
	sql = skipSpace(sql)
	end := 0
	for end < len(sql) && isWordByte(sql[end]) {
		end++
	}
	return sql[:end], sql[end:]
}

func isWordByte(b byte) bool {
	return b|0x20 >= 'a' && b|0x20 <= 'z' || b >= '0' && b <= '9' || b == '_' || b == '$' || b >= 0x80
}

// skipSpace removes the leading text that SQLite's tokenizer treats as white space.
func skipSpace(sql string) string {
	for sql != "" {
		switch {
		case sql[0] == ' ' || sql[0] >= '\t' && sql[0] <= '\r':
			sql = sql[1:]
		case strings.HasPrefix(sql, "\ufeff"):
			sql = sql[len("\ufeff"):]
		case strings.HasPrefix(sql, "--"):
			_, sql, _ = strings.Cut(sql, "\n")
		case strings.HasPrefix(sql, "/*"):
			_, sql, _ = strings.Cut(sql[2:], "*/")
		default:
			return sql
		}
	}
	return sql
}

// skipSeparators removes leading white space, comments and empty statements.
func skipSeparators(sql string) string {
	for found := true; found; {
		sql, found = strings.CutPrefix(skipSpace(sql), ";")
	}
	return sql
}

// hasEmptyString reports whether the first statement of sql has an empty quoted token.
func hasEmptyString(sql string) bool {
	for sql = skipSeparators(sql); sql != "" && sql[0] != ';'; sql = skipSpace(sql) {
		index := strings.IndexByte("'\"`[", sql[0])
		sql = sql[1:]
		if index < 0 {
			continue
		}
		var content string
		if content, sql, _ = strings.Cut(sql, "'\"`]"[index:index+1]); content == "" {
			return true
		}
	}
	return false
}
