package bench

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newSmallOptions(t *testing.T, scenario Scenario) Options {
	options := scenario.GetDefaults()
	options.Binary, options.Directory, options.StoreProfile = clustertest.BuildBinary(t), t.TempDir(), emulator.ProfileNone
	options.TenantCount, options.SizeScale, options.RateScale, options.SizeBytes = 3, 0.001, 0.05, 5e6
	options.WarmUp, options.Duration = 0, time.Second
	options.SampleCount, options.TransactionCount = 1, 100
	options.ClientCount = 2
	options.Patterns = []string{"interactive", "sequential-busy"}
	return options
}

func TestScenariosReportTheirMetrics(t *testing.T) {
	metricNames := map[string]string{
		"one-server": "dollars_per_million_commits", "fleet": "exact_restore_count", "restore": "restore_mb_per_s", "fork": "fork_to_first_write_p50_s",
		"clients": "closed_loop_per_s", "point-in-time": "rewind_p50_s", "dense": "node_max_descriptor_count",
		"churn": "cycles_per_s", "fork-burst": "fork_to_first_write_count",
	}
	for _, scenario := range ListScenarios() {
		if name, isSelected := metricNames[scenario.Name]; isSelected {
			t.Run(scenario.Name, func(t *testing.T) {
				report, err := scenario.Run(t.Context(), newSmallOptions(t, scenario))
				require.NoError(t, err)
				value, _ := report.Results[0].Metrics.Find(name)
				assert.Positive(t, value)
				assert.Contains(t, report.FormatText(true), name)
				_, err = json.Marshal(report)
				assert.NoError(t, err)
			})
		}
	}
}

func TestZoneLossChecksEveryActiveTenantAfterAFrozenNodeResumes(t *testing.T) {
	scenarios := ListScenarios()
	scenario := scenarios[slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == "zone-loss" })]
	options := newSmallOptions(t, scenario)
	options.NodeCount, options.TenantCount, options.RateScale, options.Duration = 6, 3*activeTenantInterval, 1, 10*time.Second
	options.VerifyCount = 1
	report, err := scenario.Run(t.Context(), options)
	require.NoError(t, err)
	lostCount, _ := report.Results[0].Metrics.Find("lost_tenant_count")
	assert.Positive(t, lostCount)
	assert.GreaterOrEqual(t, report.Results[0].Load.ExactRestoreCount, int64(6), "the latest state and an export of each")
}

func TestMismatchWithRecordVoidsRun(t *testing.T) {
	scenario := Scenario{runTrial: func(current *trial, ctx context.Context) error {
		histories, err := current.runServerLoad(ctx)
		require.NoError(t, err)
		_, err = current.runCheck(ctx, newHashCheck(histories[0].Tenant, 0, wholeFile, fileHash{}))
		assert.ErrorContains(t, err, "SHA-256")
		histories[0].Attempts.Append(measure.Attempt{Sequence: time.Now().UnixMicro(), Txid: 1})
		return (&verifier{trial: current}).verifyBackup(ctx, histories)
	}}
	report, err := scenario.Run(t.Context(), newSmallOptions(t, scenario))
	require.ErrorContains(t, err, "0 times, expected 1")
	assert.Contains(t, report.FormatText(false), "VOID")
}

func TestSelectTrialsFiltersBySystemName(t *testing.T) {
	scenario := ListScenarios()[0]
	options := scenario.GetDefaults()
	options.LitestreamPaths = []string{"bin/litestream"}
	trials := scenario.listTrials(options)

	selected, err := selectTrials(trials, []string{"litestream@250ms"})
	require.NoError(t, err)
	require.Len(t, selected, 1)
	assert.Equal(t, litestreamFastSyncInterval, selected[0].syncInterval)
	_, err = selectTrials(trials, []string{"litestream@1s"})
	assert.ErrorContains(t, err, `expected one of ["bilberry" "litestream" "litestream@250ms"]`)
}

func newShardReport(number, tenantCount int, lag time.Duration) *Report {
	history := measure.History{Attempts: measure.NewAttemptLog([]measure.Attempt{{Txid: 1}}), Observations: []measure.Observation{{Time: lag, Txid: 1}}}
	return &Report{Parameters: Parameters{TenantCount: tenantCount, Duration: time.Second}, Results: []*Result{{Load: &LoadReport{
		Summary:    measure.Summarize([]measure.History{history}, time.Second),
		Generators: []Generator{{Shard: Shard{Number: number, Count: 2}, AvailableCores: 1}},
	}}}}
}

func TestMergeNeedsEveryShardAndTenantOnce(t *testing.T) {
	merged, err := MergeReports([]*Report{newShardReport(2, 2, 3*time.Second), newShardReport(1, 2, time.Second)})
	require.NoError(t, err)
	assert.Empty(t, merged.VoidReason)
	assert.Equal(t, Metrics{{"headline_lag_s", 3}, {"offered_per_s", 2}}, merged.Results[0].Metrics[:2])

	merged, err = MergeReports([]*Report{newShardReport(1, 3, 0), newShardReport(2, 3, 0)})
	require.NoError(t, err)
	assert.Contains(t, merged.VoidReason, "2 tenants, expected 3")

	for name, reports := range map[string][]*Report{
		"missing shard":    {newShardReport(1, 2, 0)},
		"repeated shard":   {newShardReport(1, 2, 0), newShardReport(1, 2, 0)},
		"other parameters": {newShardReport(1, 2, 0), newShardReport(2, 3, 0)},
		"no load":          {{}},
	} {
		_, err := MergeReports(reports)
		assert.Error(t, err, name)
	}
}

func TestRateSearchConvergesBelowLimit(t *testing.T) {
	for limit, expected := range map[float64]float64{11_500: 11_000, 1600: 1500, 10: 0} {
		rate, err := findMaxRate(2000, func(rate float64) (bool, error) { return rate <= limit, nil })
		require.NoError(t, err)
		assert.Equal(t, expected, rate)
	}
}
