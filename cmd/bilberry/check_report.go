package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/checker/judge"
)

// printCheckReports returns an error if any report has a violation.
func printCheckReports(command *cobra.Command, reports []*judge.Report) error {
	slices.SortFunc(reports, func(x, y *judge.Report) int { return cmp.Compare(x.Seed, y.Seed) })
	var verdicts strings.Builder
	var violationErr error
	for _, report := range reports {
		verdict := "passed"
		if len(report.Violations) > 0 {
			verdict, violationErr = "FAILED: "+formatNamedCounts(report.ViolationCounts), errors.New("the check found violations")
		}
		fmt.Fprintf(&verdicts, "%s %s\n", report.HistoryPath, verdict)
		for _, violation := range report.Violations {
			fmt.Fprintf(&verdicts, "  %s: %s: %s\n", violation.Check, cmp.Or(violation.Tenant, "cluster"), violation.Message)
		}
	}
	return errors.Join(printResult(command, reports, "%s\n%s", formatCheckTotals(reports), &verdicts), violationErr)
}

func formatCheckTotals(reports []*judge.Report) string {
	sumCounts := func(getCount func(*judge.Report) int) string {
		sum := 0
		for _, report := range reports {
			sum += getCount(report)
		}
		return fmt.Sprint(sum)
	}
	faults := map[string]int{}
	for _, report := range reports {
		for name, count := range report.Faults {
			faults[name] += count
		}
	}
	requestRows := [][]string{{"REQUEST", "ACKNOWLEDGED", "REFUSED", "UNKNOWN"}}
	for _, kind := range slices.Sorted(maps.Keys(reports[0].Requests)) {
		row := []string{string(kind)}
		for _, outcome := range []history.Outcome{history.Acknowledged, history.Refused, history.Unknown} {
			row = append(row, sumCounts(func(r *judge.Report) int { return r.Requests[kind][outcome] }))
		}
		requestRows = append(requestRows, row)
	}
	return formatTable(requestRows) + "\n" + formatTable([][]string{
		{"Tenants restored", sumCounts(func(r *judge.Report) int { return r.TenantCount })},
		{"Restores equal to the replayed SQL", sumCounts(func(r *judge.Report) int { return r.RestoreCount })},
		{"  also compared with an export's bytes", sumCounts(func(r *judge.Report) int { return r.ExportComparisonCount })},
		{"Restores without an expected content", sumCounts(func(r *judge.Report) int { return r.UndeterminedRestoreCount })},
		{"Commit summaries equal to the replayed SQL", sumCounts(func(r *judge.Report) int { return r.SummaryCount })},
		{"Diffs equal to the replayed SQL", sumCounts(func(r *judge.Report) int { return r.DiffCount })},
		{"Reverts equal to the model", sumCounts(func(r *judge.Report) int { return r.RevertCount })},
		{"Table restores equal to the model", sumCounts(func(r *judge.Report) int { return r.TableRestoreCount })},
		{"Repetitions of those with the same reply", sumCounts(func(r *judge.Report) int { return r.RepeatedUndoCount })},
		{"Reads by mark", sumCounts(func(r *judge.Report) int { return r.MarkReadCount })},
		{"  beyond retention", sumCounts(func(r *judge.Report) int { return r.ExpiredMarkReadCount })},
		{"Timestamp answers proved exact", sumCounts(func(r *judge.Report) int { return r.TimestampCount })},
		{"Failures that named a damaged object", sumCounts(func(r *judge.Report) int { return r.DamageFailureCount })},
		{"Objects damaged during other faults", sumCounts(func(r *judge.Report) int { return r.OverlappingDamageCount })},
		{"Process and network faults", sumCounts(func(r *judge.Report) int { return r.FaultCount })},
	}) + "All faults: " + formatNamedCounts(faults) + "\n"
}

func formatNamedCounts[Name ~string](counts map[Name]int) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		items = append(items, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(items, ", ")
}
