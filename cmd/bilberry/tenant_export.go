package main

import (
	"context"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/client"
)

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
	return vfs.ReplaceOutputFile(vfs.OS, path, func(file vfs.File) error {
		// The second check covers a file that appeared during a long download.
		return errors.Join(write(file), checkDatabaseOutputPath(path, force))
	})
}
