package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func formatReceipt(receipt adminapi.Receipt) string {
	return fmt.Sprintf("txid %d, committed %s, checksum %s", receipt.Txid, formatTime(receipt.Timestamp), receipt.Checksum)
}

func newTenantRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore TENANT",
		Short: "Restore a tenant in place, or undelete it",
		Long: `Restore a tenant in place, or undelete it.

The restore is one new transaction, so the replaced history stays restorable.
To restore into a file without a cluster, use "bilberry restore".`,
		Example: `  bilberry tenant restore shop --timestamp "10m ago" --dry-run
  bilberry tenant restore shop --txid 1234 --force`,
		Args: checkArgumentCount,
	}
	addPointFlags(command)
	force := command.Flags().Bool("force", false, "confirm that the live database is replaced")
	dryRun := command.Flags().Bool("dry-run", false, "only show the commit that the point selects")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		name := arguments[0]
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		if *dryRun || !*force {
			receipt, err := cluster.ResolvePoint(ctx, name, point)
			if err == nil && !*dryRun {
				err = newUsageError("this replaces the live database of %s with %s; pass --force to restore it", name, formatReceipt(receipt))
			}
			return newOutput(receipt, "Would restore %s to %s\n", name, formatReceipt(receipt)), err
		}
		result, err := cluster.RestoreTenant(ctx, name, point)
		return describeReplacement("Restored", result), err
	})
}

func describeReplacement(verb string, result adminapi.RestoreResult) commandOutput {
	return newOutput(result, "%s %s.\nReceipt: %s\nUndo with: bilberry tenant restore %[2]s --txid %[4]d --force\n",
		verb, result.Name, formatReceipt(result.Receipt), result.UndoTxid)
}
