package sqlscript

import "bytes"

var byteOrderMark = []byte("\ufeff")

type tokenKind int

const (
	tokenSpace tokenKind = iota // includes a comment
	tokenOpenComment
	tokenSemicolon
	tokenOther
)

// parseState tracks whether a semicolon ends the statement: in a trigger only "; END ;" does.
type parseState int

const (
	stateStart parseState = iota
	stateCreate
	stateOrdinary
	stateTrigger
	stateTriggerSemicolon
	stateTriggerEnd
)

// readToken returns the first token of data, which is not empty. An unterminated one extends to the end.
func readToken(data []byte) (kind tokenKind, length int) {
	switch first := data[0]; {
	case first == ';':
		return tokenSemicolon, 1
	case first == ' ' || first >= '\t' && first <= '\r':
		return tokenSpace, 1
	case first == '\'' || first == '"' || first == '`':
		length = skipPast(data, 1, first)
		for length < len(data) && data[length] == first { // A doubled quote is part of the text.
			length = skipPast(data, length+1, first)
		}
		return tokenOther, length
	case first == '[':
		return tokenOther, skipPast(data, 1, ']')
	case bytes.HasPrefix(data, []byte("--")):
		return tokenSpace, skipPast(data, 2, '\n')
	case bytes.HasPrefix(data, []byte("/*")):
		if index := bytes.Index(data[2:], []byte("*/")); index >= 0 {
			return tokenSpace, index + len("/**/")
		}
		return tokenOpenComment, len(data)
	case bytes.HasPrefix(data, byteOrderMark):
		return tokenSpace, len(byteOrderMark)
	}
	for length < len(data) && isWordByte(data[length]) {
		length++
	}
	return tokenOther, max(length, 1)
}

// skipPast returns the offset after the first delimiter at or after offset, or len(data).
func skipPast(data []byte, offset int, delimiter byte) int {
	if index := bytes.IndexByte(data[offset:], delimiter); index >= 0 {
		return offset + index + 1
	}
	return len(data)
}

func isWordByte(b byte) bool {
	return b|0x20 >= 'a' && b|0x20 <= 'z' || b >= '0' && b <= '9' || b == '_' || b == '$' || b >= 0x80
}

// skipSeparators returns the offset after leading white space, comments and empty statements.
func skipSeparators(data []byte) (offset int, isCommentOpen bool) {
	for offset < len(data) {
		kind, length := readToken(data[offset:])
		if kind == tokenOther {
			break
		}
		offset, isCommentOpen = offset+length, kind == tokenOpenComment
	}
	return offset, isCommentOpen
}

// findStatementEnd returns the offset of the terminator of the statement at start, or len(data).
func findStatementEnd(data []byte, start int) (end int, isTerminated bool) {
	if start < len(data) && (data[start] == '.' || data[start] == '#') {
		if index := bytes.IndexByte(data[start:], '\n'); index >= 0 {
			return start + index, true
		}
		return len(data), false
	}
	state := stateStart
	for end = start; end < len(data); {
		kind, length := readToken(data[end:])
		switch {
		case kind == tokenOther:
			state = state.advance(data[end : end+length])
		case kind != tokenSemicolon:
		case state == stateTrigger || state == stateTriggerSemicolon:
			state = stateTriggerSemicolon
		default:
			return end, true
		}
		end += length
	}
	return len(data), false
}

func (s parseState) advance(token []byte) parseState {
	isKeyword := func(keyword string) bool { return bytes.EqualFold(token, []byte(keyword)) }
	switch {
	case s == stateOrdinary:
		return stateOrdinary
	case s == stateStart && (isKeyword("explain") || isKeyword("query") || isKeyword("plan")):
		return stateStart
	case s == stateStart && isKeyword("create"), s == stateCreate && (isKeyword("temp") || isKeyword("temporary")):
		return stateCreate
	case s == stateTriggerSemicolon && isKeyword("end"):
		return stateTriggerEnd
	case s >= stateTrigger, s == stateCreate && isKeyword("trigger"):
		return stateTrigger
	}
	return stateOrdinary
}

// CutAfterKeyword returns the text of sql that follows the first unquoted keyword, up to its last token.
func CutAfterKeyword(sql, keyword string) (after string, found bool) {
	data, start, end := []byte(sql), 0, 0
	for offset := 0; offset < len(data); {
		kind, length := readToken(data[offset:])
		if !found && bytes.EqualFold(data[offset:offset+length], []byte(keyword)) {
			start, found = offset+length, true
		}
		if offset += length; found && kind == tokenOther {
			end = offset
		}
	}
	return sql[start:end], found
}
