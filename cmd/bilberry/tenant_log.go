package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	commitLineFormat = "%-10v  %-30s  %6s  %s\n"
	// commitTimeFormat has a fixed width, and every digit that a point needs to select the commit.
	commitTimeFormat = "2006-01-02T15:04:05.000000000Z"
)

func newTenantLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log TENANT",
		Short: "List a tenant's commits and what each changed",
		Long: `List a tenant's retained commits, oldest first, with the rows that each inserted (+), updated (~) and deleted (-).

Ranges are inclusive, and all conditions must hold. A commit without row counts, such as an in-place
restore, is listed if it may match, unless --skip-uncounted is given.`,
		Example: `  bilberry tenant log shop --from-time "10m ago"
  bilberry tenant log shop --table orders --min-rows 1000
  bilberry tenant log shop --schema-changed --json`,
		Args: checkArgumentCount,
	}
	flags := command.Flags()
	for _, flag := range [][2]string{
		{"from-txid", "start at transaction `N`"}, {"to-txid", "end at transaction `N`"},
		{"from-time", "start at `TIME`, such as \"2026-03-01 14:03:07 +01:00\" or \"10m ago\""}, {"to-time", "end at `TIME`"},
		{"table", "list only the commits that changed the rows or the definition of the table `NAME`"},
	} {
		flags.String(flag[0], "", flag[1])
		setFlagCompletions(command, flag[0])
	}
	flags.Bool("schema-changed", false, "list only the commits that changed the schema")
	minRows := flags.Uint64("min-rows", 0, "list only the commits that changed at least `N` rows, of --table if that is given")
	skipsUncounted := flags.Bool("skip-uncounted", false, "leave out the commits without row counts")
	limit := flags.Uint("limit", 0, "stop after `N` commits (default: list all)")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		query, err := parseCommitFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		query.MinRows, query.SkipUncounted = *minRows, *skipsUncounted
		return listCommits(ctx, command, cluster, arguments[0], query, int(*limit))
	})
}

func parseCommitFlags(command *cobra.Command) (query adminapi.CommitQuery, err error) {
	flags := command.Flags()
	if query.Table, _ = flags.GetString("table"); query.Table == "" && flags.Changed("table") {
		return query, newUsageError("--table is empty, expected the name of a table")
	}
	if isSchemaChanged, _ := flags.GetBool("schema-changed"); flags.Changed("schema-changed") {
		query.SchemaChanged = &isSchemaChanged
	}
	var errs [4]error
	query.FromTxid, errs[0] = parseTxidFlag(command, "from-txid")
	query.ToTxid, errs[1] = parseTxidFlag(command, "to-txid")
	query.FromTime, errs[2] = parseTimeFlag(command, "from-time")
	query.ToTime, errs[3] = parseTimeFlag(command, "to-time")
	return query, cmp.Or(errs[:]...)
}

// listCommits prints each page as it arrives. With --json it returns them as one.
func listCommits(
	ctx context.Context, command *cobra.Command, cluster *client.Client, name string, query adminapi.CommitQuery, limit int,
) (commandOutput, error) {
	var whole adminapi.CommitList
	for commitCount, isFirst := 0, true; isFirst || whole.NextCursor != "" && (limit == 0 || commitCount < limit); isFirst = false {
		pageSize := adminapi.MaxCommitLimit
		if limit > 0 {
			pageSize = min(pageSize, limit-commitCount)
		}
		page, err := cluster.ListCommits(ctx, name, query, whole.NextCursor, pageSize)
		if err != nil {
			return commandOutput{}, err
		}
		if isFirst {
			// A busy tenant would otherwise keep the listing from ending.
			whole.OldestTxid, whole.LatestTxid, query.ToTxid = page.OldestTxid, page.LatestTxid, cmp.Or(query.ToTxid, &page.LatestTxid)
		}
		if whole.NextCursor, whole.Lost = page.NextCursor, append(whole.Lost, page.Lost...); isJSONOutput(command) {
			whole.Commits = append(whole.Commits, page.Commits...)
		} else if err := printCommitPage(command, page, commitCount == 0); err != nil {
			return commandOutput{}, err
		}
		if commitCount += len(page.Commits); commitCount == 0 && page.NextCursor != "" {
			progress.Report(ctx, "searching from txid "+page.NextCursor, 0, 0)
		} else if commitCount == 0 {
			printProgressNotice(command, "No commit matches. %s", describeRetainedCommits(name, page))
		}
	}
	if whole.NextCursor != "" {
		printProgressNotice(command, "Stopped at --limit %d; continue with --from-txid %s.", limit, whole.NextCursor)
	}
	return commandOutput{value: whole}, nil
}

func describeRetainedCommits(name string, page adminapi.CommitList) string {
	text := fmt.Sprintf("The last txid of %s is %d.", name, page.LatestTxid)
	if page.OldestTxid > 1 {
		text += fmt.Sprintf(" It retains no commit of its own before txid %d.", page.OldestTxid)
	}
	return text
}

func printCommitPage(command *cobra.Command, page adminapi.CommitList, isFirst bool) error {
	for _, lost := range page.Lost {
		printProgressNotice(command, "The backup lacks txids %d to %d, so they were not searched.", lost.FromTxid, lost.ToTxid)
	}
	var text strings.Builder
	if isFirst && len(page.Commits) > 0 {
		fmt.Fprintf(&text, commitLineFormat, "TXID", "COMMITTED", "PAGES", "CHANGES")
	}
	for _, commit := range page.Commits {
		pageCount := "-"
		if commit.PageCount != nil {
			pageCount = fmt.Sprint(*commit.PageCount)
		}
		fmt.Fprintf(&text, commitLineFormat, commit.Txid, commit.Timestamp.UTC().Format(commitTimeFormat), pageCount, formatCommitChanges(commit))
	}
	_, err := fmt.Fprint(command.OutOrStdout(), text.String())
	return err
}

func formatCommitChanges(commit adminapi.Commit) string {
	var parts []string
	if commit.SchemaChanged != nil && *commit.SchemaChanged {
		parts = append(parts, strings.Join(append([]string{"schema"}, convertEach(commit.SchemaTables, formatTableName)...), " "))
		parts[0] = "[" + strings.Replace(parts[0], " ", ": ", 1) + "]"
	}
	for _, table := range commit.Tables {
		part := formatTableName(table.Name)
		for index, rowCount := range []uint64{table.Inserted, table.Updated, table.Deleted} {
			if rowCount > 0 {
				part += fmt.Sprintf(" %c%d", "+~-"[index], rowCount)
			}
		}
		parts = append(parts, part)
	}
	if !commit.Counted {
		parts = append(parts, "["+strings.TrimPrefix(commit.Origin+", no row counts]", ", "))
	}
	text := cmp.Or(strings.Join(parts, ", "), "[no rows]")
	if commit.Source != "" {
		text += " [inherited from " + commit.Source + "]"
	}
	return text
}

// formatTableName quotes a name that could pass for other output, or control the terminal.
func formatTableName(name string) string {
	if quoted := strconv.Quote(name); name == "" || quoted != `"`+name+`"` || strings.ContainsAny(name, " ,[]") {
		return quoted
	}
	return name
}
