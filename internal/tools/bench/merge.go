package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// MergeReports combines the reports of all shards of one run. It modifies them.
func MergeReports(reports []*Report) (*Report, error) {
	if len(reports) == 0 || slices.ContainsFunc(reports, func(report *Report) bool { return !report.isFromOneGenerator() }) {
		return nil, errors.New("each report must hold one period of load from one load generator")
	}
	getShard := func(report *Report) Shard { return report.Results[0].Load.Generators[0].Shard }
	slices.SortFunc(reports, func(a, b *Report) int { return cmp.Compare(getShard(a).Number, getShard(b).Number) })
	merged, sum := reports[0], reports[0].Results[0].Load
	for index, report := range reports {
		part := report.Results[0].Load
		switch shard := getShard(report); {
		case shard != Shard{Number: index + 1, Count: len(reports)}:
			return nil, fmt.Errorf("the %d given reports are not shards 1 to %d, each once", len(reports), shard.Count)
		case report.Scenario != merged.Scenario || report.Parameters != merged.Parameters || !part.Start.Equal(sum.Start):
			return nil, fmt.Errorf("shard %d differs from shard 1 in its scenario, parameters or start time", shard.Number)
		case index > 0:
			sum.Merge(part.Summary)
			sum.Generators = append(sum.Generators, part.Generators...)
			sum.Operations = append(sum.Operations, part.Operations...)
			merged.Results[0].Transfers = append(merged.Results[0].Transfers, report.Results[0].Transfers...)
			sum.ExactRestoreCount += part.ExactRestoreCount
			merged.VoidReason = cmp.Or(merged.VoidReason, report.VoidReason)
		}
	}
	expectedCount := merged.Parameters.TenantCount
	for _, operation := range sum.Operations {
		if operation.ErrorCode == "" {
			expectedCount++
		}
	}
	if sum.TenantCount != expectedCount && merged.VoidReason == "" {
		merged.VoidReason = fmt.Sprintf("the shards covered %d tenants, expected %d", sum.TenantCount, expectedCount)
	}
	merged.Results[0].setLoadMetrics(merged.Parameters.Duration)
	return merged, nil
}

func (r *Report) isFromOneGenerator() bool {
	if len(r.Results) != 1 || r.Results[0] == nil {
		return false
	}
	load := r.Results[0].Load
	return load != nil && len(load.Generators) == 1 && load.IsComplete()
}
