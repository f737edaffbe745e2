package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

// formatOptionalTime formats t to the second. It is for times that do not select a point.
func formatOptionalTime(t *time.Time, absent string) string {
	if t == nil {
		return absent
	}
	return formatTime(t.Truncate(time.Second))
}

func newTenantStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:         "status TENANT",
		Short:       "Show a tenant's positions, lag and restorable ranges",
		Example:     "  bilberry tenant status shop",
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	includeDeleted := command.Flags().Bool("deleted", false, "show the tenant even if it is deleted")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		getStatus := cluster.GetStatus
		if *includeDeleted {
			getStatus = cluster.GetStatusIncludingDeleted
		}
		status, err := getStatus(ctx, arguments[0])
		return commandOutput{value: status, text: formatStatus(status)}, err
	})
}

func formatStatus(status adminapi.TenantStatus) string {
	if status.Source != nil && status.Source.State == adminapi.SourceCopying {
		return formatTable(append([][]string{{"Tenant", status.Name + ", not backed up until its copy ends"}}, listSourceRows(status.SourceStatus)...))
	}
	rows := [][]string{
		{"Tenant", fmt.Sprintf("%s (%s)", status.Name, status.ID)},
		{"Owner", status.Owner},
		{"Size", formatBytes(status.SizeBytes)},
		{"Committed", fmt.Sprintf("txid %d", status.CommitTxid)},
		{"Backed up", fmt.Sprintf("txid %d, through %s, lag %.3f s", status.BackupTxid, formatTime(status.BackupTime), status.LagSeconds)},
		{"Generation", status.Generation},
		{"Verified", formatOptionalTime(status.VerifiedAt, "not yet")},
		{"Retention", cmp.Or(status.Settings.Retention, "unknown, so nothing expires")},
		{"Quotes", "double-quoted strings are " + formatDoubleQuotedStrings(status.Settings)},
	}
	rows = slices.Concat(rows, listLimitRows(status.Settings), listForkRows(status.ForkStatus), listSourceRows(status.SourceStatus))
	for _, restorable := range status.Restorable {
		rows = append(rows, []string{"Restorable", formatRange(restorable)})
	}
	for _, lost := range status.Lost {
		rows = append(rows, []string{"LOST", formatRange(lost)})
	}
	if status.SnapshotPendingSince != nil {
		rows = append(rows, []string{"Snapshot", "pending since " + formatOptionalTime(status.SnapshotPendingSince, "")})
	}
	if status.DeletedAt != nil {
		rows = append(rows, []string{"Deleted", formatOptionalTime(status.DeletedAt, "")})
	}
	if status.Standby != "" {
		rows = append(rows, []string{"Standby", status.Standby})
	}
	if !status.Hydrated {
		rows = append(rows, []string{"Hydrated", "no, some pages are read from the object store"})
	}
	if !status.Protected {
		rows = append(rows, []string{"UNPROTECTED", "the backup chain is broken and its repair is incomplete"})
	}
	return formatTable(rows)
}

func formatRange(r adminapi.Range) string {
	return fmt.Sprintf("txid %d to %d, %s to %s", r.FromTxid, r.ToTxid, formatTime(r.FromTime), formatTime(r.ToTime))
}

func newTenantChainCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "chain TENANT",
		Short:   "Show a tenant's generations, their parents, snapshots and segments",
		Example: "  bilberry tenant chain shop",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		generations, err := cluster.ListGenerations(ctx, arguments[0])
		sections := make([]string, len(generations))
		for index, generation := range generations {
			sections[index] = formatGeneration(generation)
		}
		return commandOutput{value: adminapi.GenerationList{Generations: generations}, text: strings.Join(sections, "\n")}, err
	})
}

func formatGeneration(generation adminapi.Generation) string {
	parent, snapshot := "none", formatBytes(generation.SnapshotBytes)
	if link := generation.Parent; link != nil {
		parent = fmt.Sprintf("%s, generation %s, txid %d", link.Tenant, link.Generation, link.Txid)
	}
	if generation.SnapshotPending {
		snapshot = "pending"
	} else if generation.Superseded {
		snapshot = "cancelled; restores use the parent"
	}
	rows := [][]string{
		{"  Parent", parent},
		{"  Base", formatReceipt(adminapi.Receipt{Txid: generation.BaseTxid, Timestamp: generation.BaseTime, Checksum: generation.BaseChecksum})},
		{"  Snapshot", snapshot},
	}
	segments, byteCounts := map[int][]adminapi.Segment{}, map[int]int64{}
	for _, segment := range generation.Segments {
		segments[segment.Level] = append(segments[segment.Level], segment)
		byteCounts[segment.Level] += segment.SizeBytes
	}
	for _, level := range slices.Backward(slices.Sorted(maps.Keys(segments))) {
		list := segments[level]
		rows = append(rows, []string{fmt.Sprintf("  Level %d", level), fmt.Sprintf("txid %d to %d, %s in %s",
			list[0].FromTxid, list[len(list)-1].ToTxid, formatBytes(byteCounts[level]), formatCount(len(list), "segment"))})
	}
	return fmt.Sprintf("Generation %s (%s)\n%s", generation.ID, generation.Reason, formatTable(rows))
}
