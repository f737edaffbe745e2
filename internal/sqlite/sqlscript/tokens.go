package sqlscript

import (
	"iter"
	"strings"
)

// Token is a word, a quoted text with its quotes, or one other character.
type Token string

// Is reports whether the token is one of the unquoted words, ignoring case.
func (t Token) Is(words ...string) bool {
	for _, word := range words {
		if strings.EqualFold(string(t), word) {
			return true
		}
	}
	return false
}

// Name returns the token in lower case, without its quotes.
func (t Token) Name() string { return strings.ToLower(t.Unquote()) }

// IsName reports whether the token is name, ignoring its case and its quotes.
func (t Token) IsName(name string) bool { return strings.EqualFold(t.Unquote(), name) }

// Unquote returns the token without its quotes.
func (t Token) Unquote() string {
	name := string(t)
	if len(name) >= 2 && strings.ContainsAny(name[:1], "'\"`[") {
		quote := name[len(name)-1:]
		name = strings.ReplaceAll(name[1:len(name)-1], quote+quote, quote)
	}
	return name
}

// ScanTokens yields the tokens of sql, without white space and comments.
func ScanTokens(sql string) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for _, token := range LocateTokens(sql) {
			if !yield(token) {
				return
			}
		}
	}
}

// LocateTokens is ScanTokens with the offset of each token in sql.
func LocateTokens(sql string) iter.Seq2[int, Token] {
	return func(yield func(int, Token) bool) {
		data := []byte(sql)
		for offset := 0; offset < len(data); {
			kind, length := readToken(data[offset:])
			if (kind == tokenOther || kind == tokenSemicolon) && !yield(offset, Token(sql[offset:offset+length])) {
				return
			}
			offset += length
		}
	}
}
