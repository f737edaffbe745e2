package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantCutoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cutover TENANT (--force | --dry-run | --abort)",
		Short: "Make a followed tenant writable, and its file read-only",
		Long: `Make a followed tenant writable, and its file read-only. The file's agent must be running.
While the application writes, the agent compares every page and the tenant passes the checks of an import.
Writes then pause until the file is fenced at the tenant's last commit. At most one side is ever writable.
After an interruption, repeat the command or pass --abort.`,
		Example: "  bilberry tenant cutover shop --dry-run\n  bilberry tenant cutover shop --force",
		Args:    checkArgumentCount,
	}
	var request adminapi.CutoverRequest
	force := command.Flags().Bool("force", false, "confirm that the file becomes read-only")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "run the checks, and change nothing")
	command.Flags().BoolVar(&request.Abort, "abort", false, "end an unfinished cutover, so that the agent makes the file writable again")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if request.DryRun && request.Abort {
			return commandOutput{}, newUsageError("--dry-run and --abort are mutually exclusive")
		} else if !*force && !request.DryRun && !request.Abort {
			return commandOutput{}, newUsageError("the application of %s can no longer write its file afterwards; pass --force to cut over, or --dry-run", arguments[0])
		}
		result, err := cluster.CutOverTenant(ctx, arguments[0], request)
		return commandOutput{value: result, text: formatCutover(request, result)}, err
	})
}

func formatCutover(request adminapi.CutoverRequest, result adminapi.CutoverResult) string {
	proof := fmt.Sprintf("txid %d, checksum %s", result.Txid, result.Checksum)
	switch {
	case request.Abort:
		return fmt.Sprintf("%s has no cutover under way, and follows its file. If that was fenced, its agent makes it writable again.\n", result.Name)
	case result.Source != nil:
		return fmt.Sprintf("%s equals its file at %s, and passes the checks of an import. Nothing was changed.\n%s",
			result.Name, proof, formatImportNotes(result.Report))
	}
	text := fmt.Sprintf("%s is writable, and its file is read-only. Both were equal at %s.\n", result.Name, proof)
	if result.PauseSeconds > 0 {
		text += fmt.Sprintf("Writes paused for %.3f s.\n", result.PauseSeconds)
	}
	return text + formatImportNotes(result.Report) + "Connect the application with a libSQL driver and a token from `bilberry token create`.\n"
}

// listSourceRows returns the lines of a status that concern a followed file.
func listSourceRows(status adminapi.SourceStatus) (rows [][]string) {
	if source := status.Source; source != nil {
		text := fmt.Sprintf("%s %s:%s, last contact %s", source.State, source.Host, source.Path, formatOptionalTime(&source.LastContactAt, ""))
		if source.FileRemoved {
			text += "; the file was removed"
		}
		if source.CopiedBytes > 0 {
			text += ", " + formatBytes(source.CopiedBytes) + " received"
		}
		rows = append(rows, []string{"Source", text})
		if source.Cutover != "" {
			rows = append(rows, []string{"Cutover", "at the step " + source.Cutover})
		}
	}
	addPeriods := func(title, suffix string, periods []adminapi.Range) {
		for _, period := range periods {
			rows = append(rows, []string{title, fmt.Sprintf("%s to %s, between txids %d and %d%s",
				formatTime(period.FromTime), formatTime(period.ToTime), period.FromTxid, period.ToTxid, suffix)})
		}
	}
	addPeriods("Uncaptured", "", status.Uncaptured)
	addPeriods("Uncertain times", "; the agent was stopped or delayed, or its clock was wrong", status.Uncertain)
	return rows
}
