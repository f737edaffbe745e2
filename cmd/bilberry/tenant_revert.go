package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert TENANT",
		Short: "Undo the row changes of a commit, and keep later writes",
		Long: `Undo the row changes of a commit or a range of commits, and keep later writes.

The revert is one new transaction. A row that a later commit has written, or that would
violate a constraint, is a conflict. By default one conflict leaves the database unchanged.`,
		Example: `  bilberry tenant revert shop --txid 2266 --dry-run
  bilberry tenant revert shop --txid 2266
  bilberry tenant revert shop --from-txid 2266 --to-txid 2270 --table customers --on-conflict skip`,
		Args: checkArgumentCount,
	}
	var request adminapi.RevertRequest
	flags := command.Flags()
	flags.String("txid", "", "revert the commit `N`")
	flags.String("from-txid", "", "revert the commits from `N`, inclusive")
	flags.String("to-txid", "", "revert the commits up to `N`, inclusive")
	flags.StringVar(&request.Table, "table", "", "revert only the rows of the table `NAME`")
	flags.StringVar(&request.OnConflict, "on-conflict", adminapi.OnConflictFail, "fail, or skip to revert the other rows")
	maxConflictCount := flags.Int64("max-conflict-count", 0, "with --on-conflict skip, fail if there are more than `N` conflicts (default: no limit)")
	flags.BoolVar(&request.MergeColumns, "merge-columns", false, "revert an update although later commits changed other columns of its row")
	flags.BoolVar(&request.ValuesOnly, "values-only", false, "compare only the current rows, without reading the later commits")
	flags.BoolVar(&request.DryRun, "dry-run", false, "only count the rows and list the conflicts")
	addUndoFlags(command)
	for _, name := range []string{"txid", "from-txid", "to-txid", "table", "max-conflict-count"} {
		setFlagCompletions(command, name)
	}
	setFlagCompletions(command, "on-conflict", adminapi.OnConflictFail, adminapi.OnConflictSkip)
	command.MarkFlagsOneRequired("txid", "from-txid")
	command.MarkFlagsMutuallyExclusive("txid", "from-txid")
	command.MarkFlagsRequiredTogether("from-txid", "to-txid")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (_ commandOutput, err error) {
		for name, txid := range map[string]**chain.Txid{"txid": &request.Txid, "from-txid": &request.FromTxid, "to-txid": &request.ToTxid} {
			if *txid, err = parseTxidFlag(command, name); err != nil {
				return commandOutput{}, err
			}
		}
		if err := refuseEmptyFlags(command, "table", "on-conflict"); err != nil {
			return commandOutput{}, err
		}
		if flags.Changed("max-conflict-count") {
			request.MaxConflictCount = maxConflictCount
		}
		result, err := cluster.RevertCommits(ctx, arguments[0], request)
		if err != nil {
			printErrorConflicts(command, err)
			return commandOutput{}, err
		}
		return commandOutput{value: result, text: describeRevert(request, result)}, nil
	})
}

// addUndoFlags accepts --force as the other restoring commands do, although an undo needs none: it keeps later writes.
// It also makes the errors of command name its flags.
func addUndoFlags(command *cobra.Command) {
	command.Annotations = map[string]string{requestFlagsAnnotation: ""}
	command.Flags().Bool("force", false, "accepted as by tenant restore, and not needed")
	_ = command.Flags().MarkHidden("force") // The flag exists.
}

// refuseEmptyFlags keeps an unset shell variable from selecting a default.
func refuseEmptyFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	return nil
}

func printErrorConflicts(command *cobra.Command, err error) {
	if cause := failure.From(err); cause.ConflictCount > 0 {
		printNotice(command, "%s", formatConflicts(cause.ConflictCount, cause.Conflicts))
	}
}

func formatConflicts(count int64, conflicts []adminapi.RevertConflict) string {
	const maxPrintedConflicts = 20
	conflicts = conflicts[:min(len(conflicts), maxPrintedConflicts)]
	rows := [][]string{{"TABLE", "KEY", "OPERATION", "CONFLICT", "LATER TXID"}}
	for _, conflict := range conflicts {
		txid := "-"
		if conflict.Txid != 0 {
			txid = fmt.Sprint(conflict.Txid)
		}
		rows = append(rows, []string{formatSQLName(conflict.Table), string(conflict.Key), conflict.Operation, string(conflict.Reason), txid})
	}
	if count > int64(len(conflicts)) {
		return formatTable(rows) + fmt.Sprintf("and %d more\n", count-int64(len(conflicts)))
	}
	return formatTable(rows)
}

// formatSQLName quotes a name that has a control character, which a terminal would interpret.
func formatSQLName(name string) string {
	if quoted := fmt.Sprintf("%q", name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}

func describeRevert(request adminapi.RevertRequest, result adminapi.RevertResult) string {
	var text strings.Builder
	var commits string
	verb := "Reverted"
	if result.DryRun {
		verb = "Would revert"
	}
	if first, last, _ := request.GetRange(); first == last { // The node has validated the request.
		commits = fmt.Sprint("txid ", first)
	} else {
		commits = fmt.Sprintf("txids %d to %d", first, last)
	}
	rowCount := int(result.Inserted + result.Updated + result.Deleted)
	fmt.Fprintf(&text, "%s %s of %s in %s, with %s.\n", verb, formatCount(rowCount, "row"), commits, result.Name,
		formatCount(int(result.ConflictCount), "conflict"))
	if rowCount > 0 {
		rows := [][]string{{"TABLE", "INSERTED", "UPDATED", "DELETED"}}
		for _, table := range result.Tables {
			rows = append(rows, []string{formatSQLName(table.Name), fmt.Sprint(table.Inserted), fmt.Sprint(table.Updated), fmt.Sprint(table.Deleted)})
		}
		text.WriteString(formatTable(rows))
	}
	if result.ConflictCount > 0 {
		text.WriteString("These rows stay as they are:\n" + formatConflicts(result.ConflictCount, result.Conflicts))
	}
	switch {
	case request.AcceptsConflicts(result.ConflictCount):
	case request.MaxConflictCount != nil:
		text.WriteString("The revert fails unless you raise --max-conflict-count.\n")
	default:
		text.WriteString("The revert fails unless you pass --on-conflict skip.\n")
	}
	if result.Txid != 0 {
		fmt.Fprintf(&text, "Committed txid %d. Undo with: bilberry tenant revert %s --txid %[1]d\n", result.Txid, result.Name)
	}
	return text.String()
}
