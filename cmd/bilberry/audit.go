package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	auditLineFormat = "%-24s  %-16s  %-20s  %-16s  %-9s  %s\n"
	auditTimeFormat = "2006-01-02T15:04:05.000Z"
	auditPageSize   = 1000
	// storedAuditPageSize is larger, because each page lists the store again.
	storedAuditPageSize = 20000
)

type auditPageReader func(ctx context.Context, query adminapi.AuditQuery, cursor string, limit int) (adminapi.AuditPage, error)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "List who did what, from the audit log of all nodes",
		Long: `List the audit records of all nodes, oldest first. With --store it reads a bucket or a mirror, and needs no node.

Times are inclusive, and all conditions must hold. If an object of the log is damaged, it prints the rest and fails.`,
		Example: `  bilberry audit --tenant shop --since "30 days ago"
  bilberry audit --holder ada --json
  bilberry audit --store s3://backups-west/production --limit 100`,
		Args: checkArgumentCount,
	}
	for _, flag := range [][2]string{
		{"tenant", "list only the calls to the tenant `NAME`"},
		{"holder", "list only the calls of the holder `NAME`, or of an actor such as admin or token:ID"},
		{"cursor", "continue at the `CURSOR` that a run with --limit has printed"},
	} {
		command.Flags().String(flag[0], "", flag[1])
		setFlagCompletions(command, flag[0])
	}
	command.Flags().Uint("limit", 0, "stop after `N` records (default: list all)")
	addPeriodFlags(command)
	return bindLogAction(command, func(ctx context.Context, cluster *client.Client) (commandOutput, error) {
		return listAuditRecords(ctx, command, cluster.ReadAuditLog, auditPageSize)
	}, func(ctx context.Context, store objectstore.Store) (commandOutput, error) {
		readPage := func(ctx context.Context, query adminapi.AuditQuery, cursor string, limit int) (adminapi.AuditPage, error) {
			return auditstore.ReadPage(ctx, auditstore.Store{Store: store, Kind: layout.AuditObject}, query, cursor, limit)
		}
		return listAuditRecords(ctx, command, readPage, storedAuditPageSize)
	})
}

func parseAuditFlags(command *cobra.Command) (adminapi.AuditQuery, error) {
	from, to, periodErr := parsePeriodFlags(command)
	tenant, tenantErr := parseNameFlag(command, "tenant")
	holder, holderErr := parseNameFlag(command, "holder")
	return adminapi.AuditQuery{Tenant: tenant, Holder: holder, FromTime: from, ToTime: to}, cmp.Or(periodErr, tenantErr, holderErr)
}

// listAuditRecords prints each page as it arrives. With --json it returns them as one.
func listAuditRecords(ctx context.Context, command *cobra.Command, readPage auditPageReader, pageSize int) (commandOutput, error) {
	query, err := parseAuditFlags(command)
	if err != nil {
		return commandOutput{}, err
	}
	limit, _ := command.Flags().GetUint("limit")
	whole := adminapi.AuditPage{NextCursor: command.Flag("cursor").Value.String()}
	for recordCount, isFirst := 0, true; isFirst || whole.NextCursor != "" && (limit == 0 || recordCount < int(limit)); isFirst = false {
		if limit > 0 {
			pageSize = min(pageSize, int(limit)-recordCount)
		}
		page, err := readPage(ctx, query, whole.NextCursor, pageSize)
		if err != nil {
			return commandOutput{}, err
		}
		if len(page.UnconfirmedNodes) > 0 {
			whole.UnconfirmedNodes = page.UnconfirmedNodes
			printNotice(command, "No answer from %s. Its latest records are listed if its log replica has answered.", strings.Join(page.UnconfirmedNodes, ", "))
		}
		whole.NextCursor, whole.DamagedObjects = page.NextCursor, append(whole.DamagedObjects, page.DamagedObjects...)
		if recordCount += len(page.Records); isJSONOutput(command) {
			whole.Records = append(whole.Records, page.Records...)
			progress.Report(ctx, fmt.Sprintf("read %d records", recordCount), 0, 0)
		} else if _, err := fmt.Fprint(command.OutOrStdout(), formatAuditRecords(page.Records, isFirst)); err != nil {
			return commandOutput{}, err
		}
	}
	if whole.NextCursor != "" {
		printNotice(command, "More records may follow; continue with --cursor %s", whole.NextCursor)
	}
	if whole.DamagedObjects = slices.Compact(slices.Sorted(slices.Values(whole.DamagedObjects))); len(whole.DamagedObjects) > 0 {
		return commandOutput{}, cmp.Or[error](printResult(command, whole, ""), failure.Errorf(failure.ObjectCorrupt,
			"records may be missing, because these objects of the audit log are damaged: %s", strings.Join(whole.DamagedObjects, ", ")))
	}
	return commandOutput{value: whole}, nil
}

func formatAuditRecords(records []adminapi.AuditRecord, hasHeading bool) string {
	var text strings.Builder
	if hasHeading {
		fmt.Fprintf(&text, auditLineFormat, "TIME", "HOLDER", "TENANT", "ACTION", "OUTCOME", "DETAILS")
	}
	// The records escape the characters that matter in SQL, but not every one that a terminal interprets.
	unescape := strings.NewReplacer(`\\`, `\\`, `\u003c`, "<", `\u003e`, ">", `\u0026`, "&")
	replaceControl := func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}
	for _, record := range records {
		fmt.Fprintf(&text, auditLineFormat, record.Time.UTC().Format(auditTimeFormat), cmp.Or(record.Holder, record.Actor),
			strings.Map(replaceControl, cmp.Or(record.Tenant, "-")), record.Action, record.Outcome,
			strings.Map(replaceControl, unescape.Replace(string(record.Details))))
	}
	return text.String()
}
