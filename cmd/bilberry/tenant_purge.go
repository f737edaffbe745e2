package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge TENANT (--dry-run | --force)",
		Short: "Erase a deleted tenant's data from every node, the store and its mirrors",
		Long: `Erase a deleted tenant's data from every node, the store and its mirrors. Nothing undoes it.

TENANT may be id:ID, for a deleted tenant whose name was reused. Forks and marks refuse the purge;
--dry-run names them. The exit code is 6 while a node has not confirmed its erasure. Such a node
erases its copies when it returns. Repeat the command to finish a purge, or for a new receipt.`,
		Example:     "  bilberry tenant purge shop --dry-run\n  bilberry tenant purge shop --force --json > receipt.json",
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	var request adminapi.PurgeRequest
	force := command.Flags().Bool("force", false, "confirm the purge")
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "name the forks and marks, and change nothing")
	command.Flags().BoolVar(&request.KeepsForks, "keep-forks", false, "leave the forks that have their own copy of the data")
	command.Flags().BoolVar(&request.DeletesMarks, "delete-marks", false, "erase the marked points too")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if !*force && !request.IsDryRun {
			return commandOutput{}, newUsageError("purging %s erases all its backups for good; pass --dry-run to check it, or --force to purge it", arguments[0])
		}
		request.Confirm = arguments[0]
		result, err := cluster.PurgeTenant(ctx, arguments[0], request)
		output := commandOutput{value: result, text: formatPurgeResult(result)}
		if !result.IsDryRun && !result.IsComplete {
			output.finding = failure.Errorf(failure.Unavailable, "the purge of %s is incomplete: each pending node erases its copies when it returns", result.Name)
		}
		return output, nameFlagsInError(err)
	})
}

// purgeFlagNames replaces the fields of a request in a refusal with the flags that set them.
var purgeFlagNames = strings.NewReplacer("set keep_forks", "pass --keep-forks", "set delete_marks", "pass --delete-marks")

func nameFlagsInError(err error) error {
	if failure.CodeOf(err) != failure.Conflict {
		return err
	}
	return failure.Errorf(failure.Conflict, "%s", purgeFlagNames.Replace(err.Error()))
}

func formatPurgeResult(result adminapi.PurgeResult) string {
	rows := [][]string{{"Tenant", fmt.Sprintf("%s (id:%s)", result.Name, result.ID)}, {"Deleted", result.DeletedAt.Format(time.RFC3339)}}
	if result.PurgedAt != nil {
		rows = append(rows, []string{"Purged", result.PurgedAt.Format(time.RFC3339)})
	}
	for _, fork := range result.Forks {
		rows = append(rows, []string{"Remaining fork", fmt.Sprintf("%s (id:%s)", fork.Name, fork.ID)})
	}
	for _, mark := range result.Marks {
		rows = append(rows, []string{"Mark", mark})
	}
	if len(result.Nodes) > 0 {
		rows = append(rows, []string{"Erased from", "the store, " + strings.Join(result.Nodes, ", ")})
	}
	for _, pending := range result.PendingNodes {
		rows = append(rows, []string{"PENDING", pending.Node + ": " + pending.Reason})
	}
	for _, node := range result.RemovedNodes {
		rows = append(rows, []string{"Removed node", node + ": erase its disk yourself"})
	}
	switch {
	case result.Refusal != "":
		return formatTable(rows) + "Dry run: " + purgeFlagNames.Replace(result.Refusal) + ".\n"
	case result.IsDryRun:
		return formatTable(rows) + "Dry run: --force would erase this tenant's data.\n"
	default:
		return formatTable(rows) + "A mirror erases its copy in its next pass. A versioned bucket keeps noncurrent versions until they expire.\n"
	}
}
