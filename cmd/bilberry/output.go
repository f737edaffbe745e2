package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
)

// isJSONOutput reports whether --json is set.
func isJSONOutput(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// printJSON writes value to standard output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult writes value as JSON if --json is set, and the formatted text otherwise.
func printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if isJSONOutput(command) {
		return printJSON(command, value)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format, arguments...)
	return err
}

// printNotice writes a line to standard error, unless --json reserves that for a JSON error.
func printNotice(command *cobra.Command, format string, arguments ...any) {
	if !isJSONOutput(command) {
		command.PrintErrln(fmt.Sprintf(format, arguments...))
	}
}

// formatTable aligns the cells of rows in columns.
func formatTable(rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // A strings.Builder never returns an error.
	return text.String()
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

func formatCount(count int, noun string) string { return english.Plural(count, noun, "") }

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// checkOutputPath requires a file name in an existing directory. It refuses to replace an existing file unless force is set.
func checkOutputPath(path string, force bool) error {
	if path == "" || path == "-" {
		return newUsageError("--output must name a file; a database is not written to standard output")
	}
	if _, err := os.Stat(filepath.Dir(path) + "/"); err != nil {
		return newUsageError("cannot create the output file %s: %w", path, err)
	}
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return failure.Errorf(failure.Conflict, "output %s exists and is not a regular file", path)
	case !force:
		return failure.Errorf(failure.Conflict, "output file %s already exists; pass --force to replace it", path)
	}
	return nil
}

// checkDatabaseOutputPath is checkOutputPath for a SQLite file. It also refuses a path with a
// journal beside it, because SQLite would apply that journal to the new file.
func checkDatabaseOutputPath(path string, force bool) error {
	if journal := findJournal(path); journal != "" {
		return failure.Errorf(failure.Conflict, "%s exists and SQLite would apply it to the output; remove it or choose another path", journal)
	}
	return checkOutputPath(path, force)
}

// findJournal returns the path of a WAL or rollback journal that SQLite would apply to a database, or "".
func findJournal(databasePath string) string {
	if target, err := filepath.EvalSymlinks(databasePath); err == nil {
		databasePath = target
	}
	for _, path := range []string{databasePath + "-wal", databasePath + "-journal"} {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && !hasZeroedHeader(path) {
			return path
		}
	}
	return ""
}

// hasZeroedHeader recognises an inactive journal: journal_mode=PERSIST commits by zeroing its header.
func hasZeroedHeader(journalPath string) bool {
	const headerSize = 28
	file, err := os.Open(journalPath)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	header, err := io.ReadAll(io.LimitReader(file, headerSize))
	return err == nil && len(bytes.Trim(header, "\x00")) == 0
}
