package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantRestoreTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore-table TENANT [TABLE]",
		Short: "Bring back one table as it was at a point",
		Long: `Bring back one table as it was at a point, with its indexes and triggers.

The restore is one new transaction, and the other tables keep their later writes.`,
		Example: `  bilberry tenant restore-table shop orders --txid 4510
  bilberry tenant restore-table shop orders --timestamp "10m ago" --new-name orders_before
  bilberry tenant restore-table shop orders --mark pre-v42 --replace`,
		Args: checkArgumentCount,
	}
	var request adminapi.RestoreTableRequest
	addPointFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Table, "table", "", "the table `NAME`, in place of the second argument")
	flags.StringVar(&request.NewName, "new-name", "", "create a copy as `NAME`, without foreign keys to other tables")
	flags.BoolVar(&request.Replace, "replace", false, "drop the live table, with its later writes")
	flags.BoolVar(&request.AllowOrphans, "allow-orphans", false, "accept rows that would lack or change their parent, and broken triggers")
	flags.BoolVar(&request.DryRun, "dry-run", false, "only count the rows and check the foreign keys")
	flags.String("attempt", "", "run at most once for this `ID` and these flags (default with --replace: a random one)")
	addUndoFlags(command)
	setFlagCompletions(command, "attempt")
	setFlagCompletions(command, "table")
	setFlagCompletions(command, "new-name")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		if hasArgument := len(arguments) == 2; hasArgument == flags.Changed("table") {
			return commandOutput{}, newUsageError("name the table once, as the second argument or with --table")
		} else if hasArgument {
			request.Table = arguments[1]
		}
		if err := refuseEmptyFlags(command, "new-name"); err != nil {
			return commandOutput{}, err
		}
		request.Point = adminapi.NewPoint(point)
		attemptID, err := selectAttemptID(command, request)
		if err != nil {
			return commandOutput{}, err
		}
		result, err := restoreTable(ctx, cluster, arguments[0], attemptID, request)
		return commandOutput{value: result, text: describeTableRestore(result)}, err
	})
}

var attemptIDPattern = regexp.MustCompile(`^[\w.-]{1,128}$`)

// selectAttemptID returns "" if a repetition of request discards no write.
func selectAttemptID(command *cobra.Command, request adminapi.RestoreTableRequest) (string, error) {
	attemptFlag, timestampFlag := command.Flag("attempt"), command.Flag("timestamp")
	attemptID := attemptFlag.Value.String()
	_, timeError := time.Parse(time.RFC3339Nano, timestampFlag.Value.String())
	switch {
	case !attemptFlag.Changed && request.Replace && !request.DryRun:
		return rand.Text(), nil
	case attemptFlag.Changed && !attemptIDPattern.MatchString(attemptID):
		return "", newUsageError("--attempt is %.130q, expected 1 to 128 letters, digits, dots, hyphens or underscores", attemptID)
	case attemptFlag.Changed && timestampFlag.Changed && timeError != nil:
		return "", newUsageError("--attempt needs a --timestamp in RFC 3339, which selects the same point in each repetition")
	}
	return attemptID, nil
}

func restoreTable(
	ctx context.Context, cluster *client.Client, name, attemptID string, request adminapi.RestoreTableRequest,
) (adminapi.RestoreTableResult, error) {
	if attemptID == "" {
		return cluster.RestoreTable(ctx, name, request)
	}
	result, err := cluster.RestoreTableOnce(ctx, name, attemptID, request)
	if failure.CodeOf(err) == failure.OutcomeUnknown {
		repetition := "--attempt " + attemptID
		if request.Timestamp != nil {
			repetition += " --timestamp " + request.Timestamp.Format(time.RFC3339Nano)
		}
		err = failure.Errorf(failure.OutcomeUnknown, "%s; a second restore would discard the writes since the first, so repeat the "+
			"command only with %s, or look for its commit with tenant log --table", failure.From(err).Message, repetition)
	}
	return result, err
}

func describeTableRestore(result adminapi.RestoreTableResult) string {
	var text strings.Builder
	verb := "Restored"
	if result.DryRun {
		verb = "Would restore"
	}
	fmt.Fprintf(&text, "%s table %s of %s with %s", verb, formatSQLName(result.Table), result.Name, formatCount(int(result.RowCount), "row"))
	if result.ReplacedRowCount != nil {
		fmt.Fprintf(&text, ", in place of %s", formatCount(int(*result.ReplacedRowCount), "row"))
	}
	fmt.Fprintf(&text, ".\nReceipt: %s\n", formatReceipt(result.Receipt))
	for _, list := range []struct {
		label string
		names []string
	}{
		{"Indexes", result.Indexes}, {"Triggers", result.Triggers}, {"Search indexes", result.SearchIndexes},
		{"Triggers that fail writes until their tables and columns exist again", result.BrokenTriggers},
	} {
		if len(list.names) > 0 {
			fmt.Fprintf(&text, "%s: %s\n", list.label, formatSQLName(strings.Join(list.names, ", ")))
		}
	}
	if result.OrphanCount > 0 {
		fmt.Fprintf(&text, "Rows without a parent, or with another one: %d\n", result.OrphanCount)
	}
	if result.Txid != 0 {
		fmt.Fprintf(&text, "Committed txid %d. The previous state is txid %d.\n", result.Txid, result.UndoTxid)
	}
	return text.String()
}
