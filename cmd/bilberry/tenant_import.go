package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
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
lists how the tenant behaves differently from stock SQLite.

With --follow, FILE is a database in WAL mode that stays in use. The command copies it, and then delivers each
commit to a read-only tenant until "tenant cutover" makes that writable. After an interruption it resumes.`,
		Example: `  bilberry tenant import shop shop.db --dry-run
  bilberry tenant import shop shop.db
  bilberry tenant import shop shop.db --follow
  sqlite3 shop.db .dump | bilberry tenant import shop -`,
		Args: checkArgumentCount,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "upload and check the input, but create nothing")
	allowed := command.Flags().StringSlice("allow", nil,
		"accept a `SIGN` of lost data: empty, unterminated, invalid_utf8, new_rowids or missing_wal")
	follow, getSettings := addFollowFlags(command), addSettingFlags(command, true)
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		name, path := arguments[0], arguments[1]
		settings, err := getSettings()
		if err != nil {
			return commandOutput{}, err
		}
		if follow.isSet || follow.spoolDirectory != "" {
			if settings != (adminapi.TenantSettings{}) {
				return commandOutput{}, newUsageError("--follow takes no settings; use `tenant set` once the copy has ended")
			}
			return follow.followFile(ctx, command, name, path)
		}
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
		allowsWALMode := slices.Contains(overrides, adminapi.AllowMissingWAL)
		if _, isJournalChecked := input.(*stableFileReader); isJournalChecked && !allowsWALMode {
			allowList, allowsWALMode = strings.Join(append(*allowed, string(adminapi.AllowMissingWAL)), ","), true
		}
		upload, err := newUpload(ctx, input, size, allowsWALMode)
		if err != nil {
			return commandOutput{}, err
		}
		upload.Allow, upload.Settings = allowList, settings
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
