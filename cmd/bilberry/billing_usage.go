package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/usage"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

type usagePageReader func(ctx context.Context, query adminapi.UsageQuery, cursor string, limit int) (adminapi.UsageReport, error)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Report each tenant's requests, commits, rows written and bytes, for billing",
		Long: `Report what each tenant did in a period, and what it stored at the period's end. Deleted tenants are included.

The period includes its start and excludes its end, so adjacent periods count nothing twice. By default it
is the current month, in UTC. With --store it reads a bucket or a mirror, and needs no node.`,
		Example: `  bilberry usage
  bilberry usage --tenant shop --since "7 days ago"
  bilberry usage --from-time 2026-03-01T00:00:00Z --to-time 2026-04-01T00:00:00Z --json`,
		Args: checkArgumentCount,
	}
	addPeriodFlags(command)
	command.Flags().String("tenant", "", "report only the tenants that have had the `NAME`")
	command.Flags().String("prefix", "", "report only the tenants whose name starts with `PREFIX`")
	setFlagCompletions(command, "tenant")
	setFlagCompletions(command, "prefix")
	return bindLogAction(command, func(ctx context.Context, cluster *client.Client) (commandOutput, error) {
		return reportUsage(ctx, command, cluster.ListUsage)
	}, func(ctx context.Context, store objectstore.Store) (commandOutput, error) {
		return reportUsage(ctx, command, func(ctx context.Context, query adminapi.UsageQuery, _ string, _ int) (adminapi.UsageReport, error) {
			return usage.ReadReport(ctx, store, query, time.Now(), "", math.MaxInt)
		})
	})
}

func reportUsage(ctx context.Context, command *cobra.Command, readPage usagePageReader) (commandOutput, error) {
	from, to, periodErr := parsePeriodFlags(command)
	name, nameErr := parseTenantFlag(command)
	prefix, prefixErr := parseNameFlag(command, "prefix")
	if err := cmp.Or(periodErr, nameErr, prefixErr); err != nil {
		return commandOutput{}, err
	}
	query := adminapi.UsageQuery{FromTime: from, ToTime: to, Name: name, Prefix: prefix}
	whole, err := readPage(ctx, query, "", adminapi.MaxUsagePageSize)
	query.FromTime, query.ToTime = &whole.FromTime, &whole.ToTime
	for err == nil && whole.NextCursor != "" {
		var page adminapi.UsageReport
		page, err = readPage(ctx, query, whole.NextCursor, adminapi.MaxUsagePageSize)
		whole.Tenants, whole.NextCursor = append(whole.Tenants, page.Tenants...), page.NextCursor
		addReportGaps(&whole.ReportGaps, page.ReportGaps)
	}
	if err != nil {
		return commandOutput{}, err
	}
	return finishReport(command, commandOutput{value: whole, text: formatUsage(whole)}, whole.ReportGaps)
}

func formatUsage(report adminapi.UsageReport) string {
	rows := [][]string{{"TENANT", "REQUESTS", "COMMITS", "ROWS WRITTEN", "DATABASE", "BACKUP"}}
	for _, tenant := range report.Tenants {
		database := formatBytes(tenant.DatabaseBytes)
		if tenant.Deleted {
			database = "deleted"
		}
		rows = append(rows, []string{
			tenant.Name, fmt.Sprint(tenant.Requests), fmt.Sprint(tenant.Commits), fmt.Sprint(tenant.RowsWritten), database, formatBytes(tenant.BackupBytes),
		})
	}
	return fmt.Sprintf("%s\nFrom %s to %s. Each crash of a node omits up to %g s of its tenants' activity.\n",
		formatTable(rows), formatOptionalTime(&report.FromTime, ""), formatOptionalTime(&report.ToTime, ""), report.ErrorBoundSeconds)
}
