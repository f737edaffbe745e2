package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

var (
	// ignoredLinePattern matches the sqlite3 shell's comments, and its commands that cannot change the result.
	ignoredLinePattern = regexp.MustCompile(`^(#|\.(dbconfig defensive|bail|changes|crlf|databases|dbinfo|echo|eqp|explain|` +
		`fullschema|headers?|indexes|indices|log|mode|nullvalue|once|output|print|prompt|scanstats|schema|separator|show|stats|` +
		`tables|timeout|timer|trace|version|width)\b)`)
	binaryPattern = regexp.MustCompile(`[\x00-\x08\x0e-\x1f]`)
	// ignoredPragmas concern the loading connection's files. With journal_mode=OFF a ROLLBACK would damage the result.
	ignoredPragmas = []string{"journal_mode", "locking_mode", "cache_size", "temp_store"}
)

// convertDump replaces the SQL text at path by the database that it builds.
// It returns the names of a rowid for which its INSERT statements state values.
func convertDump(ctx context.Context, path string, options Options) (numberedTables map[rowIDColumn]bool, err error) {
	numberedTables = map[rowIDColumn]bool{}
	outputPath := path + ".loading"
	defer func() { _ = options.FS.Remove(outputPath) }() // It is absent after the rename.
	err = withFile(options.FS, path, func(dump vfs.File) error {
		return withFile(options.FS, outputPath, func(output vfs.File) error {
			return withConnection(ctx, output, options, func(c *connection) error {
				return (&dumpLoader{connection: c, options: options, numberedTables: numberedTables}).loadDump(dump)
			})
		})
	})
	if err != nil {
		return nil, err
	}
	return numberedTables, options.FS.Rename(outputPath, path)
}

// dumpLoader runs a script with the settings of stock SQLite.
type dumpLoader struct {
	*connection
	options        Options
	numberedTables map[rowIDColumn]bool
	// isBatching is set while the loader's own transaction groups INSERT statements.
	isBatching bool
	// endsWithRollback is set while only pragmas have followed a ROLLBACK that may have discarded data.
	endsWithRollback bool
	// committedChangeCount is total_changes() at the dump's latest COMMIT, or nil before the first.
	committedChangeCount *int64
	// current is the running statement, and last is the latest one that succeeded.
	current, last sqlscript.Statement
}

func (l *dumpLoader) loadDump(dump vfs.File) error {
	prefix, err := readPrefix(dump)
	if err != nil {
		return err
	}
	if bytes.HasPrefix(prefix, []byte(chain.SQLiteMagic)) {
		return newRefusal("the body is a SQLite file, not a SQL dump; send it as application/vnd.sqlite3")
	}
	if err := errors.Join(l.setRestricted(false), l.SetAuthorizer(l.authorize)); err != nil {
		return err
	}
	err = l.runStatements(dump)
	if l.last.Line == 0 && binaryPattern.Match(prefix) {
		return newUnknownFormatError(prefix)
	}
	if err != nil {
		return err
	}
	return l.finishDump()
}

