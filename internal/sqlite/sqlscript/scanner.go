// Package sqlscript splits SQL text into statements, by the rule of sqlite3_complete.
package sqlscript

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"strings"
)

const initialBufferBytes = 64 << 10

// Statement is one statement without its semicolon, or one line of the sqlite3 shell that starts with "." or "#".
type Statement struct {
	Text string
	// Line is the number of the line on which Text starts, from 1.
	Line int
	// Preamble is the white space and the comments between the previous statement and this one.
	Preamble string
}

// HasKeyword reports whether the statement starts with one of keywords, ignoring case.
func (s Statement) HasKeyword(keywords ...string) bool {
	end := 0
	for end < len(s.Text) && isWordByte(s.Text[end]) {
		end++
	}
	for _, keyword := range keywords {
		if strings.EqualFold(s.Text[:end], keyword) {
			return true
		}
	}
	return false
}

// dumpErrorPattern matches the comment that .dump writes in place of what it cannot read. It may still COMMIT.
var dumpErrorPattern = regexp.MustCompile(`(?m)^/\*{4,} (CORRUPTION ERROR|ERROR: .*?) \*{4,}/`)

// CheckDumpError fails if the sqlite3 shell reported an error just before the statement.
func (s Statement) CheckDumpError() error {
	if match := dumpErrorPattern.FindStringSubmatch(s.Preamble); match != nil {
		return fmt.Errorf(`the dump omits data that the sqlite3 shell could not read (%.200s, before line %d); `+
			`import the file itself, or the output of "sqlite3 FILE .recover" if that is damaged`, match[1], s.Line)
	}
	return nil
}

// Scanner reads statements from a stream and holds only the current one in memory.
// It keeps invalid text, for SQLite to report.
type Scanner struct {
	input      *bufio.Scanner
	preamble   string
	trailer    string
	startLine  int
	nextLine   int
	isComplete bool
}

// NewScanner returns a Scanner that fails with bufio.ErrTooLong at a statement of more than maxBytes.
func NewScanner(input io.Reader, maxBytes int) *Scanner {
	scanner := &Scanner{input: bufio.NewScanner(input), nextLine: 1, isComplete: true}
	scanner.input.Buffer(make([]byte, min(initialBufferBytes, maxBytes)), maxBytes)
	scanner.input.Split(scanner.splitStatement)
	return scanner
}

// Scan advances to the next statement. It returns false at the end of the input and after an error.
func (s *Scanner) Scan() bool { return s.input.Scan() }

// Statement returns the statement that Scan found.
func (s *Scanner) Statement() Statement {
	return Statement{Text: s.input.Text(), Line: s.startLine, Preamble: s.preamble}
}

// Trailer returns, once Scan has reached the end, an empty statement whose Preamble follows the last statement.
func (s *Scanner) Trailer() Statement { return Statement{Line: s.nextLine, Preamble: s.trailer} }

// Err returns the error that ended the scan, or nil.
func (s *Scanner) Err() error { return s.input.Err() }

// IsComplete reports whether the text so far ends outside any statement and comment.
func (s *Scanner) IsComplete() bool { return s.isComplete }

// IsComplete reports whether script ends outside any statement and comment.
func IsComplete(script string) bool {
	scanner := NewScanner(strings.NewReader(script), len(script)+1)
	for scanner.Scan() {
		continue
	}
	return scanner.isComplete
}

func (s *Scanner) splitStatement(data []byte, isAtEOF bool) (advance int, text []byte, err error) {
	start, isCommentOpen := skipSeparators(data)
	end, isTerminated := findStatementEnd(data, start)
	switch {
	case isTerminated:
		advance = end + 1
	case !isAtEOF:
		return 0, nil, nil
	case start == len(data):
		s.isComplete = s.isComplete && !isCommentOpen
		s.trailer += string(data)
		s.nextLine += bytes.Count(data, []byte("\n"))
		return len(data), nil, nil
	default:
		advance, s.isComplete = end, false
	}
	s.preamble = string(data[:start])
	s.startLine = s.nextLine + bytes.Count(data[:start], []byte("\n"))
	s.nextLine += bytes.Count(data[:advance], []byte("\n"))
	return advance, data[start:end], nil
}
