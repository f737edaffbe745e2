package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/failure"
)

const dumpRemedy = `import the output of "sqlite3 FILE .dump"`

// feature describes what a tenant lacks, with its remedy.
type feature struct {
	pattern     *regexp.Regexp
	description string
}

// unsupportedFeatures has patterns for SQLite's error message.
var unsupportedFeatures = []feature{
	{regexp.MustCompile(`unknown datatype for (.+)`),
		"a type that STRICT tables lack (${1}); copy the rows to a table with INTEGER, REAL, TEXT, BLOB or ANY"},
	{regexp.MustCompile(`(?i)no such module: (fts[34]\w*)`),
		"the module ${1} (FTS3 and FTS4 full-text search); copy its rows to an FTS5 table and drop it"},
	{regexp.MustCompile(`no such module: (.+)`),
		"the virtual table module ${1}; copy its rows to an ordinary table and drop it"},
	{regexp.MustCompile(`no such tokenizer: (.+)`),
		"the FTS5 tokenizer ${1}; recreate the table with unicode61, ascii, porter or trigram"},
	{regexp.MustCompile(`no such collation sequence: (.+)`),
		"the collation ${1}; recreate the column or index with BINARY, NOCASE or RTRIM"},
	{regexp.MustCompile(`(?i)(?:no such|unknown) function: libsql_vector_idx`),
		"a libSQL vector index (libsql_vector_idx); drop the index, which keeps the vectors"},
	{regexp.MustCompile(`(?:no such function:|unknown function:|wrong number of arguments to function) ([^(]+)`),
		"the function ${1}(); remove it from the index, constraint, default, generated column, trigger or view"},
	{regexp.MustCompile(`(?i)no such table: (?:main\.)?(dbstat|sqlite_dbpage|sqlite_stmt|bytecode|fsdir|vector_top_k)$`),
		"the table-valued function ${1}; drop the view or trigger"},
	{regexp.MustCompile(`(?i)no such column: (?:.+\.)?(rowid|_rowid_|oid)$`),
		"the ${1} of a view or subquery; select a key column instead"},
}

// unsupportedSyntax has patterns for a definition that SQLite cannot parse.
var unsupportedSyntax = []feature{
	{regexp.MustCompile(`(?i)\)[^)]*\bRANDOM\s+ROWID\b[^)]*$`),
		"libSQL's RANDOM ROWID; copy its rows to a table without that option and drop it"},
	{regexp.MustCompile(`(?i)^CREATE\s+MATERIALIZED\s+VIEW\b`), "a materialized view, as in Turso; replace it by an ordinary view"},
	{regexp.MustCompile(`(?i)^CREATE\s+(?:UNIQUE\s+)?INDEX\b[^(]*\sUSING\s+(\w+)`),
		"an index method (USING ${1}), as in Turso; drop the index"},
}

// findUnsupportedFeature describes the feature whose absence made sql fail with err, or returns "".
func findUnsupportedFeature(sql string, err error) string {
	return cmp.Or(findFeature(unsupportedSyntax, sql), findFeature(unsupportedFeatures, getMessage(err)))
}

// findFeature returns the description of the first of features that matches text, or "".
func findFeature(features []feature, text string) string {
	for _, candidate := range features {
		if match := candidate.pattern.FindStringSubmatchIndex(text); match != nil {
			return string(candidate.pattern.ExpandString(nil, candidate.description, text, match))
		}
	}
	return ""
}

var absentTablePattern = regexp.MustCompile(`no such table: (?:main\.)?(\w+)$`)

// findTableFunction describes the absent table of err if a definition passes it arguments, or returns "".
// SQLite reports an application's table-valued function as it does a dropped table.
func findTableFunction(objects []schemaObject, err error) string {
	match := absentTablePattern.FindStringSubmatch(getMessage(err))
	if match == nil {
		return ""
	}
	callPattern := regexp.MustCompile(`(?i)(\bFROM|\bJOIN|\bIN|,)\s*` + match[1] + `\s*\(`)
	if !slices.ContainsFunc(objects, func(object schemaObject) bool { return callPattern.MatchString(object.sql) }) {
		return ""
	}
	return "the table-valued function " + match[1] + "; drop the view or trigger"
}

func newRefusal(format string, arguments ...any) error {
	return failure.Errorf(failure.InvalidRequest, format, arguments...)
}

// newInvalidError is only for a file that stock SQLite rejects too.
func newInvalidError(format string, arguments ...any) error {
	return newRefusal("the file is not a valid SQLite database: %s", fmt.Sprintf(format, arguments...))
}

// newDamageError explains why SQLite could not read the file.
func newDamageError(err error) error {
	if errors.Is(err, sqlite3.IOERR_DATA) {
		return newChecksumError()
	}
	return newInvalidError(`%s; copy it again, or import the output of "sqlite3 FILE .recover"`, getMessage(err))
}

func newChecksumError() error {
	return newRefusal("the file has 8 reserved bytes per page, which select the checksum VFS, "+
		"but it is in WAL mode or a checksum does not match; %s", dumpRemedy)
}

func newMemoryError(limit int64, cause any) error {
	return newRefusal("a statement, row or schema is too large or too deeply nested for sql_memory_limit of %d bytes "+
		"(%v); simplify a nested expression, or raise that setting", limit, cause)
}