func (l *dumpLoader) runStatements(dump io.Reader) error {
	scanner := sqlscript.NewScanner(dump, int(l.options.MemoryBytes))
	for scanner.Scan() {
		statement := scanner.Statement()
		if err := statement.CheckDumpError(); err != nil {
			return newRefusal("%s", err)
		}
		if isShellLine(statement) && ignoredLinePattern.MatchString(statement.Text) {
			continue
		}
		if err := l.runStatement(statement); err != nil {
			return explainStatementError(statement, err)
		}
		l.last = statement
		l.recordEnding(statement)
		if err := l.checkEncoding(statement); err != nil {
			return err
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return newMemoryError(l.options.MemoryBytes, scanner.Err())
	}
	if err := scanner.Trailer().CheckDumpError(); err != nil {
		return newRefusal("%s", err)
	}
	// A statement that is cut short can be valid, and then lacks rows or a clause.
	if scanner.Err() == nil && !scanner.IsComplete() && !l.last.HasKeyword("commit", "end", "rollback") {
		return l.options.refuseUnlessAllowed(adminapi.AllowUnterminated,
			"the dump ends without a semicolon or inside a "+
				"comment, at or after line %d, so it may be truncated; make it again", l.last.Line)
	}
	return scanner.Err()
}

// recordEnding follows statement. APSW ends a dump with a transaction that only makes SQLite reload the schema.
func (l *dumpLoader) recordEnding(statement sqlscript.Statement) {
	switch {
	case statement.HasKeyword("commit", "end"):
		l.endsWithRollback, l.committedChangeCount = false, new(l.TotalChanges())
	case statement.HasKeyword("rollback"):
		l.endsWithRollback = l.endsWithRollback || l.committedChangeCount == nil || *l.committedChangeCount != l.TotalChanges()
	case !statement.HasKeyword("pragma"):
		l.endsWithRollback = false
	}
}

// checkEncoding refuses text that SQLite would store unchanged, and that no query in UTF-8 would match.
func (l *dumpLoader) checkEncoding(statement sqlscript.Statement) error {
	if utf8.ValidString(statement.Text) {
		return nil
	}
	return l.options.refuseUnlessAllowed(adminapi.AllowInvalidUTF8, "the statement at line %d (%.60q) is not UTF-8; "+
		`convert the dump from its code page, as in "iconv -f WINDOWS-1252 -t UTF-8"`, statement.Line, statement.Text)
}

func isShellLine(statement sqlscript.Statement) bool {
	return statement.Text[0] == '.' || statement.Text[0] == '#'
}

func (l *dumpLoader) runStatement(statement sqlscript.Statement) error {
	switch {
	case isShellLine(statement):
		return errors.New("this command of the sqlite3 shell is not supported; run the script there and import its file")
	case strings.Contains(statement.Text, "\x00"):
		return errors.New("it has a NUL byte, at which SQLite would stop reading")
	}
	if err := l.setBatching(statement.HasKeyword("insert", "replace")); err != nil {
		return err
	}
	l.current = statement
	if err := l.executeDumpStatement(statement.Text); err != nil {
		return l.explainAbsentTable(err)
	}
	return nil
}

// explainAbsentTable returns err, unless that concerns a virtual table which the dump has only inserted into sqlite_schema.
func (l *dumpLoader) explainAbsentTable(err error) error {
	name, isAbsent := strings.CutPrefix(getMessage(err), "no such table: ")
	if !isAbsent {
		return err
	}
	rows, _ := l.queryRows("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND rootpage = 0 AND name = " + sqlite3.Quote(name))
	if len(rows) == 0 {
		return err
	}
	return fmt.Errorf("virtual table %q gets rows before it can be used, as in the output of Python's iterdump(), "+
		"which SQLite cannot load; import the file itself, or %s", name, strings.TrimPrefix(dumpRemedy, "import "))
}

// setBatching saves a commit for each row of a dump that has no transaction. Any error discards the whole result.
func (l *dumpLoader) setBatching(isInsert bool) error {
	switch {
	case isInsert && l.GetAutocommit():
		l.isBatching = true
		return l.Exec("BEGIN")
	case !isInsert && l.isBatching:
		l.isBatching = false
		return l.Exec("COMMIT")
	}
	return nil
}

// finishDump refuses the endings at which the sqlite3 shell silently discards data.
func (l *dumpLoader) finishDump() error {
	if err := l.setBatching(false); err != nil {
		return explainStatementError(l.last, err)
	}
	switch {
	case l.last.Line == 0:
		return newUnknownFormatError(nil)
	case !l.GetAutocommit():
		return newRefusal("the dump ends inside a transaction after line %d, so it may be truncated; "+
			"make it again, or end it with COMMIT", l.last.Line)
	case l.endsWithRollback:
		return newRefusal(`the dump ends with ROLLBACK, as that of a damaged database does; ` +
			`import the output of "sqlite3 FILE .recover"`)
	}
	// checkContent explains a schema that cannot be read.
	objects, err := l.queryColumn("SELECT name FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' LIMIT 1")
	if err == nil && len(objects) == 0 {
		const cause = "the dump is empty: it defines no table, as when sqlite3 is given a path that does not exist"
		if err := l.options.refuseUnlessAllowed(adminapi.AllowEmpty, cause); err != nil {
			return err
		}
	}
	if err == nil {
		if err := l.mergeSequences(); err != nil {
			return explainStatementError(l.last, err)
		}
	}
	if size, err := l.file.Size(); err != nil || size > 0 {
		return err
	}
	return l.Exec("PRAGMA user_version=0") // SQLite writes no header until the first change.
}

func (l *dumpLoader) authorize(action sqlite3.AuthorizerActionCode, first, _, _, trigger string) sqlite3.AuthorizerReturnCode {
	switch {
	// Plain VACUUM attaches an anonymous database. The name is empty too if ATTACH computes it.
	case action == sqlite3.AUTH_ATTACH && (first != "" || !l.current.HasKeyword("vacuum")):
		return sqlite3.AUTH_DENY
	case action == sqlite3.AUTH_PRAGMA && slices.Contains(ignoredPragmas, strings.ToLower(first)):
		return sqlite3.AUTH_IGNORE
	case action == sqlite3.AUTH_INSERT && trigger == "" && l.current.HasKeyword("insert", "replace"):
		for _, name := range listStatedRowIDNames(l.current.Text) {
			l.numberedTables[rowIDColumn{table: strings.ToLower(first), name: name}] = true
		}
	}
	return sqlite3.AUTH_OK
}

func explainStatementError(statement sqlscript.Statement, err error) error {
	cause := getMessage(err)
	if feature := findUnsupportedFeature(statement.Text, err); feature != "" {
		cause = "a tenant does not support " + feature
	} else if errors.Is(err, sqlite3.AUTH) {
		cause = "ATTACH and VACUUM INTO are not supported; import each database as its own tenant"
	}
	return newRefusal("the input has no SQLite header, and as a SQL dump it fails at line %d (%.60q): %s",
		statement.Line, statement.Text, cause)
}
