package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

const snapshotRemedy = `import a copy made with: sqlite3 FILE "VACUUM INTO 'copy.db'"`

func newTenantImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import NAME FILE",
		Short: "Create a tenant from a SQLite file or a SQL dump",
		Long: `Create a tenant from a SQLite file that no process is writing, or from a SQL dump. FILE may be - for standard input.

An input that would not fully work is refused with the cause, and nothing is created. The result
lists how the tenant behaves differently from stock SQLite.`,
		Example: `  bilberry tenant import shop shop.db --dry-run
  bilberry tenant import shop shop.db
  sqlite3 shop.db .dump | bilberry tenant import shop -`,
		Args: checkArgumentCount,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "upload and check the input, but create nothing")
	allowed := command.Flags().StringSlice("allow", nil,
		"accept a `SIGN` of lost data: empty, unterminated, invalid_utf8, new_rowids or missing_wal")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		name, path := arguments[0], arguments[1]
		allowList := strings.Join(*allowed, ",")
		overrides, err := adminapi.ParseImportOverrides(allowList)
		if err != nil {
			return commandOutput{}, err
		}
		input, size, err := openImportInput(command.InOrStdin(), path)
		if err != nil {
			return commandOutput{}, err
		}
		defer func() { _ = input.Close() }()
		_, isJournalChecked := input.(*stableFileReader)
		upload, err := newUpload(ctx, input, size, isJournalChecked ||
			slices.Contains(overrides, adminapi.AllowMissingWAL))
		if err != nil {
			return commandOutput{}, err
		}
		upload.Allow = allowList
		if *isDryRun {
			report, err := cluster.CheckImport(ctx, name, upload)
			return newOutput(report, "Would import %s (%s).\n%s", name, formatImportSize(report),
				formatImportNotes(report)), err
		}
		result, err := cluster.ImportUpload(ctx, name, upload)
		return newOutput(result, "Imported %s (%s) on %s.\n%s",
			result.Name, formatImportSize(result.Report), result.Owner, formatImportNotes(result.Report)), err
	})
}

func formatImportSize(report adminapi.ImportReport) string {
	return fmt.Sprintf("%s, %s, %s",
		formatBytes(report.SizeBytes), formatCount(report.TableCount, "table"),
		formatCount(int(report.RowCount), "row"))
}

func formatImportNotes(report adminapi.ImportReport) (text string) {
	for _, note := range report.Changes {
		text += fmt.Sprintf("Change: %s.\n", note.Message)
	}
	for _, note := range report.Differences {
		text += fmt.Sprintf("Difference: %s.\n", note.Message)
	}
	return text
}

// newUpload detects the format from the first bytes of input.
func newUpload(ctx context.Context, input io.Reader, size int64, allowsWALMode bool) (client.Upload, error) {
	buffered := bufio.NewReader(input)
	prefix, err := readInterruptibly(ctx, func() (string, error) {
		prefix, err := buffered.Peek(importer.HeaderSize)
		return string(prefix), err
	})
	if err != nil && !errors.Is(err, io.EOF) {
		return client.Upload{}, err
	}
	upload := client.Upload{Format: adminapi.FormatDump, Content: buffered, Size: size}
	if strings.HasPrefix(prefix, chain.SQLiteMagic) {
		upload.Format = adminapi.FormatDatabase
	}
	if importer.IsWALMode([]byte(prefix)) && !allowsWALMode {
		return client.Upload{}, newUsageError("the database is in WAL mode, and a pipe does not carry its -wal file, "+
			"so it may lack transactions; name the file, or %s; if it has no -wal file, pass --allow %s",
			snapshotRemedy, adminapi.AllowMissingWAL)
	}
	return upload, nil
}

// openImportInput checks a file that is redirected to standard input as it does a named one.
func openImportInput(standardInput io.Reader, path string) (_ io.ReadCloser, size int64, err error) {
	if path != "-" {
		return openImportFile(path)
	}
	if file, ok := standardInput.(*os.File); ok {
		info, statErr := file.Stat()
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		target, linkErr := filepath.EvalSymlinks(file.Name())
		if errors.Join(statErr, seekErr, linkErr) == nil && info.Mode().IsRegular() && offset == 0 {
			return &stableFileReader{ReadCloser: file, path: target, info: info}, info.Size(),
				checkUnchanged(target, info)
		}
	}
	return io.NopCloser(standardInput), -1, nil
}

// openImportFile returns a size of -1 for a pipe.
func openImportFile(path string) (_ io.ReadCloser, size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, markUsageError(err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = newUsageError("%s is a directory, expected a SQLite file or a SQL dump", path)
	case !info.Mode().IsRegular():
		return file, -1, nil
	default:
		err = checkUnchanged(path, info)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return &stableFileReader{ReadCloser: file, path: path, info: info}, info.Size(), nil
}

// checkUnchanged requires that the file at path is complete by itself, and still as info describes it.
func checkUnchanged(path string, info fs.FileInfo) error {
	if journal := findJournal(path); journal != "" {
		return newUsageError("%s is a WAL or hot journal, so %s alone may lack transactions; %s", journal, path, snapshotRemedy)
	}
	current, err := os.Stat(path)
	if err == nil && (current.Size() != info.Size() || !current.ModTime().Equal(info.ModTime())) {
		return newUsageError("%s changed during the upload; %s", path, snapshotRemedy)
	}
	return err
}

// stableFileReader withholds the last bytes of a file that changed while it was read. Pages
// of two states can pass an integrity check, so the node must not receive them all.
type stableFileReader struct {
	io.ReadCloser
	path      string
	info      fs.FileInfo
	byteCount int64
}

func (r *stableFileReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.byteCount += int64(count); count > 0 && r.byteCount >= r.info.Size() {
		if err := checkUnchanged(r.path, r.info); err != nil {
			return 0, err
		}
	}
	return count, err
}
