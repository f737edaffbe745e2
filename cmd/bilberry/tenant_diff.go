package main

import (
	"bufio"
	"cmp"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
)

func newTenantDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff TENANT",
		Short: "Show the rows and definitions that differ between two points",
		Long: `Show the rows and definitions that differ between two points, or that one commit changed.
The first point may be the later one.

The table abbreviates long values, and shows only the changed columns of an update. --json has every value.
--sql writes one transaction that changes the first point into the second.`,
		Example: "  bilberry tenant diff shop --txid 1042\n  bilberry tenant diff shop --from-timestamp \"1h ago\" --table orders --json\n" +
			"  bilberry tenant diff shop --from-mark before-deploy --to-txid 1100 --sql > changes.sql",
		Args: checkArgumentCount, ValidArgsFunction: completeArgument, PreRunE: validateNames,
		RunE: runTenantDiff,
	}
	addClusterFlags(command)
	addPrefixedPointFlags(command, "from-", "the first point, the state", "commit before --txid")
	addPrefixedPointFlags(command, "to-", "the second point, the state", "latest")
	command.Flags().String("txid", "", "show what commit `N` changed")
	command.Flags().String("table", "", "compare only the table `NAME`")
	command.Flags().Bool("sql", false, "write SQL that changes the first point into the second")
	command.Flags().Int("limit", 0, "stop after `N` rows (default: all)")
	for _, name := range []string{"from-txid", "from-timestamp", "from-mark", "to-txid", "to-timestamp", "to-mark"} {
		command.MarkFlagsMutuallyExclusive("txid", name)
	}
	command.MarkFlagsMutuallyExclusive("sql", "limit")
	for _, name := range []string{"txid", "table", "limit"} {
		setFlagCompletions(command, name)
	}
	return command
}

func parseDiffFlags(command *cobra.Command) (query adminapi.DiffQuery, rowLimit int, err error) {
	query.Table, _ = command.Flags().GetString("table")
	query.IsSQL, _ = command.Flags().GetBool("sql")
	rowLimit, _ = command.Flags().GetInt("limit")
	switch {
	case command.Flags().Changed("table") && query.Table == "":
		return query, 0, newUsageError("--table is empty, expected the name of a table")
	case command.Flags().Changed("limit") && rowLimit < 1:
		return query, 0, newUsageError("--limit is %d, expected at least 1", rowLimit)
	}
	txid, err := parseTxidFlag(command, "txid")
	switch {
	case err != nil:
		return query, 0, err
	case txid != nil && *txid == 0:
		return query, 0, newUsageError("--txid is 0, expected a commit from txid 1")
	case txid != nil:
		query.From, query.To = chain.AtTxid(*txid-1), chain.AtTxid(*txid)
		return query, rowLimit, nil
	}
	if query.From, err = parsePrefixedPointFlags(command, "from-"); err != nil {
		return query, 0, err
	} else if query.From == (chain.Point{}) {
		return query, 0, newUsageError("a diff needs --from-txid, --from-timestamp or --from-mark, or --txid for one commit")
	}
	query.To, err = parsePrefixedPointFlags(command, "to-")
	return query, rowLimit, err
}

func runTenantDiff(command *cobra.Command, arguments []string) error {
	query, rowLimit, err := parseDiffFlags(command)
	if err != nil {
		return err
	}
	cluster, err := connectCluster(command)
	if err != nil {
		return err
	}
	query.Limit = min(cmp.Or(rowLimit, adminapi.MaxDiffLimit), adminapi.MaxDiffLimit)
	output := bufio.NewWriter(command.OutOrStdout())
	var printer diffPrinter = &diffTablePrinter{}
	if isJSONOutput(command) {
		printer = &diffJSONPrinter{isSQL: query.IsSQL}
	} else if query.IsSQL {
		printer = diffSQLPrinter{}
	}
	ctx, stopProgressBar := startProgressBar(command)
	defer stopProgressBar()
	progress.Report(ctx, "comparing", 0, 0)
	rowCount, isTruncated := 0, false
	for page, err := range cluster.ReadDiffPages(ctx, arguments[0], query) {
		if err != nil {
			return err
		}
		if rowLimit > 0 && rowCount+len(page.Changes) >= rowLimit {
			isTruncated = page.NextCursor != "" || rowCount+len(page.Changes) > rowLimit
			page.Changes = page.Changes[:rowLimit-rowCount]
		}
		stopProgressBar()
		rowCount += len(page.Changes)
		if err := cmp.Or(printer.printPage(output, page), output.Flush()); err != nil {
			return err
		} else if isTruncated {
			break
		}
		progress.Report(ctx, "comparing, "+formatCount(rowCount, "row")+" so far", 0, 0)
	}
	stopProgressBar()
	printer.printEnd(output, isTruncated)
	return output.Flush()
}
