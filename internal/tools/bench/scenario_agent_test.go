package bench

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/workload"
)

func findScenario(name string) Scenario {
	scenarios := ListScenarios()
	return scenarios[slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name })]
}

func TestAgentScenarioGivesEachSystemTheSameLoad(t *testing.T) {
	scenario := findScenario("agent")
	report, err := scenario.Run(t.Context(), newSmallOptions(t, scenario))
	require.NoError(t, err)
	require.Len(t, report.Results, 2)
	followed, control := report.Results[0], report.Results[1]
	assert.Equal(t, []string{"bilberry", "none"}, []string{followed.System, control.System})
	assert.Equal(t, followed.Load.ComputeTotal().OfferedCount, control.Load.ComputeTotal().OfferedCount)
	for name, isInControl := range map[string]bool{
		"busy_transaction_p99_ms": true, "peak_wal_mb": true, "headline_lag_s": false, "identical_file_count": false,
	} {
		value, _ := followed.Metrics.Find(name)
		assert.Positive(t, value, name)
		_, exists := control.Metrics.Find(name)
		assert.Equal(t, isInControl, exists, name)
	}
}

func TestFileThatDiffersFromItsTenantFailsTheAgentChecks(t *testing.T) {
	scenario := findScenario("agent-idle")
	scenario.runTrial = func(current *trial, ctx context.Context) error {
		require.NoError(t, current.runIdleAgent(ctx))
		tenant := current.files.ListTenants()[0]
		other, err := workload.OpenDatabase(current.files.GetDatabase(tenant).Path, "PRAGMA user_version = 7")
		require.NoError(t, err)
		require.NoError(t, other.Close())
		return current.compareWithSource(ctx, tenant)
	}
	report, err := scenario.Run(t.Context(), newSmallOptions(t, scenario))
	require.ErrorContains(t, err, "SHA-256")
	assert.NotEmpty(t, report.VoidReason)
}
