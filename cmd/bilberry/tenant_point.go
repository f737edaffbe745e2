package main

import (
	"cmp"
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
	return bindReplacement(command, "restore", "Restored", (*client.Client).RequestRestore)
}

// replacementPreview is the result of a dry run.
type replacementPreview struct {
	adminapi.Receipt
	adminapi.DiscardedCommits
}

func formatDiscardedCount(discarded adminapi.DiscardedCommits) string {
	if discarded.DiscardedCommitCount == nil {
		reason := cmp.Or(discarded.UnknownCountReason, "the tenant's node runs an earlier release, which does not count them")
		return "every later commit (their number is unknown: " + reason + ")"
	}
	return formatCount(int(*discarded.DiscardedCommitCount), "commit")
}

// bindReplacement makes command replace the live database of its tenant, through send.
func bindReplacement(
	command *cobra.Command, verb, pastVerb string,
	send func(*client.Client, context.Context, string, adminapi.RestoreRequest) (adminapi.RestoreResult, error),
) *cobra.Command {
	addPointFlags(command)
	force := command.Flags().Bool("force", false, "confirm that the live database is replaced")
	dryRun := command.Flags().Bool("dry-run", false, "only show the commit that the point selects, and how many would be discarded")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		name := arguments[0]
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		request := adminapi.RestoreRequest{Point: adminapi.NewPoint(point), DryRun: *dryRun || !*force}
		result, err := send(cluster, ctx, name, request)
		receipt, discarded := formatReceipt(result.Receipt), formatDiscardedCount(result.DiscardedCommits)
		if !request.DryRun {
			return newOutput(result, "%s %s.\nReceipt: %s\nDiscarded: %s\nUndo with: bilberry tenant restore %[2]s --txid %[5]d --force\n",
				pastVerb, result.Name, receipt, discarded, result.UndoTxid), err
		}
		if err == nil && !*dryRun {
			err = newUsageError("this replaces the live database of %s with %s, and discards %s; pass --force to %s it", name, receipt, discarded, verb)
		}
		preview := replacementPreview{result.Receipt, result.DiscardedCommits}
		return newOutput(preview, "Would %s %s to %s\nWould discard: %s\n", verb, name, receipt, discarded), err
	})
}
