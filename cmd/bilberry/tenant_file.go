package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantImportCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "import NAME FILE",
		Short:   "Create a tenant from a SQLite file that no process is writing",
		Example: "  bilberry tenant import shop shop.db",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		status, err := importFile(ctx, cluster, arguments[0], arguments[1])
		return newOutput(status, "Imported %s (%s) on %s.\n", status.Name, formatBytes(status.SizeBytes), status.Owner), err
	})
}

func importFile(ctx context.Context, cluster *client.Client, name, path string) (adminapi.TenantStatus, error) {
	if journal := findJournal(path); journal != "" {
		return adminapi.TenantStatus{}, newUsageError(
			`%s exists, so %s alone may lack transactions; close the database or import a copy made with "VACUUM INTO"`, journal, path)
	}
	file, err := os.Open(path)
	if err != nil {
		return adminapi.TenantStatus{}, markUsageError(err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	switch {
	case err != nil:
		return adminapi.TenantStatus{}, err
	case info.IsDir():
		return adminapi.TenantStatus{}, newUsageError("%s is a directory, expected a SQLite file", path)
	case !info.Mode().IsRegular():
		return cluster.ImportTenant(ctx, name, file, -1)
	}
	return cluster.ImportTenant(ctx, name, file, info.Size())
}

func newTenantExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export TENANT --output FILE",
		Short: "Download the live database, or any retained point, as a SQLite file",
		Example: `  bilberry tenant export shop --output shop.db
  bilberry tenant export shop --output before.db --timestamp "2h ago"`,
		Args: checkArgumentCount,
	}
	addPointFlags(command)
	path := command.Flags().StringP("output", "o", "", "the `FILE` to write")
	force := command.Flags().Bool("force", false, "replace an existing file")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		var receipt adminapi.Receipt
		err = writeDatabaseFile(*path, *force, func(output io.Writer) (err error) {
			if point == (chain.Point{}) {
				receipt, err = cluster.ExportTenant(ctx, arguments[0], output)
			} else {
				receipt, err = cluster.DownloadPoint(ctx, arguments[0], point, output)
			}
			return err
		})
		return newOutput(receipt, "Wrote %s.\nReceipt: %s\n", *path, formatReceipt(receipt)), err
	})
}

// writeDatabaseFile creates the file at path only if write succeeds.
func writeDatabaseFile(path string, force bool, write func(io.Writer) error) error {
	if err := checkDatabaseOutputPath(path, force); err != nil {
		return err
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return fmt.Errorf("create output file %s: %w", path, err)
	}
	defer func() { _ = pending.Cleanup() }()
	// The second check covers a file that appeared during a long download.
	if err := errors.Join(write(pending), checkDatabaseOutputPath(path, force)); err != nil {
		return err
	}
	return pending.CloseAtomicallyReplace()
}
