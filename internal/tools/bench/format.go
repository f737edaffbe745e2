package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

// FormatText returns a table with one row per metric and one column per result.
// If isDetailed, tables of lag and errors by window and by owner follow.
func (r *Report) FormatText(isDetailed bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Scenario %s, seed %d\n", r.Scenario, r.Parameters.Seed)
	if r.VoidReason != "" {
		fmt.Fprintf(&text, "This run is VOID: %s\n", r.VoidReason)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	r.writeMetrics(table)
	for _, result := range r.Results {
		if result.Load == nil {
			continue
		}
		if computeAcknowledgedPercent(result.Load.ComputeTotal()) < minAcknowledgedPercent {
			fmt.Fprintf(table, "Warning: %s (%s) acknowledged under %g%% of the offered commits.\n", result.System, result.Variant, minAcknowledgedPercent)
		}
		if isDetailed {
			result.writeDetails(table)
		}
	}
	_ = table.Flush() // A strings.Builder never returns an error.
	return text.String()
}

func (r *Report) writeMetrics(table io.Writer) {
	writeRow := func(label string, formatCell func(*Result) string) {
		for _, result := range r.Results {
			label += "\t" + formatCell(result)
		}
		fmt.Fprintln(table, label)
	}
	writeRow("system", func(result *Result) string { return result.System })
	writeRow("variant", func(result *Result) string { return result.Variant })
	var union Metrics
	for _, result := range r.Results {
		for _, metric := range result.Metrics {
			union.add(metric.Name, 0)
		}
	}
	for _, metric := range union {
		writeRow(metric.Name, func(result *Result) string {
			if value, exists := result.Metrics.Find(metric.Name); exists {
				return formatNumber(value)
			}
			return "-"
		})
	}
}

func formatNumber(value float64) string {
	switch magnitude := math.Abs(value); {
	case magnitude >= 100 || value == math.Trunc(value):
		return strconv.FormatFloat(value, 'f', 0, 64)
	case magnitude >= 1:
		return strconv.FormatFloat(value, 'f', 2, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

func (r *Result) writeDetails(table io.Writer) {
	writeGroups := func(heading string, project func(measure.GroupKey) measure.GroupKey) {
		fmt.Fprintf(table, "\n%s (%s)\n%s\toffered\tacknowledged\tlag_p99_s\tlag_max_s\tlatency_max_s\terrors\n", r.System, r.Variant, heading)
		for _, group := range r.Load.GroupBy(project) {
			var errorCounts []string
			for _, code := range slices.Sorted(maps.Keys(group.ErrorCounts)) {
				errorCounts = append(errorCounts, fmt.Sprintf("%s=%d", code, group.ErrorCounts[code]))
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%.3f\t%.3f\t%.3f\t%s\n",
				cmp.Or(group.Owner, (time.Duration(group.Window)*measure.WindowDuration).String()), group.OfferedCount, group.AcknowledgedCount,
				measure.ComputePercentile(group.MaxLags, 99), measure.ComputePercentile(group.MaxLags, 100),
				group.MaxLatencySeconds, strings.Join(errorCounts, " "))
		}
	}
	writeGroups("window", func(key measure.GroupKey) measure.GroupKey { return measure.GroupKey{Window: key.Window} })
	writeGroups("owner", func(key measure.GroupKey) measure.GroupKey { return measure.GroupKey{Owner: key.Owner} })
}
