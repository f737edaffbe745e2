package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/control/verificationlog"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

type verificationPageReader func(ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int) (adminapi.VerificationPage, error)

func newReportCommand() *cobra.Command {
	return newGroupCommand("report", "Produce evidence for an auditor", newReportVerificationsCommand())
}

func newReportVerificationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verifications",
		Short: "List which backups were restored as a test, when, and with what result",
		Long: `List the scheduled and requested verifications of one tenant or of all, oldest first, failures included.

Times are inclusive. With --store it reads a bucket or a mirror, and needs no node.`,
		Example: `  bilberry report verifications --tenant shop --since "90 days ago"
  bilberry report verifications --failed
  bilberry report verifications --store s3://backups-west/production --json`,
		Args: checkArgumentCount,
	}
	addPeriodFlags(command)
	command.Flags().String("tenant", "", "list only the tenants that have had the `NAME`")
	setFlagCompletions(command, "tenant")
	command.Flags().Bool("failed", false, "list only the checks that did not pass")
	return bindLogAction(command, func(ctx context.Context, cluster *client.Client) (commandOutput, error) {
		return reportVerifications(ctx, command, cluster.ListVerifications, auditPageSize)
	}, func(ctx context.Context, store objectstore.Store) (commandOutput, error) {
		readPage := func(ctx context.Context, query adminapi.VerificationQuery, cursor string, limit int) (adminapi.VerificationPage, error) {
			return verificationlog.ReadStoredPage(ctx, store, query, cursor, limit)
		}
		return reportVerifications(ctx, command, readPage, storedAuditPageSize)
	})
}

func reportVerifications(ctx context.Context, command *cobra.Command, readPage verificationPageReader, pageSize int) (commandOutput, error) {
	from, to, periodErr := parsePeriodFlags(command)
	name, nameErr := parseTenantFlag(command)
	if err := cmp.Or(periodErr, nameErr); err != nil {
		return commandOutput{}, err
	}
	onlyFailed, _ := command.Flags().GetBool("failed")
	var whole adminapi.VerificationPage
	checkCount, failureCount, tenants := 0, 0, map[chain.TenantID]bool{}
	for isFirst := true; isFirst || whole.NextCursor != ""; isFirst = false {
		page, err := readPage(ctx, adminapi.VerificationQuery{Name: name, FromTime: from, ToTime: to}, whole.NextCursor, pageSize)
		if err != nil {
			return commandOutput{}, err
		}
		for _, verification := range page.Verifications {
			hasFailed := verification.Result != adminapi.VerificationPassed
			if tenants[verification.TenantID] = true; hasFailed {
				failureCount++
			}
			if hasFailed || !onlyFailed {
				whole.Verifications = append(whole.Verifications, verification)
			}
		}
		checkCount, whole.NextCursor = checkCount+len(page.Verifications), page.NextCursor
		addReportGaps(&whole.ReportGaps, page.ReportGaps)
		progress.Report(ctx, fmt.Sprintf("read %d verifications", checkCount), 0, 0)
	}
	text := fmt.Sprintf("%s\n%s of %s; %d did not pass.\n",
		formatVerifications(whole.Verifications), formatCount(checkCount, "check"), formatCount(len(tenants), "tenant"), failureCount)
	return finishReport(command, commandOutput{value: whole, text: text}, whole.ReportGaps)
}

func formatVerifications(verifications []adminapi.Verification) string {
	rows := [][]string{{"TIME", "TENANT", "CHECK", "CAUSE", "TXID", "CHECKSUM", "RESULT"}}
	for _, verification := range verifications {
		cause, txid, checksum, result := "scheduled", "-", "-", verification.Result
		if verification.Requested {
			cause = "requested"
		}
		if verification.Txid != nil {
			txid = fmt.Sprint(*verification.Txid)
		}
		if verification.Checksum != (chain.Checksum{}) {
			checksum = verification.Checksum.String()
		}
		if verification.Message != "" {
			result = fmt.Sprintf("%s %q", result, verification.Message)
		}
		rows = append(rows, []string{formatOptionalTime(&verification.Time, ""), verification.Tenant, string(verification.Check), cause, txid, checksum, result})
	}
	return formatTable(rows)
}
